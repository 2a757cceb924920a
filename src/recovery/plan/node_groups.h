#pragma once

#include <vector>

#include "cluster_report/cluster_report.h"

namespace rpstore {

// The groups that may need a set of nodes.
struct NodeGroups {
  // Those with a voter or a learner among the nodes, and those of which they store anything
  // while the group is unavailable, changes its members or has fewer than two intact voters.
  std::vector<const GroupReport*> groups;
  // kUnavailable if `groups` may lack one.
  Status completeness;
};

// The report of a node lists all that it stores, so the completeness of `cluster` matters only if
// one of `nodes` is unresponsive or holds an unlisted group.
NodeGroups FindGroupsThatNeedNodes(const ClusterReport& cluster, const NodeSet& nodes);

}  // namespace rpstore
