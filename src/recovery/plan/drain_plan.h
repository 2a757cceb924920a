// The decisions of `node drain`, and of `node remove` without --dead.
#pragma once

#include <map>
#include <set>

#include "cluster_report/cluster_report.h"

namespace rpstore::admin {

enum class DrainAction : std::uint8_t {
  kStart,  // Publish the mode kDraining, and then call CheckStartedDrain.
  kWait,
  kFinish,  // The nodes are empty and stay so. Publish their final mode.
};

struct DrainPlan {
  DrainAction action = DrainAction::kWait;
  std::size_t group_count = 0;  // Of the groups that need the nodes.
  Status completeness;          // kUnavailable if `group_count` may be too low.
};

// Fails if the replicas of `nodes`, or those of another drain, would have too few hosts.
Result<DrainPlan> PlanDrain(const ClusterReport& cluster, const NodeSet& nodes);

// Returns ok if the drain of `nodes` may stay in effect. `current_nodes` is the gossiped view after
// `saving_hosts` have saved their mode. Of two concurrent drains, at least one knows of the other
// once a common host has saved both.
Status CheckStartedDrain(const ClusterReport& cluster, const NodeSet& nodes,
                         const std::map<NodeId, NodeInfo>& current_nodes,
                         const std::set<HostId>& saving_hosts);

}  // namespace rpstore::admin
