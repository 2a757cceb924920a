#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "runtime/tls/tls_session.h"
#include "runtime/worker_pool.h"

namespace rpstore {

// A TLS handshake in progress. During a step, the event loop may access only `is_cancelled`.
struct Handshake {
  std::unique_ptr<TlsSession> session;
  std::string input;  // A step leaves the bytes that follow the handshake.
  std::string output;
  Status status;
  std::atomic<bool> is_cancelled = false;
};

// Runs the TLS handshakes of one event loop on a thread of their own. A step takes up to
// milliseconds, and thousands of clients may connect at once, which must not delay the established
// connections. See journal/tls-connections.md.
class HandshakeWorker {
 public:
  explicit HandshakeWorker(Runtime& runtime);

  // Passes `handshake->input` to the session, and then runs `done` on the loop, unless the
  // handshake was cancelled. `done` may be destroyed on either thread. A step that
  // `continues_handshake` runs before those that would begin one, so that work already done is not
  // lost to a timeout.
  void AddStep(std::shared_ptr<Handshake> handshake, bool continues_handshake, Task done);
  bool HasBacklog();
  // Call once the event loop will not run again.
  void StopThread() { pool_.reset(); }

 private:
  struct Step {
    std::shared_ptr<Handshake> handshake;
    Task done;
  };

  Step TakeNextStep();
  void RunNextStep();

  Runtime& runtime_;
  std::mutex mutex_;  // Guards the two queues.
  std::deque<Step> continuing_steps_;
  std::deque<Step> first_steps_;
  std::optional<WorkerPool> pool_;
};

}  // namespace rpstore
