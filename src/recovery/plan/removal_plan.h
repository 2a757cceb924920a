// The decisions of `node remove --dead`.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "recovery/plan/power_off_check.h"
#include "recovery/plan/recovery_plan.h"

namespace rpstore::admin {

struct RemovalRequest {
  NodeSet nodes;
  bool accepts_data_loss = false;
  // Why the collecting node may not know every node. Such a node may hold the newest replica.
  Status node_list_status;
  OperatorStatements statements;
};

struct RemovalPlan {
  // If set, the plan may be executed only with `accepts_data_loss`.
  bool risks_data_loss = false;
  NodeSet dead_nodes;                    // The named and the departed ones.
  std::vector<NodeInfo> departed_nodes;  // See SelectDepartedNodes.
  // The dead hosts that no lease would keep from serving behind a partition.
  std::set<std::string> unleased_hosts;
  RecoveryPlan recovery;
  // The groups to recover, except for those whose leader has evidently kept every write.
  std::set<GroupId> groups_at_risk;
  std::optional<std::string> removal_record;
  bool suspends_retention = false;
};

// Fails if a named node has answered, if a forced recovery would start from an outdated list of
// nodes, or if it has `unleased_hosts` that are not stated to be powered off.
Result<RemovalPlan> PlanRemoval(const ClusterReport& cluster, const RemovalRequest& request);

}  // namespace rpstore::admin
