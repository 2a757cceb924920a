#include "index/refill_limiter.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// A node repeats one further broadcast per this time and node of the cluster, so all nodes together
// repeat less than one a second.
constexpr Duration kRepetitionIntervalPerNode = 1500ms;
constexpr Duration kFetchInterval = 500ms;
constexpr Duration kFailureLifetime = 5min;
constexpr std::size_t kMaxFailureCount = 4096;

}  // namespace

bool RefillLimiter::TryStartFetch(const KeyRange& page, TimePoint now) {
  const auto found = failures_.find({page.low, GroupId{}});
  if (found == failures_.end() || !IsLimited(found->second)) return true;
  if (now - found->second.fetch_time < kFetchInterval) return false;
  found->second.fetch_time = now;
  return true;
}

bool RefillLimiter::TryStartBroadcast(const KeyRange& page, const RoutingTarget& target,
                                      FindEntry find_entry, std::size_t node_count, TimePoint now) {
  std::optional<BucketDescriptor> entry = find_entry(target);
  if (failures_.size() >= kMaxFailureCount) failures_.erase(failures_.begin());
  Failure& failure = failures_[{page.low, entry ? entry->group : GroupId{}}];
  failure.request_time = now;
  if (failure.broadcast_count > 0 && find_entry(failure.target) != failure.entry) {
    failure.broadcast_count = 0;
  }
  if (!IsLimited(failure)) {
    ++failure.broadcast_count;
    if (!repetition_time_) repetition_time_ = now;
  } else if (now - *repetition_time_ >= node_count * kRepetitionIntervalPerNode) {
    repetition_time_ = now;
  } else {
    has_refused_ = true;
    return false;
  }
  failure.target = target;
  failure.entry = std::move(entry);
  return true;
}

void RefillLimiter::DropExpiredFailures(TimePoint now) {
  std::erase_if(failures_, [now](const auto& entry) {
    return now - entry.second.request_time >= kFailureLifetime;
  });
  if (failures_.empty()) ClearFailures();
}

// A second broadcast makes up for answers that were lost or late. After a refusal, a further
// unavailable group is the more likely cause.
bool RefillLimiter::IsLimited(const Failure& failure) const {
  return failure.broadcast_count >= (has_refused_ ? 1 : 2);
}

}  // namespace rpstore
