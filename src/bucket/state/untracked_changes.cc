#include "bucket/state/untracked_changes.h"

#include <algorithm>
#include <optional>

namespace rpstore::bucket {

CommitTime ComputeUntrackedTime(const GroupState& state, std::uint64_t history_age_ms) {
  return state.commit_time - std::min(state.commit_time, history_age_ms);
}

void RaiseUntrackedTime(GroupState& state, const KeyRange& range, CommitTime time) {
  for (OwnedBucket& bucket : state.buckets.GetOverlapping(range)) {
    bucket.untracked_time = std::max(bucket.untracked_time, time);
  }
}

CommitTime GetUntrackedTime(const GroupState& state, const KeyRange& range) {
  CommitTime time = 0;
  for (const OwnedBucket& bucket : state.buckets.GetOverlapping(range)) {
    time = std::max(time, bucket.untracked_time);
  }
  return time;
}

void AddUntrackedRange(const GroupState& state, const KeyRange& range, CommitTime min_time,
                       std::vector<Removal>& removals) {
  if (min_time == 0) return;  // A first window has every record.
  std::optional<KeyRange> hull;
  for (const OwnedBucket& bucket : state.buckets.GetOverlapping(range)) {
    if (bucket.untracked_time < min_time) continue;
    if (!hull) hull = bucket.descriptor.range;
    hull->high = bucket.descriptor.range.high;
  }
  if (hull)
    removals.push_back({.range = hull->Intersect(range), .time = min_time, .is_joined = true});
}

}  // namespace rpstore::bucket
