#include "client/call_queue.h"

namespace rpstore::client {

void CallQueue::PushCall(Receiver& receiver, Mutation mutation, std::function<void(Status)> done,
                         Duration max_delay) {
  const TimePoint now = runtime_.Now();
  std::unique_lock lock(mutex_);
  const Duration delay =
      (std::ssize(iterations_) - 1) * std::max(iteration_duration_, now - post_time_);
  if (delay > max_delay) {
    refusals_.push_back({&receiver, std::move(done)});
  } else {
    if (iterations_.back().size() == kMaxCallsPerIteration) iterations_.emplace_back();
    iterations_.back().push_back({{&receiver, std::move(done)}, std::move(mutation), now});
  }
  if (std::exchange(is_posted_, true)) return;
  post_time_ = now;
  lock.unlock();
  runtime_.Post([this] { RunIteration(); });
}

void CallQueue::RunIteration() {
  std::unique_lock lock(mutex_);
  running_calls_.swap(iterations_.front());
  std::vector<Completion> refusals = std::exchange(refusals_, {});
  is_posted_ = iterations_.size() > 1;
  iteration_duration_ = {};
  if (is_posted_) {
    iterations_.pop_front();
    const TimePoint now = runtime_.Now();
    iteration_duration_ = now - std::exchange(post_time_, now);
    runtime_.Post([this] { RunIteration(); });
  }
  lock.unlock();
  for (auto& [completion, mutation, call_time] : running_calls_) {
    completion.receiver->StartCall(std::move(mutation), call_time, std::move(completion.done));
  }
  running_calls_.clear();
  for (auto& [receiver, done] : refusals) receiver->RefuseCall(std::move(done));
}

}  // namespace rpstore::client
