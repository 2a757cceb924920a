// What an operator must state before nodes are declared dead that no lease stops.
#pragma once

#include <nlohmann/json.hpp>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster_report/cluster_report.h"

namespace rpstore::admin {

struct OperatorStatements {
  bool are_powered_off = false;  // The dead nodes cannot run.
  std::optional<std::size_t> remaining_host_count;
};

// Reads `powered_off` and `remaining_nodes` from the arguments of a command.
OperatorStatements ParseOperatorStatements(const nlohmann::json& arguments);

// Returns the hosts of `dead_nodes`, and of the dead voters of `groups`, that no lease would keep
// from serving behind a partition.
std::set<std::string> ListUnleasedHosts(const ClusterReport& cluster, NodeSet dead_nodes,
                                        const std::vector<const GroupReport*>& groups);

// Returns what an operator must do about `unleased_hosts`.
std::string DescribeUnleasedHosts(const std::set<std::string>& unleased_hosts);

// Fails with kInvalidArgument if `unleased_hosts` are not stated to be powered off, or if the
// cluster has another number of hosts besides `excluded_nodes`.
Status CheckOperatorStatements(const ClusterReport& cluster, const OperatorStatements& statements,
                               const NodeSet& excluded_nodes,
                               const std::set<std::string>& unleased_hosts);

}  // namespace rpstore::admin
