#include "client/call_queue.h"

#include <algorithm>

namespace rpstore::client {
namespace {

// A batch counts as at most one iteration, so that a single huge one leaves room for other clients.
std::size_t ClampMutationCount(std::size_t mutation_count) {
  return std::clamp<std::size_t>(mutation_count, 1, CallQueue::kMaxMutationsPerIteration);
}

std::vector<Mutation> ConvertToBatch(CallQueue::Mutations&& mutations) {
  if (auto* batch = std::get_if<std::vector<Mutation>>(&mutations)) return std::move(*batch);
  std::vector<Mutation> batch;
  batch.push_back(std::get<Mutation>(std::move(mutations)));
  return batch;
}

}  // namespace

void CallQueue::PushCall(Receiver& receiver, Mutations mutations, Done done, Duration max_delay) {
  const auto* batch = std::get_if<std::vector<Mutation>>(&mutations);
  Completion completion{&receiver, batch != nullptr ? batch->size() : 1, std::move(done)};
  const TimePoint now = runtime_.Now();
  std::unique_lock lock(mutex_);
  const Duration delay =
      (std::ssize(iterations_) - 1) * std::max(iteration_duration_, now - post_time_);
  if (delay > max_delay || pending_mutation_count_ >= kMaxPendingMutations) {
    refusals_.push_back(std::move(completion));
  } else {
    if (last_iteration_mutation_count_ >= kMaxMutationsPerIteration) {
      iterations_.emplace_back();
      last_iteration_mutation_count_ = 0;
    }
    const std::size_t mutation_count = ClampMutationCount(completion.mutation_count);
    last_iteration_mutation_count_ += mutation_count;
    pending_mutation_count_ += mutation_count;
    iterations_.back().push_back({std::move(completion), std::move(mutations), now});
  }
  if (std::exchange(is_posted_, true)) return;
  post_time_ = now;
  lock.unlock();
  runtime_.Post([this] { RunIteration(); });
}

void CallQueue::FinishCall(std::size_t mutation_count) {
  pending_mutation_count_ -= ClampMutationCount(mutation_count);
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
  } else {
    last_iteration_mutation_count_ = 0;
  }
  lock.unlock();
  for (auto& [completion, mutations, call_time] : running_calls_) {
    completion.receiver->StartCall(ConvertToBatch(std::move(mutations)), call_time,
                                   std::move(completion.done));
  }
  running_calls_.clear();
  for (auto& [receiver, mutation_count, done] : refusals)
    receiver->RefuseCall(mutation_count, std::move(done));
}

}  // namespace rpstore::client
