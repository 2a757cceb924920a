#pragma once

#include <vector>

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// If all disks of a group are reverted, its clock goes back below cursors that it has issued, and
// later skips them. A reversion restarts every replica. So when the clock of some keys rises, their
// buckets record the times between its old value and the start of the leader's replica, and a
// window with such a cursor reports them as lost. The gap that starts at 0 is a bucket's
// `untracked_time`, and the others are its `clock_gaps`. See
// journal/bugs/reverted-disks-drop-backed-up-records.md.
//
// Compatibility with 0.7.0: its replicas drop `clock_gaps`. Only windows read them, so they need no
// cluster version, and are not hashed.

// Records that the clock of `range` has just risen from `previous_time`, and that its keys cannot
// have been reverted in the last `history_age_ms`.
void RecordClockRise(GroupState& state, const KeyRange& range, CommitTime previous_time,
                     std::uint64_t history_age_ms);
// Sets the gaps of `handoff` to those of its buckets.
void CollectClockGaps(const GroupState& state, OutgoingHandoff& handoff);
// Gives the received buckets of `range` the gaps of their source, and that of the handoff itself.
void AdoptClockGaps(ApplyContext& context, const KeyRange& range,
                    const wire::HandoffDecision& decision, std::uint64_t history_age_ms);
// Adds the part of `range` whose clock has skipped `min_time`, if any, as one loss.
void AddUntrackedRange(const GroupState& state, const KeyRange& range, CommitTime min_time,
                       std::vector<Removal>& removals);

}  // namespace rpstore::bucket
