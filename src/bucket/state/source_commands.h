#pragma once

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// The entries that the source of a handoff logs:
//
//   Begin -> Freeze -> Commit -> Finish
//     \________\_____> Abort ----^
//
// Each is refused unless its attempt is in the preceding phase, so the first of Commit and Abort is
// the decision.

// Returns whether a handoff of `region` to `target` may begin now.
Status ValidateBegin(const GroupState& state, const KeyRegion& region, GroupId target);

Status ApplyBegin(ApplyContext& context, const wire::BeginHandoff& begin);
// Holds writes to the region, and fixes its buckets.
Status ApplyFreeze(ApplyContext& context, AttemptNumber attempt);
// Gives up ownership, but keeps the records.
Status ApplyCommit(ApplyContext& context, AttemptNumber attempt);
Status ApplyAbort(ApplyContext& context, AttemptNumber attempt);
// The target has logged the decision. Removes the attempt and, if it committed, its records.
Status ApplyFinish(ApplyContext& context, AttemptNumber attempt);
// Turns a committed attempt into an aborted one, and serves its range again. Only replays the logs
// of earlier versions; ApplyWithhold has replaced it.
Status ApplyReclaim(ApplyContext& context, AttemptNumber attempt);

// Sets the phase of an existing attempt, and the marks on its buckets that derive from it.
void SetHandoffPhase(GroupState& state, AttemptNumber attempt, OutgoingHandoff::Phase phase);

}  // namespace rpstore::bucket
