#include "runtime/tcp/handshake_worker.h"

#include <utility>

namespace rpstore {
namespace {

// Nearly half of a contended core: clients send costlier, relayed writes until they are connected.
// Any increment keeps the thread out of the load signal.
constexpr int kNiceIncrement = 1;
constexpr std::size_t kMinBacklogSteps = 16;

}  // namespace

HandshakeWorker::HandshakeWorker(Runtime& runtime)
    : runtime_(runtime), pool_(std::in_place, runtime, "rpstore-tls", 1, kNiceIncrement) {}

void HandshakeWorker::AddStep(std::shared_ptr<Handshake> handshake, bool continues_handshake,
                              Task done) {
  if (!pool_) return;
  {
    const std::lock_guard lock(mutex_);
    (continues_handshake ? continuing_steps_ : first_steps_)
        .push_back({std::move(handshake), std::move(done)});
  }
  pool_->Submit([this] { RunNextStep(); }, nullptr);
}

bool HandshakeWorker::HasBacklog() {
  const std::lock_guard lock(mutex_);
  return continuing_steps_.size() + first_steps_.size() >= kMinBacklogSteps;
}

HandshakeWorker::Step HandshakeWorker::TakeNextStep() {
  const std::lock_guard lock(mutex_);
  std::deque<Step>& steps = continuing_steps_.empty() ? first_steps_ : continuing_steps_;
  Step step = std::move(steps.front());
  steps.pop_front();
  return step;
}

void HandshakeWorker::RunNextStep() {
  Step step = TakeNextStep();
  Handshake& handshake = *step.handshake;
  if (handshake.is_cancelled) return;
  handshake.status = handshake.session->AdvanceHandshake(handshake.input, handshake.output);
  runtime_.Post(std::move(step.done));
}

}  // namespace rpstore
