#pragma once

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// A group's cutoff erases the older records that the group stores, and refuses older writes. Under
// one version of the retention setting it only increases. A newer version may lower it, after which
// older keys can be written again; what has expired stays erased.

// Does nothing unless `retention` has a newer setting, or a later cutoff under the same setting.
void ApplyRetention(ApplyContext& context, const RetentionState& retention);
// Called before the group stages the records of a group whose state is `source`. From then on, no
// setting older than the source's expires a record here.
void AdoptSourceRetention(ApplyContext& context, const RetentionState& source);
// Keeps the staged records of `region` that expired during their handoff from reappearing.
void EraseExpiredAtSource(GroupState& state, const KeyRegion& region, const RetentionState& source);

}  // namespace rpstore::bucket
