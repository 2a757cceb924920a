#include "protocol/pending_calls.h"

#include <algorithm>

namespace rpstore {
namespace {

// Scans are spaced by this much per pending call, which bounds their share of the loop's time when
// many calls time out.
constexpr Duration kScanIntervalPerCall = std::chrono::microseconds(1);

}  // namespace

void PendingCalls::Add(Key key, Call call) {
  if (call.deadline < timer_deadline_) ArmTimer(call.deadline);
  calls_.emplace(key, std::move(call));
}

PendingCalls::Call PendingCalls::Extract(Key key) {
  const auto entry = calls_.find(key);
  if (entry == calls_.end()) return {};
  Call call = std::move(entry->second);
  calls_.erase(entry);
  return call;
}

std::vector<PendingCalls::Key> PendingCalls::ListCalls(std::uint64_t connection_id) const {
  return SelectKeys([&](Key key, const Call&) { return key.first == connection_id; });
}

std::vector<PendingCalls::Key> PendingCalls::SelectKeys(
    absl::FunctionRef<bool(Key, const Call&)> predicate) const {
  std::vector<Key> keys;
  for (const auto& [key, call] : calls_) {
    if (predicate(key, call)) keys.push_back(key);
  }
  std::sort(keys.begin(), keys.end());
  return keys;
}

void PendingCalls::ArmTimer(TimePoint deadline) {
  timer_deadline_ = deadline;
  timer_ = runtime_.Schedule(deadline - runtime_.Now(), [this] { ExpireCalls(); });
}

void PendingCalls::ExpireCalls() {
  const TimePoint now = runtime_.Now();
  TimePoint next_deadline = timer_deadline_ = TimePoint::max();
  const std::vector<Key> expired_keys = SelectKeys([&](Key, const Call& call) {
    if (call.deadline > now) next_deadline = std::min(next_deadline, call.deadline);
    return call.deadline <= now;
  });
  for (const Key& key : expired_keys) on_timeout_(key);
  if (calls_.empty()) return;
  const auto call_count = static_cast<std::int64_t>(calls_.size());
  ArmTimer(std::max(next_deadline, now + kScanIntervalPerCall * call_count));
}

}  // namespace rpstore
