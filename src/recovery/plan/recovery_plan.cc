#include "recovery/plan/recovery_plan.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <map>
#include <memory>
#include <utility>

#include "cluster_report/recovery_node.h"
#include "raft/generation.h"
#include "routing/wire_conversion.h"
#include "runtime/address.h"

namespace rpstore::admin {
namespace {

constexpr Duration kNominationTimeout = std::chrono::seconds(2);

using DeadNodes = std::map<NodeId, Peer>;

// Returns the voters, besides the `named` ones, whose disks may return with the newest copy of an
// unavailable `group`.
std::vector<NodeId> ListAwaitedVoters(const Membership& membership, const ClusterReport& survey,
                                      const GroupReport& group, const NodeSet& named) {
  std::vector<NodeId> voters;
  if (HasConfirmedLeader(group)) return voters;
  for (const NodeId voter : group.possible_voters) {
    if (named.contains(voter) || !MayNodeReturn(membership, survey, voter)) continue;
    // A removed node has left every group, but a restarted replica has its checkpoint's route.
    if (membership.GetNodeMode(voter) != NodeMode::kRemoved) voters.push_back(voter);
  }
  return voters;
}

// Returns the voters in the newest log of an unavailable `group` that answered without a replica.
std::vector<NodeId> ListAbsentVoters(const ClusterReport& survey, const GroupReport& group) {
  std::vector<NodeId> voters;
  const wire::ReplicaReport* newest = FindAnyReplica(group, group.recovery_node);
  if (newest == nullptr || HasConfirmedLeader(group)) return voters;
  for (const Peer& voter : ListLatestVoters(*newest)) {
    if (survey.reports.contains(voter.id) && FindAnyReplica(group, voter.id) == nullptr) {
      voters.push_back(voter.id);
    }
  }
  return voters;
}

// Describes the nodes that may provide a better start for the recovery of `group` than they do now.
std::set<std::string> DescribeAwaitedNodes(const Membership& membership,
                                           const ClusterReport& survey, const GroupReport& group,
                                           const NodeSet& named) {
  std::set<std::string> descriptions;
  if (HasConfirmedLeader(group)) return descriptions;
  const auto add_node = [&](NodeId node, std::string_view remark) {
    descriptions.insert(DescribeNode(survey.nodes.at(node).peer).append(remark));
  };
  for (const NodeId voter : ListAwaitedVoters(membership, survey, group, named)) {
    add_node(voter, "");
  }
  for (const auto& [node, report] : survey.reports) {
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

// Gossip may have the route of an earlier recovery that no remaining replica took part in.
Term FindHighestTerm(const GroupReport& group) {
  Term highest = std::max(group.route.term, raft::GetGenerationStartTerm(group.route.version));
  for (const wire::ReplicaReport* replica : ListAllReplicas(group)) {
    highest = std::max(highest, Term{replica->route().term()});
  }
  return highest;
}

wire::NominationRequest BuildNomination(const ClusterReport& survey, const GroupReport& group,
                                        const wire::ReplicaReport& nominee,
                                        const DeadNodes& dead_nodes) {
  wire::NominationRequest request;
  request.set_group(ToInteger(group.route.group));
  request.set_incarnation(nominee.incarnation());
  request.set_highest_term(ToInteger(FindHighestTerm(group)));
  for (const NodeId voter : ListAbsentVoters(survey, group)) {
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

std::map<NodeId, Peer> ListKnownNodes(const Membership& membership, const ClusterReport& survey) {
  std::map<NodeId, Peer> nodes;
  for (const NodeInfo& node : membership.ListForgottenNodes()) nodes[node.peer.id] = node.peer;
  for (const auto& [id, node] : survey.nodes) nodes[id] = node.peer;
  return nodes;
}

std::vector<const GroupReport*> ListGroupsToRecover(const Membership& membership,
                                                    const ClusterReport& survey,
                                                    const NodeSet& named) {
  std::vector<const GroupReport*> groups;
  for (const auto& [id, group] : survey.groups) {
    const auto is_lost = [&, &group = group](NodeId voter) {
      // Unless a replica remains, an earlier command has left nothing to recover.
      return named.contains(voter) ||
             (group.recovery_node != NodeId{} && IsNodeLost(membership, survey, voter));
    };
    if (IsAtRisk(group) && (absl::c_any_of(group.possible_voters, is_lost) ||
                            !ListAbsentVoters(survey, group).empty())) {
      groups.push_back(&group);
    }
  }
  return groups;
}

std::vector<NodeInfo> SelectDepartedNodes(const Membership& membership, const ClusterReport& survey,
                                          const NodeSet& named) {
  std::set<std::string_view> awaited_hosts;
  for (const auto& [id, group] : survey.groups) {
    for (const NodeId voter : ListAwaitedVoters(membership, survey, group, named)) {
      awaited_hosts.insert(GetHostAddress(survey.nodes.at(voter).peer.address));
    }
  }
  std::vector<NodeInfo> departed = ListRestartableNodes(membership, survey);
  std::erase_if(departed, [&](const NodeInfo& node) {
    return named.contains(node.peer.id) ||
           awaited_hosts.contains(GetHostAddress(node.peer.address));
  });
  return departed;
}

RecoveryPlan PlanRecovery(const Membership& membership, const ClusterReport& survey,
                          const NodeSet& named, const std::vector<NodeInfo>& departed) {
  DeadNodes dead_nodes = ListKnownNodes(membership, survey);
  std::erase_if(dead_nodes, [&](const auto& entry) {
    return !named.contains(entry.first) && membership.GetNodeMode(entry.first) < NodeMode::kDead;
  });
  for (const NodeInfo& node : departed) dead_nodes[node.peer.id] = node.peer;
  RecoveryPlan plan;
  for (const GroupReport* group : ListGroupsToRecover(membership, survey, named)) {
    std::set<std::string> awaited = DescribeAwaitedNodes(membership, survey, *group, named);
    for (const wire::ReplicaReport* replica : ListAllReplicas(*group)) {
      if (!replica->starts_recovery() || NodeId{replica->node()} == group->recovery_node) continue;
      // Only the next survey can show whether it was elected before the cancellation.
      PlannedNomination& rival = plan.nominations.emplace_back();
      rival.node = survey.nodes.at(NodeId{replica->node()}).peer;
      rival.request.set_group(ToInteger(group->route.group));
      rival.request.set_cancel(true);
      awaited.insert(DescribeNode(rival.node) + " (was nominated by an earlier command)");
    }
    const wire::ReplicaReport* nominee = FindAnyReplica(*group, group->recovery_node);
    if (nominee != nullptr && awaited.empty()) {
      plan.nominations.push_back({survey.nodes.at(group->recovery_node).peer,
                                  BuildNomination(survey, *group, *nominee, dead_nodes)});
    }
    plan.awaited_nodes.merge(awaited);
  }
  return plan;
}

void ExecuteRecoveryPlan(const NodeContext& context, const RecoveryPlan& plan,
                         Callback<const std::set<std::string>&> done) {
  if (plan.nominations.empty()) return done(plan.awaited_nodes);
  struct Calls {
    Callback<const std::set<std::string>&> done;
    std::set<std::string> awaited_nodes;
    std::size_t pending_count = 0;
  };
  const auto calls =
      std::make_shared<Calls>(Calls{std::move(done), plan.awaited_nodes, plan.nominations.size()});
  for (const auto& [node, request] : plan.nominations) {
    context.transport.Call(node, MessageType::kNominateReplica, request, {}, kNominationTimeout,
                           [calls, name = DescribeNode(node)](const Result<Incoming>& reply) {
                             if (!reply) {
                               calls->awaited_nodes.insert(fmt::format(
                                   "{} (did not accept: {})", name, reply.error().message()));
                             }
                             if (--calls->pending_count == 0) calls->done(calls->awaited_nodes);
                           });
  }
}

}  // namespace rpstore::admin
