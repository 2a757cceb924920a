// The decisions of `node safe-to-stop`.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster_report/cluster_report.h"

namespace rpstore::admin {

using NodeLinks = std::set<std::pair<NodeId, NodeId>>;  // From the first node to the second.

// A stop is safe if there is no risk, and the links and the remaining members' disks work.
struct StopPlan {
  std::vector<std::string> risks;
  std::map<NodeId, NodeInfo> remaining_members;  // Of the groups that need a stopped node.
  NodeLinks links;                               // Between the voters of the remaining quorums.
};

StopPlan PlanStop(const ClusterReport& cluster, const NodeSet& nodes);

}  // namespace rpstore::admin
