#include "recovery/plan/removal_plan.h"

#include <absl/algorithm/container.h>

#include "cluster_report/recovery_node.h"
#include "cluster_report/removal_record.h"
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

}  // namespace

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
    const Status status =
        CheckOperatorStatements(cluster, request.statements, named, plan.unleased_hosts);
    if (!status.ok()) return MakeError(status);
  }
  if (request.node_list_status.ok())
    plan.removal_record = MakeRemovalRecord(cluster, plan.dead_nodes);
  return plan;
}

}  // namespace rpstore::admin
