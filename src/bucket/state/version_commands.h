#pragma once

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// Raises the group's logged version to `version`, if that is higher. A rise aborts the undecided
// outgoing handoffs, so that all chunks of a handoff have the formats of one version.
void ApplyClusterVersion(ApplyContext& context, ClusterVersion version);

}  // namespace rpstore::bucket
