#include "bucket/state/untracked_changes.h"

#include <algorithm>
#include <optional>

namespace rpstore::bucket {

void RecordClockRise(GroupState& state, const KeyRange& range, CommitTime previous_time,
                     std::uint64_t history_age_ms) {
  const CommitTime end_time = state.commit_time - std::min(state.commit_time, history_age_ms);
  if (end_time <= previous_time) return;
  for (OwnedBucket& bucket : state.buckets.GetOverlapping(range)) {
    if (previous_time == 0) {
      bucket.untracked_time = std::max(bucket.untracked_time, end_time);
    } else {
      bucket.clock_gaps.AddGap(previous_time, end_time);
    }
  }
}

void CollectClockGaps(const GroupState& state, OutgoingHandoff& handoff) {
  for (const OwnedBucket& bucket : state.buckets.GetOverlapping(handoff.region.range)) {
    handoff.untracked_time = std::max(handoff.untracked_time, bucket.untracked_time);
    handoff.clock_gaps.AddGaps(bucket.clock_gaps.bounds());
  }
}

void AdoptClockGaps(ApplyContext& context, const KeyRange& range,
                    const wire::HandoffDecision& decision, std::uint64_t history_age_ms) {
  GroupState& state = context.state;
  if (state.commit_time == 0) {  // The gap ends only with the first clock entry.
    const TimePoint now = context.runtime.Now();
    if (history_age_ms < state.GetHistoryAgeMs(now)) {
      state.history_start_time = now - std::chrono::milliseconds(history_age_ms);
    }
    return;
  }
  for (OwnedBucket& bucket : state.buckets.GetOverlapping(range)) {
    bucket.untracked_time = std::max(bucket.untracked_time, decision.untracked_time());
    bucket.clock_gaps.AddGaps(decision.clock_gaps());
  }
  RecordClockRise(state, range, decision.commit_time(), history_age_ms);
}

void AddUntrackedRange(const GroupState& state, const KeyRange& range, CommitTime min_time,
                       std::vector<Removal>& removals) {
  if (min_time == 0) return;  // A first window has every record.
  std::optional<KeyRange> hull;
  for (const OwnedBucket& bucket : state.buckets.GetOverlapping(range)) {
    if (bucket.untracked_time < min_time && !bucket.clock_gaps.Contains(min_time)) continue;
    if (!hull) hull = bucket.descriptor.range;
    hull->high = bucket.descriptor.range.high;
  }
  if (hull)
    removals.push_back({.range = hull->Intersect(range), .time = min_time, .is_lost = true});
}

}  // namespace rpstore::bucket
