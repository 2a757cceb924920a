#include "recovery/plan/power_off_check.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "cluster_report/lease_quorum.h"
#include "runtime/address.h"

namespace rpstore::admin {
namespace {

// One member of a group serves nothing alone.
bool MaySilentNodesFormQuorum(const ClusterReport& cluster) {
  const auto is_silent = [&](NodeId voter) { return !cluster.reports.contains(voter); };
  return !cluster.completeness.status.ok() ||
         absl::c_any_of(cluster.groups, [&](const auto& entry) {
           return absl::c_count_if(entry.second.possible_voters, is_silent) > 1;
         });
}

// Nodes that need no grant of a survivor may also have moved replicas to hosts that no survivor
// knows. Only the operator can tell.
Status CheckRemainingHostCount(const ClusterReport& cluster, std::size_t host_count,
                               const NodeSet& excluded_nodes) {
  std::set<std::string_view> hosts;
  for (const auto& [id, node] : cluster.nodes) {
    if (node.mode >= NodeMode::kRemoved || excluded_nodes.contains(id)) continue;
    hosts.insert(GetHostAddress(node.peer.address));
  }
  if (hosts.size() == host_count) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "--remaining-nodes is {}, but the cluster knows {} besides the named ones; "
                    "nothing was changed. A node that `rpstore status` does not list may hold the "
                    "newest records: start it, and repeat the command once it is listed",
                    host_count, hosts.size());
}

}  // namespace

OperatorStatements ParseOperatorStatements(const nlohmann::json& arguments) {
  OperatorStatements statements{.are_powered_off = arguments.value("powered_off", false)};
  if (arguments.contains("remaining_nodes")) {
    statements.remaining_host_count = arguments.at("remaining_nodes").get<std::size_t>();
  }
  return statements;
}

// A removed node is in no group.
std::set<std::string> ListUnleasedHosts(const ClusterReport& cluster, NodeSet dead_nodes,
                                        const std::vector<const GroupReport*>& groups) {
  std::set<std::string> hosts;
  if (!MaySilentNodesFormQuorum(cluster)) return hosts;
  for (const GroupReport* group : groups) {
    for (const NodeId voter : group->possible_voters) {
      if (cluster.GetNodeState(voter) == NodeState::kDead) dead_nodes.insert(voter);
    }
  }
  for (const NodeId id : dead_nodes) {
    const NodeInfo& node = cluster.GetNode(id);
    if (node.mode == NodeMode::kRemoved || !MayKeepLease(cluster, node, dead_nodes)) continue;
    hosts.emplace(GetHostAddress(node.peer.address));
  }
  return hosts;
}

std::string DescribeUnleasedHosts(const std::set<std::string>& unleased_hosts) {
  return fmt::format(
      "No membership lease stops {}: if they run or restart behind a partition, they serve "
      "outdated records and acknowledge writes that are lost. Power their machines off or move "
      "their data directories away, and add --powered-off --remaining-nodes N, where N counts "
      "all other nodes of the cluster, also stopped ones.",
      fmt::join(unleased_hosts, ", "));
}

Status CheckOperatorStatements(const ClusterReport& cluster, const OperatorStatements& statements,
                               const NodeSet& excluded_nodes,
                               const std::set<std::string>& unleased_hosts) {
  if (!unleased_hosts.empty() && !statements.are_powered_off) {
    return MakeStatus(StatusCode::kInvalidArgument, "nothing was changed. {}",
                      DescribeUnleasedHosts(unleased_hosts));
  }
  if (!statements.remaining_host_count) return Status::Ok();
  return CheckRemainingHostCount(cluster, *statements.remaining_host_count, excluded_nodes);
}

}  // namespace rpstore::admin
