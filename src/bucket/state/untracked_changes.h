#pragma once

#include <vector>

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// A change at clock 0 has no commit time. Normally no cursor precedes it, since a window starts the
// clock of every key that it reads. One does if all disks were reverted to copies from before that
// window. So when keys get a clock, their buckets record the latest time of such a reversion, and a
// window with a cursor up to that `untracked_time` rereads them.
// See journal/bugs/reverted-group-hides-changes.md.

// Returns the `untracked_time` of keys that have just got the clock, and cannot have been reverted
// in the last `history_age_ms`.
CommitTime ComputeUntrackedTime(const GroupState& state, std::uint64_t history_age_ms);
// Does nothing to a bucket of `range` that has a later time.
void RaiseUntrackedTime(GroupState& state, const KeyRange& range, CommitTime time);
// Returns the latest time among the buckets of `range`.
CommitTime GetUntrackedTime(const GroupState& state, const KeyRange& range);
// Adds the part of `range` that a window from `min_time` on must reread, if any, as one erasure.
void AddUntrackedRange(const GroupState& state, const KeyRange& range, CommitTime min_time,
                       std::vector<Removal>& removals);

}  // namespace rpstore::bucket
