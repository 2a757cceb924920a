#pragma once

#include <optional>
#include <string>

#include "recovery/plan/repair_plan.h"

namespace rpstore::admin {

struct RepairGroups {
  GroupSelection live;                  // They must all be available.
  std::vector<GroupRoute> lost_routes;  // No replica of these groups can ever serve again.
};

RepairGroups SelectRepairGroups(const ClusterReport& cluster);

// Describes a running replica whose records one of `changes` could supersede, and the remedy. It
// looks at every replica that a node holds, whatever its role, route or generation.
// The request of `cluster` had the regions of `changes` as
// `probed_regions`.
std::optional<std::string> FindStoredCopy(const ClusterReport& cluster,
                                          const GroupSelection& available_groups,
                                          const std::deque<OwnershipChange>& changes);

}  // namespace rpstore::admin
