#pragma once

#include <deque>

#include "runtime/reactor.h"

namespace rpstore {

// Limits the time that TLS handshakes take from one loop iteration. A step takes milliseconds, so a
// burst of new connections handled at once would stall heartbeats and cause elections.
// See journal/transport.md.
class HandshakeQueue {
 public:
  explicit HandshakeQueue(Reactor& reactor) : reactor_(reactor) {}

  // A step that `continues_handshake` runs before those that would begin one, so that work already
  // done is not lost to a timeout. A connection has at most one step queued.
  void AddStep(Task step, bool continues_handshake);

 private:
  void ScheduleSteps();
  void RunSteps();

  Reactor& reactor_;
  std::deque<Task> continuing_steps_;
  std::deque<Task> first_steps_;
  bool steps_scheduled_ = false;
};

}  // namespace rpstore
