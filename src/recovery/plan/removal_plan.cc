#include "recovery/plan/removal_plan.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "cluster_report/lease_quorum.h"
#include "cluster_report/recovery_node.h"
#include "cluster_report/removal_record.h"
#include "runtime/address.h"
#include "settings/retention_suspension.h"

namespace rpstore::admin {
namespace {

Status CheckNodesAreStopped(const ClusterReport& cluster, const NodeSet& nodes) {
  for (const NodeId node : nodes) {
    if (!cluster.reports.contains(node)) continue;
    return MakeStatus(StatusCode::kInvalidArgument,
                      "{} is up: stop it first, or remove it without --dead",
                      cluster.nodes.at(node).peer.address);
  }
  return Status::Ok();
}

bool HasGroupAtRisk(const ClusterReport& cluster, const NodeSet& nodes) {
  const auto is_named = [&](NodeId voter) { return nodes.contains(voter); };
  return absl::c_any_of(cluster.groups, [&](const auto& entry) {
    return absl::c_any_of(entry.second.possible_voters, is_named) && IsAtRisk(entry.second);
  });
}

// A report that is complete but for one host still misses a group that has lost its other voters.
// Keys without an owner are evidence of such a group. While a range is withheld, any host that the
// confirmation waits for may hold one, and its copy may be the newer one.
bool MayEndUnknownGroup(const ClusterReport& cluster, const NodeSet& nodes) {
  const bool is_confirmation_waiting =
      cluster.HasWithheldRange() && cluster.ListHostsThatMayReturn().size() > 1;
  return (is_confirmation_waiting || cluster.completeness.keys == KeyCoverage::kOwnerlessKeys) &&
         absl::c_any_of(nodes, [&](NodeId node) { return MayReturn(cluster.GetNodeState(node)); });
}

bool MayHaveLostWrites(const GroupReport& group) {
  return !HasConfirmedLeader(group) ||
         absl::c_any_of(ListAllReplicas(group), std::mem_fn(&wire::ReplicaReport::damaged));
}

// One member of a group serves nothing alone.
bool MaySilentNodesFormQuorum(const ClusterReport& cluster) {
  const auto is_silent = [&](NodeId voter) { return !cluster.reports.contains(voter); };
  return !cluster.completeness.status.ok() ||
         absl::c_any_of(cluster.groups, [&](const auto& entry) {
           return absl::c_count_if(entry.second.possible_voters, is_silent) > 1;
         });
}

// Includes the voters that an earlier command has declared dead. A removed node is in no group.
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

// Nodes that need no grant of a survivor may also have moved replicas to hosts that no survivor
// knows. Only the operator can tell.
Status CheckRemainingHostCount(const ClusterReport& cluster, const RemovalRequest& request) {
  if (!request.remaining_host_count) return Status::Ok();
  std::set<std::string_view> hosts;
  for (const auto& [id, node] : cluster.nodes) {
    if (node.mode >= NodeMode::kRemoved || request.nodes.contains(id)) continue;
    hosts.insert(GetHostAddress(node.peer.address));
  }
  if (hosts.size() == *request.remaining_host_count) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "--remaining-nodes is {}, but the cluster knows {} besides the named ones; "
                    "nothing was changed. A node that `rpstore status` does not list may hold the "
                    "newest records: start it, and repeat the command once it is listed",
                    *request.remaining_host_count, hosts.size());
}

Status CheckOperatorStatements(const ClusterReport& cluster, const RemovalRequest& request,
                               const RemovalPlan& plan) {
  if (plan.unleased_hosts.empty() || request.are_powered_off) {
    return CheckRemainingHostCount(cluster, request);
  }
  return MakeStatus(StatusCode::kInvalidArgument, "nothing was changed. {}",
                    DescribeUnleasedHosts(plan));
}

}  // namespace

std::string DescribeUnleasedHosts(const RemovalPlan& plan) {
  return fmt::format(
      "No membership lease stops {}: if they run or restart behind a partition, they serve "
      "outdated records and acknowledge writes that are lost. Power their machines off or move "
      "their data directories away, and add --powered-off --remaining-nodes N, where N counts "
      "all other nodes of the cluster, also stopped ones.",
      fmt::join(plan.unleased_hosts, ", "));
}

Result<RemovalPlan> PlanRemoval(const ClusterReport& cluster, const RemovalRequest& request) {
  const NodeSet& named = request.nodes;
  if (Status status = CheckNodesAreStopped(cluster, named); !status.ok()) return MakeError(status);
  const std::vector<const GroupReport*> groups = ListGroupsToRecover(cluster, named);
  RemovalPlan plan{.risks_data_loss = !cluster.completeness.status.ok() ||
                                      HasGroupAtRisk(cluster, named) ||
                                      MayEndUnknownGroup(cluster, named) ||
                                      (request.accepts_data_loss && !groups.empty()),
                   .dead_nodes = named};
  GroupSelection intact_groups = cluster.SelectAvailableGroups();
  for (const GroupReport* group : groups) {
    if (!MayHaveLostWrites(*group)) continue;
    plan.groups_at_risk.insert(group->route.group);
    intact_groups.erase(group->route.group);
  }
  // Any unresponsive host may have joined a group in a membership change that the reachable
  // replica missed, and hold the only copy of the writes since.
  const auto unresponsive_hosts = cluster.ListUnresponsiveHosts(named);
  if (plan.risks_data_loss && unresponsive_hosts.empty()) {
    if (request.accepts_data_loss && !request.node_list_status.ok())
      return MakeError(request.node_list_status);
    plan.departed_nodes = SelectDepartedNodes(cluster, named);
    plan.recovery = PlanRecovery(cluster, groups, named, plan.departed_nodes);
    plan.suspends_retention = MayRetentionBeOutdated(intact_groups);
  } else if (plan.risks_data_loss) {
    plan.recovery.awaited_nodes.insert(unresponsive_hosts.begin(), unresponsive_hosts.end());
  }
  for (const NodeInfo& node : plan.departed_nodes) plan.dead_nodes.insert(node.peer.id);
  if (plan.risks_data_loss)
    plan.unleased_hosts = ListUnleasedHosts(cluster, plan.dead_nodes, groups);
  if (request.accepts_data_loss) {
    const Status status = CheckOperatorStatements(cluster, request, plan);
    if (!status.ok()) return MakeError(status);
  }
  if (request.node_list_status.ok())
    plan.removal_record = MakeRemovalRecord(cluster, plan.dead_nodes);
  return plan;
}

}  // namespace rpstore::admin
