#pragma once

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// A group's cutoff erases the older records that the group stores, and refuses older writes. Under
// one version of the retention setting it only increases. A newer version may lower it, after which
// older keys can be written again; what has expired stays erased.
//
// A period that was set without --accept-data-loss has a checked cutoff, below which it must erase
// nothing. The command's check misses concurrent writes and unavailable groups. So a group for
// which the period is a shorter one suspends expiry: it keeps its cutoff, refuses keys below the
// checked one, and starts no handoff, until its leader has found no such record or the setting
// changes.

// The rate limit lets one entry advance the cutoff by at most this much.
inline constexpr Duration kMaxCutoffStep = std::chrono::minutes(1);

// Returns whether `next` may expire records that the rate limit would have kept, and for which the
// group has not checked.
bool IsCutoffJump(const RetentionState& previous, const RetentionState& next);

// Does nothing unless `retention` has a newer setting, or a later cutoff under the same setting
// while expiry is not suspended.
void ApplyRetention(ApplyContext& context, const RetentionState& retention);
// Also resumes expiry, if it is suspended under the setting of `retention`.
void ApplyCheckedRetention(ApplyContext& context, const RetentionState& retention);
// Fails if a source with `setting_version` may send records below this group's checked cutoff.
Status ValidateSourceRetention(const GroupState& state, std::uint64_t setting_version);
// Fails if this group's cutoff has jumped and that of `source` has not. The records that `source`
// sends would then expire here before either group has retained a copy of them.
Status CheckSourceHasJumped(const GroupState& state, const RetentionState& source);
// Called before the group stages the records of a group whose state is `source`. From then on, no
// setting older than the source's expires a record here.
void AdoptSourceRetention(ApplyContext& context, const RetentionState& source);
// Keeps the staged records of `region` that expired during their handoff from reappearing.
void EraseExpiredAtSource(GroupState& state, const KeyRegion& region, const RetentionState& source);
// Returns the time below which the current setting may have erased records of the group.
Timestamp GetHighestCutoff(const GroupState& state);

}  // namespace rpstore::bucket
