#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "runtime/role.h"
#include "runtime/runtime.h"

namespace rpstore {

struct EventLoopOptions {
  // A directory with ca.crt, tls.crt and tls.key enables mutual TLS on every connection.
  std::string tls_directory;
  // Upper bounds: a worker thread starts only when a job finds the existing ones busy.
  std::size_t foreground_workers = 4;
  std::size_t background_workers = 2;
  // Sends bursts of small replies from a second thread, which raises the insert rate of one loop
  // (journal/insert-path.md). Turn it on only if that thread has a core of its own.
  bool offload_replies = false;
  // A loop with many sockets and a high rate of reads polls them at most this often.
  Duration busy_poll_interval = std::chrono::microseconds(400);
  // A client whose frame would take the incomplete inbound frames beyond this total is
  // disconnected.
  std::size_t max_incomplete_frame_bytes = std::size_t{512} << 20;
};

// The real Runtime: epoll, TCP sockets, POSIX files and worker threads.
//
// While Run is not executing, any one thread may act as the loop, for example to construct or
// destroy the objects that live on it. Timers and connections must be destroyed before the loop.
// Destruction waits for the running worker jobs, and drops queued jobs and tasks.
class EventLoop : public Runtime {
 public:
  // Fails with kInvalidArgument if the TLS files are missing or inconsistent.
  static Result<std::unique_ptr<EventLoop>> Create(const EventLoopOptions& options);
  // Returns `loop_count` loops that share one port: loop 0 listens on "HOST:PORT", and loop N on
  // "HOST:PORT/N". All must have stopped before any is destroyed.
  static Result<std::vector<std::unique_ptr<EventLoop>>> CreateGroup(
      const EventLoopOptions& options, std::size_t loop_count);

  // Returns the role in this side's certificate, or kNode without TLS. Thread-safe.
  virtual Role GetOwnRole() const = 0;

  // Runs the loop on the calling thread until Stop. It may be called again afterwards.
  virtual void Run() = 0;
  // Makes Run return after the tasks posted so far, even if Run has not started yet. Thread-safe.
  virtual void Stop() = 0;
  // Runs `handler` on the loop at every SIGTERM or SIGINT.
  virtual void SetTerminationHandler(Task handler) = 0;

  // Runs the deferred tasks and flushes the connections now, while their state is still in the
  // processor's cache. Must not be called from a deferred task or a connection's callback.
  virtual void RunDeferredTasks() = 0;
  // Runs `handler` after every few socket reads of one iteration. It may call RunDeferredTasks.
  virtual void SetReadBatchHandler(Task handler) = 0;
};

}  // namespace rpstore
