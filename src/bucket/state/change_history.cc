#include "bucket/state/change_history.h"

#include <algorithm>

#include "bucket/state/version_commands.h"
#include "routing/wire_conversion.h"

namespace rpstore::bucket {

void RaiseClock(ApplyContext& context, CommitTime time) {
  if (time <= context.state.commit_time) return;
  // A forced recovery can lose the logged version, which commit times require.
  ApplyClusterVersion(context, ClusterVersion::kRelease07);
  context.state.commit_time = std::min(time, kMaxCommitTime);
  context.runtime.HitProbe("changes.clock_raised");
}

void RecordErasure(const GroupState& state, OwnedBucket& bucket, const KeyRange& range) {
  if (state.commit_time == 0) return;
  bucket.removals.AddRemoval({range, state.commit_time}, bucket.descriptor.range);
}

void RecordLoss(ApplyContext& context, CommitTime recovery_time) {
  RaiseClock(context, recovery_time);
  if (context.received_buckets.empty()) return;
  std::vector<Removal> losses;
  for (const BucketDescriptor& bucket : context.received_buckets) {
    losses.push_back({.range = bucket.range,
                      .time = context.state.commit_time,
                      .is_lost = true,
                      .slots = bucket.slots});
  }
  AddRemovals(context.state, losses);
  context.runtime.HitProbe("changes.loss_recorded");
}

void AddRemovals(GroupState& state, const std::vector<Removal>& removals) {
  for (const Removal& removal : removals) {
    for (OwnedBucket& bucket : state.buckets.GetOverlapping(removal.range)) {
      bucket.removals.AddRemoval(removal, bucket.descriptor.range);
    }
  }
}

std::vector<Removal> ListRemovals(const GroupState& state, const KeyRange& range,
                                  CommitTime min_time, std::size_t max_bytes) {
  std::vector<Removal> removals;
  for (const OwnedBucket& bucket : state.buckets.GetOverlapping(range)) {
    for (const Removal& removal : bucket.removals.removals()) {
      if (removal.time < min_time || !removal.range.Overlaps(range)) continue;
      removals.push_back(removal.Intersect(range));
    }
  }
  CoarsenRemovals(removals, max_bytes);
  return removals;
}

std::uint64_t HashChangeHistory(const GroupState& state, std::uint64_t hash) {
  for (const OwnedBucket& bucket : state.buckets.GetAll()) {
    for (const Removal& removal : bucket.removals.removals()) {
      const std::uint64_t flags = (removal.is_lost ? 1 : 0) + (removal.is_joined ? 2 : 0);
      hash = ComputeRegionChecksum({removal.range, removal.slots}, hash + 4 * removal.time + flags);
    }
  }
  return hash + state.commit_time;
}

void EncodeRemovals(const std::vector<Removal>& removals, WireRemovals& messages) {
  for (const Removal& removal : removals) {
    wire::Removal& message = *messages.Add();
    ToWire(KeyRegion{removal.range, removal.slots}, *message.mutable_range());
    message.set_commit_time(removal.time);
    message.set_is_lost(removal.is_lost);
    message.set_is_joined(removal.is_joined);
  }
}

std::vector<Removal> DecodeRemovals(const WireRemovals& messages) {
  std::vector<Removal> removals;
  for (const wire::Removal& message : messages) {
    KeyRegion region = ParseRegion(message.range());
    removals.push_back({std::move(region.range), message.commit_time(), message.is_lost(),
                        message.is_joined(), region.slots});
  }
  return removals;
}

}  // namespace rpstore::bucket
