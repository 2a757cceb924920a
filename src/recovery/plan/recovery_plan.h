// The nominations of `node remove --dead --accept-data-loss`.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster_report/cluster_report.h"
#include "controller/controller.pb.h"

namespace rpstore::admin {

struct PlannedNomination {
  Peer node;
  wire::NominationRequest request;
};

struct RecoveryPlan {
  std::vector<PlannedNomination> nominations;
  // Describes the nodes because of which the command must be repeated.
  std::set<std::string> awaited_nodes;
};

// Returns the groups at risk with a voter that is one of the `named` nodes, is lost, or runs
// without a replica.
std::vector<const GroupReport*> ListGroupsToRecover(const ClusterReport& cluster,
                                                    const NodeSet& named);

// Returns the departed nodes that a forced recovery declares dead, besides the `named` ones. A node
// whose disk may return with the newest copy of a group is left to the operator.
std::vector<NodeInfo> SelectDepartedNodes(const ClusterReport& cluster, const NodeSet& named);

// Plans the recovery of `groups`. Requires that every host has answered, except for the `named`
// and the `departed` nodes.
RecoveryPlan PlanRecovery(const ClusterReport& cluster,
                          const std::vector<const GroupReport*>& groups, const NodeSet& named,
                          const std::vector<NodeInfo>& departed);

}  // namespace rpstore::admin
