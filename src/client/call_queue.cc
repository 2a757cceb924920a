#include "client/call_queue.h"

namespace rpstore::client {

bool CallQueue::HasBacklogSince(TimePoint time) {
  const std::lock_guard lock(mutex_);
  return mutation_count_ > kMinBacklogMutations && calls_.front().call_time < time;
}

void CallQueue::PushCall(TimePoint call_time, std::size_t mutation_count, Task run) {
  std::unique_lock lock(mutex_);
  calls_.push_back({call_time, mutation_count, std::move(run)});
  mutation_count_ += mutation_count;
  if (calls_.size() > 1) return;
  lock.unlock();
  runtime_.Post([this] { RunCalls(); });
}

void CallQueue::RunCalls() {
  std::unique_lock lock(mutex_);
  std::size_t taken_count = 0;
  for (; !calls_.empty() && taken_count < kMaxMutationsPerIteration; calls_.pop_front()) {
    taken_count += calls_.front().mutation_count;
    taken_calls_.push_back(std::move(calls_.front().run));
  }
  mutation_count_ -= taken_count;
  if (!calls_.empty()) runtime_.Post([this] { RunCalls(); });
  lock.unlock();
  for (Task& run : taken_calls_) std::exchange(run, nullptr)();
  taken_calls_.clear();
}

}  // namespace rpstore::client
