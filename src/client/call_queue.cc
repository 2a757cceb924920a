#include "client/call_queue.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <iterator>
#include <utility>

namespace rpstore::client {
namespace {

// The measured time includes any time for which the thread was descheduled.
constexpr Duration kMaxPacingDelay = std::chrono::milliseconds(100);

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

void CallQueue::PushCall(Receiver& receiver, Mutations mutations, Done done, Duration max_delay,
                         BootTime caller_deadline) {
  const auto* batch = std::get_if<std::vector<Mutation>>(&mutations);
  Completion completion{&receiver, batch != nullptr ? batch->size() : 1, std::move(done)};
  const TimePoint now = runtime_.Now();
  std::unique_lock lock(mutex_);
  const Duration delay =
      (std::ssize(iterations_) - 1) * std::max(iteration_duration_, now - post_time_);
  if (delay > max_delay || IsFull(completion.mutation_count)) {
    refusals_.push_back(std::move(completion));
  } else {
    if (last_iteration_mutation_count_ >= kMaxMutationsPerIteration) {
      iterations_.emplace_back();
      last_iteration_mutation_count_ = 0;
    }
    const std::size_t mutation_count = ClampMutationCount(completion.mutation_count);
    last_iteration_mutation_count_ += mutation_count;
    pending_mutation_count_ += mutation_count;
    if (mutation_count > kMaxSmallCallMutations) large_pending_mutation_count_ += mutation_count;
    iterations_.back().push_back({std::move(completion), std::move(mutations), now, caller_deadline,
                                  now + kMaxDelaysBeforeRefusal * max_delay});
  }
  if (std::exchange(is_posted_, true)) return;
  post_time_ = now;
  lock.unlock();
  runtime_.Post([this] { RunIteration(); });
}

void CallQueue::FinishCall(std::size_t mutation_count) {
  --started_call_count_;
  SubtractPendingMutations(mutation_count);
}

bool CallQueue::IsEmpty() {
  const std::lock_guard lock(mutex_);
  return iterations_.size() == 1 && iterations_.front().empty();
}

bool CallQueue::IsFull(std::size_t mutation_count) const {
  const std::size_t pending_count = pending_mutation_count_;
  return pending_count >= kMaxPendingMutations &&
         (mutation_count > kMaxSmallCallMutations ||
          pending_count >= large_pending_mutation_count_ + kSmallCallReserveMutations);
}

void CallQueue::SubtractPendingMutations(std::size_t mutation_count) {
  mutation_count = ClampMutationCount(mutation_count);
  pending_mutation_count_ -= mutation_count;
  if (mutation_count > kMaxSmallCallMutations) large_pending_mutation_count_ -= mutation_count;
}

std::size_t CallQueue::ComputeCallLimit(Duration elapsed) const {
  if (started_call_count_ >= kMaxUnpacedCalls) return kMaxMutationsPerIteration;  // Pacing applies.
  const bool had_backlog = iteration_duration_ > Duration{};
  if (elapsed <= kMaxIterationTime && !had_backlog) return kMaxMutationsPerIteration;
  if (elapsed * kMaxMutationsPerIteration <= kMaxFullIterationTime * previous_call_count_)
    return kMaxMutationsPerIteration;
  const auto count = static_cast<std::int64_t>(previous_call_count_) * kMaxIterationTime /
                     std::max(elapsed, Duration(1));
  return std::max(kMinCallsPerIteration, static_cast<std::size_t>(count));
}

void CallQueue::RefuseOverdueCalls(TimePoint now) {
  std::vector<Call>& calls = iterations_.front();
  auto call = calls.begin();
  for (; call != calls.end() && call->refusal_time <= now; ++call) {
    SubtractPendingMutations(call->completion.mutation_count);
    refusals_.push_back(std::move(call->completion));
  }
  calls.erase(calls.begin(), call);
}

bool CallQueue::TakeCalls(std::size_t max_count) {
  std::vector<Call>& calls = iterations_.front();
  was_limited_ = calls.size() > max_count;
  if (was_limited_) {
    const auto end = calls.begin() + static_cast<std::ptrdiff_t>(max_count);
    std::move(calls.begin(), end, std::back_inserter(running_calls_));
    calls.erase(calls.begin(), end);
    return true;
  }
  running_calls_.swap(calls);
  if (iterations_.size() == 1) {
    last_iteration_mutation_count_ = 0;
    return false;
  }
  iterations_.pop_front();
  return true;
}

void CallQueue::StartCall(Call& call) {
  ++started_call_count_;
  call.completion.receiver->StartCall(ConvertToBatch(std::move(call.mutations)), call.call_time,
                                      call.caller_deadline, std::move(call.completion.done));
}

// All calls of a receiver are in one batch, so that they still share requests.
void CallQueue::StartCallsInBatches() {
  absl::flat_hash_map<const Receiver*, std::uint32_t> receiver_indexes(running_calls_.size());
  std::vector<std::pair<std::uint32_t, std::uint32_t>> order;  // Batch index, call index.
  order.reserve(running_calls_.size());
  for (const Call& call : running_calls_) {
    const auto entry =
        receiver_indexes.try_emplace(call.completion.receiver, receiver_indexes.size()).first;
    order.emplace_back(entry->second / kReceiversPerBatch, order.size());
  }
  if (!std::ranges::is_sorted(order)) std::ranges::sort(order);
  std::uint32_t current_batch_index = 0;
  for (const auto& [batch_index, call_index] : order) {
    if (std::exchange(current_batch_index, batch_index) != batch_index) finish_batch_();
    StartCall(running_calls_[call_index]);
  }
}

void CallQueue::StartCallsEarly() {
  std::unique_lock lock(mutex_);
  if (iterations_.size() > 1 || iteration_duration_ > Duration{} ||
      iterations_.front().size() > 2 * kReceiversPerBatch ||
      started_call_count_ >= kMaxUnpacedCalls) {
    return;
  }
  TakeCalls(SIZE_MAX);
  lock.unlock();
  previous_call_count_ += running_calls_.size();
  for (Call& call : running_calls_) StartCall(call);
  running_calls_.clear();
}

void CallQueue::RunIteration() {
  std::unique_lock lock(mutex_);
  const TimePoint now = runtime_.Now();
  const Duration elapsed = now - std::exchange(post_time_, now);
  const std::size_t call_limit = ComputeCallLimit(elapsed);
  // After a single pause, the second iteration has no limit again.
  if (was_limited_ && iterations_.front().size() > call_limit) RefuseOverdueCalls(now);
  const bool has_backlog = TakeCalls(call_limit);
  previous_call_count_ = running_calls_.size();
  std::vector<Completion> refusals = std::exchange(refusals_, {});
  const bool is_paced = started_call_count_ >= kMaxUnpacedCalls && !running_calls_.empty();
  is_posted_ = has_backlog || is_paced;
  iteration_duration_ = has_backlog ? elapsed : Duration{};
  lock.unlock();
  if (has_backlog && !is_paced) runtime_.Post([this] { RunIteration(); });
  // The pacing delay must not include the time to send.
  if (is_paced || running_calls_.size() <= kReceiversPerBatch) {
    for (Call& call : running_calls_) StartCall(call);
  } else {
    StartCallsInBatches();
  }
  running_calls_.clear();
  if (is_paced) {
    const Duration delay = std::min(kPacingFactor * (runtime_.Now() - now), kMaxPacingDelay);
    pacing_timer_ = runtime_.Schedule(delay, [this] { RunIteration(); });
  }
  for (auto& [receiver, mutation_count, done] : refusals)
    receiver->RefuseCall(mutation_count, std::move(done));
}

}  // namespace rpstore::client
