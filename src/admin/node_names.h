// Resolves the addresses and ids in the arguments of node commands. Performs no I/O.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster_report/cluster_report.h"

namespace rpstore::admin {

// Returns the event loops of the hosts that `names` denote. An address that several hosts have had
// names the one that is up if `prefer_up`, and otherwise those that are down.
Result<NodeSet> ResolveNodes(const ClusterReport& cluster, const std::vector<std::string>& names,
                             bool prefer_up);

// `running_nodes` maps the ids of the nodes that the caller has reached to their addresses. A
// forced recovery waits for an unresponsive node only if the node at `own_address` knows it, and
// does not take it for lost.
Status CheckRunningNodesAreKnown(const ClusterReport& cluster,
                                 std::map<std::string, std::string> running_nodes,
                                 const std::string& own_address);

}  // namespace rpstore::admin
