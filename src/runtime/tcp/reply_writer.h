#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/reactor.h"
#include "runtime/worker_pool.h"

namespace rpstore {

class TcpStream;

// Flushes the accepted streams of one event loop. Sending a reply is over half of the leader's work
// for an unbatched insert, so when an iteration ends with small replies on many connections, a
// second thread makes the system calls. See journal/insert-path.md.
class ReplyWriter {
 public:
  static constexpr std::size_t kMinOffloadedStreams = 8;

  ReplyWriter(Runtime& runtime, Reactor& reactor)
      : reactor_(reactor), pool_(std::in_place, runtime, "rpstore-send", 1, 0) {}

  void ScheduleFlush(std::shared_ptr<TcpStream> stream);
  // Call once the event loop will not run again.
  void StopThread() { pool_.reset(); }

 private:
  struct OffloadedSend {
    std::shared_ptr<TcpStream> stream;  // Not used by the worker thread.
    int descriptor = -1;
    std::string bytes;
    std::size_t sent_bytes = 0;
  };

  void FlushStreams();
  void FinishFirstJob();

  Reactor& reactor_;
  std::vector<std::shared_ptr<TcpStream>> scheduled_streams_;
  std::deque<std::vector<OffloadedSend>> jobs_;
  std::size_t offloaded_count_ = 0;
  std::optional<WorkerPool> pool_;
};

}  // namespace rpstore
