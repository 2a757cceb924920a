// The decisions of `node remove --dead`.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "recovery/plan/recovery_plan.h"

namespace rpstore::admin {

struct RemovalRequest {
  NodeSet nodes;
  bool accepts_data_loss = false;
  // Why the collecting node may not know every node. Such a node may hold the newest replica.
  Status node_list_status;
};

struct RemovalPlan {
  // If set, the plan may be executed only with `accepts_data_loss`.
  bool risks_data_loss = false;
  NodeSet dead_nodes;                    // The named and the departed ones.
  std::vector<NodeInfo> departed_nodes;  // See SelectDepartedNodes.
  RecoveryPlan recovery;
  // The groups to recover, except for those whose leader has evidently kept every write.
  std::set<GroupId> groups_at_risk;
  std::optional<std::string> removal_record;
  bool suspends_retention = false;
};

// Fails if a named node has answered, or if a forced recovery would start from an outdated list of
// nodes.
Result<RemovalPlan> PlanRemoval(const ClusterReport& cluster, const RemovalRequest& request);

}  // namespace rpstore::admin
