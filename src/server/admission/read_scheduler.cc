#include "server/admission/read_scheduler.h"

#include <algorithm>

namespace rpstore {
namespace {

// A slice takes half as long as the loop's other work since the last one, within these bounds. So
// a busy loop still gives these requests a share.
constexpr Duration kMinSliceTime = std::chrono::microseconds(500);
constexpr Duration kMaxSliceTime = std::chrono::milliseconds(4);
// The simulator's clock does not advance within a task.
constexpr int kMaxStepsPerSlice = 32;

}  // namespace

bool ReadScheduler::HasRoom(ReplyToken token) const {
  const auto queue = queues_.find(token.connection_id);
  const std::size_t own_count = queue == queues_.end() ? 0 : queue->second.size();
  return step_count_ + own_count < kMaxQueuedSteps;
}

void ReadScheduler::QueueStep(ReplyToken token, Task step) {
  runtime_.HitProbe("admission.read_step_queued");
  queues_[token.connection_id].emplace(token.call_id, Step{token, std::move(step)});
  ++step_count_;
  if (!std::exchange(is_slice_pending_, true)) PostSlice();
}

void ReadScheduler::PostSlice() {
  runtime_.Post(
      guard_.Wrap([this, post_time = runtime_.Now()] { RunSlice(runtime_.Now() - post_time); }));
}

void ReadScheduler::RunSlice(Duration waited_time) {
  const TimePoint end_time =
      runtime_.Now() + std::clamp(waited_time / 2, kMinSliceTime, kMaxSliceTime);
  for (int count = 0; count < kMaxStepsPerSlice && !queues_.empty(); ++count) {
    if (Step step = TakeNextStep(); transport_.IsCallerConnected(step.token)) {
      step.run();
    } else {
      runtime_.HitProbe("admission.read_step_dropped");
    }
    if (runtime_.Now() >= end_time) break;
  }
  is_slice_pending_ = !queues_.empty();
  if (is_slice_pending_) PostSlice();
}

ReadScheduler::Step ReadScheduler::TakeNextStep() {
  auto queue = queues_.upper_bound(last_connection_id_);
  if (queue == queues_.end()) queue = queues_.begin();
  last_connection_id_ = queue->first;
  Step step = std::move(queue->second.extract(queue->second.begin()).mapped());
  if (queue->second.empty()) queues_.erase(queue);
  --step_count_;
  return step;
}

}  // namespace rpstore
