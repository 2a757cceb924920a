#include "runtime/tcp/handshake_queue.h"

#include <boost/asio/post.hpp>

#include <utility>

namespace rpstore {
namespace {

// Far below the election timeout, but long enough that a busy loop cannot starve handshakes.
constexpr Duration kTimePerIteration = std::chrono::milliseconds(15);

}  // namespace

void HandshakeQueue::AddStep(Task step, bool continues_handshake) {
  (continues_handshake ? continuing_steps_ : first_steps_).push_back(std::move(step));
  ScheduleSteps();
}

// Asio polls the sockets and timers before it runs a handler that another handler has posted.
void HandshakeQueue::ScheduleSteps() {
  if (std::exchange(steps_scheduled_, true)) return;
  boost::asio::post(reactor_.get_executor(), [this] { RunSteps(); });
}

void HandshakeQueue::RunSteps() {
  steps_scheduled_ = false;
  const TimePoint deadline = std::chrono::steady_clock::now() + kTimePerIteration;
  while (!continuing_steps_.empty() || !first_steps_.empty()) {
    if (std::chrono::steady_clock::now() >= deadline) return ScheduleSteps();
    std::deque<Task>& steps = continuing_steps_.empty() ? first_steps_ : continuing_steps_;
    Task step = std::move(steps.front());
    steps.pop_front();
    step();
  }
}

}  // namespace rpstore
