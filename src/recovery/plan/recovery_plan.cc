#include "recovery/plan/recovery_plan.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <map>
#include <utility>

#include "cluster_report/recovery_node.h"
#include "routing/wire_conversion.h"
#include "runtime/address.h"

namespace rpstore::admin {
namespace {

using DeadNodes = std::map<NodeId, Peer>;

// Returns the voters, besides the `named` ones, whose disks may return with the newest copy of an
// unavailable `group`.
std::vector<NodeId> ListAwaitedVoters(const ClusterReport& cluster, const GroupReport& group,
                                      const NodeSet& named) {
  std::vector<NodeId> voters;
  if (HasConfirmedLeader(group)) return voters;
  for (const NodeId voter : group.possible_voters) {
    if (named.contains(voter) || !MayReturn(cluster.GetNodeState(voter))) continue;
    // A removed node has left every group, but a restarted replica has its checkpoint's route.
    if (cluster.nodes.at(voter).mode != NodeMode::kRemoved) voters.push_back(voter);
  }
  return voters;
}

// Returns the voters in the newest log of an unavailable `group` that answered without a replica.
std::vector<NodeId> ListAbsentVoters(const ClusterReport& cluster, const GroupReport& group) {
  std::vector<NodeId> voters;
  const wire::ReplicaReport* newest = FindAnyReplica(group, group.recovery_node);
  if (newest == nullptr || HasConfirmedLeader(group)) return voters;
  for (const Peer& voter : ListLatestVoters(*newest)) {
    if (cluster.reports.contains(voter.id) && FindAnyReplica(group, voter.id) == nullptr) {
      voters.push_back(voter.id);
    }
  }
  return voters;
}

// Describes the nodes that may provide a better start for the recovery of `group` than they do now.
std::set<std::string> DescribeAwaitedNodes(const ClusterReport& cluster, const GroupReport& group,
                                           const NodeSet& named) {
  std::set<std::string> descriptions;
  if (HasConfirmedLeader(group)) return descriptions;
  const auto add_node = [&](NodeId node, std::string_view remark) {
    descriptions.insert(DescribeNode(cluster.nodes.at(node).peer).append(remark));
  };
  for (const NodeId voter : ListAwaitedVoters(cluster, group, named)) {
    add_node(voter, "");
  }
  for (const auto& [node, report] : cluster.reports) {
    if (absl::c_linear_search(report.incoming_groups(), ToInteger(group.route.group))) {
      add_node(node, " (is installing a replica)");
    }
  }
  // A closed replica can pass its log to an open voter, but it cannot supply a snapshot.
  const wire::ReplicaReport* newest = FindAnyReplica(group, group.recovery_node);
  const auto can_receive_log = [&](const Peer& voter) {
    const wire::ReplicaReport* replica = FindAnyReplica(group, voter.id);
    return replica != nullptr && !replica->closed() &&
           replica->last_index() >= newest->compacted_index();
  };
  if (newest != nullptr && newest->closed() &&
      absl::c_none_of(ListLatestVoters(*newest), can_receive_log)) {
    add_node(group.recovery_node,
             " (cannot read its replica: put its files back, or stop and name it)");
  }
  return descriptions;
}

wire::NominationRequest BuildNomination(const ClusterReport& cluster, const GroupReport& group,
                                        const wire::ReplicaReport& candidate,
                                        const DeadNodes& dead_nodes) {
  wire::NominationRequest request;
  request.set_group(ToInteger(group.route.group));
  request.set_incarnation(candidate.incarnation());
  request.set_highest_term(ToInteger(FindHighestTerm(group)));
  for (const NodeId voter : ListAbsentVoters(cluster, group)) {
    request.add_absent_voters(ToInteger(voter));
  }
  // The group's own dead voters are the preferred substitutes.
  int spare_count = 2 * request.absent_voters_size();
  for (const NodeId voter : group.possible_voters) {
    if (dead_nodes.contains(voter)) ToWire(dead_nodes.at(voter), *request.add_dead_nodes());
  }
  for (const auto& [id, node] : dead_nodes) {
    if (!group.possible_voters.contains(id) && spare_count-- > 0) {
      ToWire(node, *request.add_dead_nodes());
    }
  }
  return request;
}

}  // namespace

std::vector<const GroupReport*> ListGroupsToRecover(const ClusterReport& cluster,
                                                    const NodeSet& named) {
  std::vector<const GroupReport*> groups;
  for (const auto& [id, group] : cluster.groups) {
    const auto is_lost = [&, &group = group](NodeId voter) {
      // Unless a replica remains, an earlier command has left nothing to recover.
      return named.contains(voter) ||
             (group.recovery_node != NodeId{} && IsLost(cluster.GetNodeState(voter)));
    };
    if (IsAtRisk(group) && (absl::c_any_of(group.possible_voters, is_lost) ||
                            !ListAbsentVoters(cluster, group).empty())) {
      groups.push_back(&group);
    }
  }
  return groups;
}

std::vector<NodeInfo> SelectDepartedNodes(const ClusterReport& cluster, const NodeSet& named) {
  std::set<std::string_view> awaited_hosts;
  for (const auto& [id, group] : cluster.groups) {
    for (const NodeId voter : ListAwaitedVoters(cluster, group, named)) {
      awaited_hosts.insert(GetHostAddress(cluster.nodes.at(voter).peer.address));
    }
  }
  std::vector<NodeInfo> departed = cluster.ListNodes(NodeState::kRestartable);
  std::erase_if(departed, [&](const NodeInfo& node) {
    return named.contains(node.peer.id) ||
           awaited_hosts.contains(GetHostAddress(node.peer.address));
  });
  return departed;
}

RecoveryPlan PlanRecovery(const ClusterReport& cluster,
                          const std::vector<const GroupReport*>& groups, const NodeSet& named,
                          const std::vector<NodeInfo>& departed) {
  DeadNodes dead_nodes;
  for (const auto& [id, state] : cluster.node_states) {
    const NodeInfo& node = cluster.GetNode(id);
    if (named.contains(id) || node.mode >= NodeMode::kDead) dead_nodes[id] = node.peer;
  }
  for (const NodeInfo& node : departed) dead_nodes[node.peer.id] = node.peer;
  RecoveryPlan plan;
  for (const GroupReport* group : groups) {
    std::set<std::string> awaited = DescribeAwaitedNodes(cluster, *group, named);
    for (const wire::ReplicaReport* replica : ListAllReplicas(*group)) {
      if (!replica->starts_recovery() || NodeId{replica->node()} == group->recovery_node) continue;
      // Only the next report can show whether it was elected before the cancellation.
      PlannedNomination& cancellation = plan.nominations.emplace_back();
      cancellation.node = cluster.nodes.at(NodeId{replica->node()}).peer;
      cancellation.request.set_group(ToInteger(group->route.group));
      cancellation.request.set_cancel(true);
      awaited.insert(DescribeNode(cancellation.node) + " (was nominated by an earlier command)");
    }
    const wire::ReplicaReport* candidate = FindAnyReplica(*group, group->recovery_node);
    if (candidate != nullptr && awaited.empty()) {
      plan.nominations.push_back({cluster.nodes.at(group->recovery_node).peer,
                                  BuildNomination(cluster, *group, *candidate, dead_nodes)});
    }
    plan.awaited_nodes.merge(awaited);
  }
  return plan;
}

}  // namespace rpstore::admin
