#pragma once

#include <map>
#include <vector>

#include "cluster_report/cluster_report.h"

namespace rpstore {

// What the classification reads of a node's Membership.
struct MembershipSnapshot {
  std::map<NodeId, NodeInfo> nodes;
  std::vector<NodeInfo> forgotten_nodes;
  std::map<GroupId, GroupRoute> routes;
  // Of the forgotten nodes, and of the voters that `nodes` lacks. The default is kActive.
  std::map<NodeId, NodeMode> other_node_modes;
  // Of the groups that a route, a node report or the removal record names.
  std::map<GroupId, std::uint64_t> retired_generations;
  RemovalRecordEntry removal_record;
  std::uint64_t node_list_digest = 0;
  std::uint64_t dead_nodes_digest = 0;
};

// How to treat a leader that reported a quorum in a term that is not the latest known one. Either
// it has just resumed from a pause, or the leadership changed while the reports were collected.
enum class FormerLeaderPolicy : std::uint8_t {
  kIgnore,
  // Its group is available if the voters that answered can elect a leader. Its report describes a
  // past state of the group, so that suits only a caller that needs no more than that.
  kAccept,
};

// Classifies every node and every group, and the completeness of `reports`, which are the replies
// to `request`. Performs no I/O.
ClusterReport ClassifyCluster(const MembershipSnapshot& membership,
                              const wire::NodeReportRequest& request,
                              std::map<NodeId, wire::NodeReport> reports,
                              FormerLeaderPolicy policy = FormerLeaderPolicy::kIgnore);

}  // namespace rpstore
