#pragma once

#include <optional>
#include <string>

#include "recovery/plan/repair_plan.h"

namespace rpstore::admin {

// Describes a running replica whose records one of `changes` could supersede, and the remedy. It
// looks at every replica that a node holds, whatever its role, route or generation.
// `survey` has only the available groups, and its request had the regions of `changes` as
// `probed_regions`.
std::optional<std::string> FindStoredCopy(const Membership& membership, const ClusterReport& survey,
                                          const std::deque<OwnershipChange>& changes);

}  // namespace rpstore::admin
