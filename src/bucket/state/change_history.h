#pragma once

#include <vector>

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// The group's clock and its buckets' removals, which change windows read. See
// docs/guide/changes.md.
//
// Invariant: the clock of a key's owner never decreases, also across handoffs, and a change gets
// the clock's value as its commit time. The clock is 0 until a window needs it, so no window has
// read the keys of such a group, and their removals need no record.

using WireRemovals = google::protobuf::RepeatedPtrField<wire::Removal>;

// Does nothing unless `time` is higher than the clock.
void RaiseClock(ApplyContext& context, CommitTime time);
// Records that records of `range` in `bucket` were erased by the current entry.
void RecordErasure(const GroupState& state, OwnedBucket& bucket, const KeyRange& range);
// Ends a command of a forced recovery or a repair: raises the clock to at least `recovery_time`,
// and marks the buckets that the command has added as lost.
void RecordLoss(ApplyContext& context, CommitTime recovery_time);
// Adds each of `removals` to the buckets that it overlaps.
void AddRemovals(GroupState& state, const std::vector<Removal>& removals);

// Returns the removals of `range` from `min_time` on, clipped to it, in about `max_bytes` at most.
std::vector<Removal> ListRemovals(const GroupState& state, const KeyRange& range,
                                  CommitTime min_time, std::size_t max_bytes);
// Returns `hash` itself while the clock is 0, as 0.6.0 does.
std::uint64_t HashChangeHistory(const GroupState& state, std::uint64_t hash);

// Appends to `messages`.
void EncodeRemovals(const std::vector<Removal>& removals, WireRemovals& messages);
std::vector<Removal> DecodeRemovals(const WireRemovals& messages);

}  // namespace rpstore::bucket
