#include "server/admin/dead_removal.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "runtime/address.h"
#include "server/admin/node_removal.h"
#include "server/admin/unavailable_ranges.h"

namespace rpstore::admin {
namespace {

// Two survivors with current disks hold every acknowledged write between them. Fewer may not, and a
// group that is stuck in a membership change needs two in each of its configurations.
bool IsAtRisk(const GroupSurvey& group) {
  const auto has_current_disk = [](const wire::ReplicaReport& replica) {
    return replica.verified() || replica.awaits_confirmation();
  };
  return std::count_if(group.replicas.begin(), group.replicas.end(), has_current_disk) < 2 ||
         (!group.IsAvailable() && group.possible_voters.size() > group.route.members.size());
}

bool HasGroupAtRisk(const ClusterSurvey& survey, const NodeSet& dead_nodes) {
  const std::vector<const GroupSurvey*> groups = FindGroupsOn(survey, dead_nodes);
  return std::any_of(groups.begin(), groups.end(),
                     [](const GroupSurvey* group) { return IsAtRisk(*group); });
}

// A node that gossip has forgotten may belong to a group that no running node knows. While a range
// is withheld, so may any host that the confirmation waits for, and its copy may be the newer one.
bool MayEndUnknownGroup(const Membership& membership, const ClusterSurvey& survey,
                        const NodeSet& dead_nodes) {
  const auto withholds = [](const auto& entry) {
    return !entry.second.GetBestReplica().withheld().empty();
  };
  const bool is_confirmation_waiting = absl::c_any_of(survey.groups, withholds) &&
                                       ListHostsThatMayReturn(membership, survey).size() > 1;
  return absl::c_any_of(dead_nodes, [&](NodeId node) {
    return MayNodeReturn(membership, survey, node) &&
           (is_confirmation_waiting || !survey.nodes.contains(node));
  });
}

Status MakeDataLossRefusal(const std::vector<UnavailableRange>& ranges,
                           const std::vector<NodeInfo>& departed_nodes) {
  constexpr std::size_t kMaxListedRanges = 20;
  std::string message = fmt::format(
      "some groups may have fewer than two verified replicas left, so acknowledged writes may be "
      "lost. "
      "Restart the missing nodes, or repeat with --accept-data-loss. {} Affected ranges: {}",
      kForcedRecoveryPrecondition, ranges.size());
  for (std::size_t index = 0; index < std::min(ranges.size(), kMaxListedRanges); ++index) {
    message += "\n  " + ranges[index].region.ToString();
  }
  return {StatusCode::kInvalidArgument, message + PreviewDepartedNodes(departed_nodes)};
}

// Returns the voters, besides the `named` ones, whose disks may return with the newest copy of an
// unavailable `group`.
std::vector<NodeId> ListAwaitedVoters(const Membership& membership, const ClusterSurvey& survey,
                                      const GroupSurvey& group, const NodeSet& named) {
  std::vector<NodeId> voters;
  if (group.IsAvailable()) return voters;
  for (const NodeId voter : group.possible_voters) {
    if (named.contains(voter) || !MayNodeReturn(membership, survey, voter)) continue;
    // A removed node has left every group, but a restarted replica has its checkpoint's route.
    if (membership.GetNodeMode(voter) != NodeMode::kRemoved) voters.push_back(voter);
  }
  return voters;
}

// Returns the departed nodes that a forced recovery declares dead, besides the `named` ones. The
// host of an awaited voter is left to the operator.
std::vector<NodeInfo> SelectDepartedNodes(const Membership& membership, const ClusterSurvey& survey,
                                          const NodeSet& named) {
  std::set<std::string_view> awaited_hosts;
  for (const auto& [id, group] : survey.groups) {
    for (const NodeId voter : ListAwaitedVoters(membership, survey, group, named)) {
      awaited_hosts.insert(GetHostAddress(survey.nodes.at(voter).peer.address));
    }
  }
  std::vector<NodeInfo> departed = ListRevivableNodes(membership, survey);
  std::erase_if(departed, [&](const NodeInfo& node) {
    return named.contains(node.peer.id) ||
           awaited_hosts.contains(GetHostAddress(node.peer.address));
  });
  return departed;
}

// A replica finds its nomination under a dead node that its own log names, which may be one that an
// earlier command declared dead.
NodeSet AddDeadVoters(const Membership& membership, const ClusterSurvey& survey, NodeSet nodes) {
  for (const GroupSurvey* group : FindGroupsOn(survey, nodes)) {
    if (!IsAtRisk(*group)) continue;
    for (const NodeId voter : group->possible_voters) {
      if (membership.GetNodeMode(voter) >= NodeMode::kDead) nodes.insert(voter);
    }
  }
  return nodes;
}

// A loss is accepted only in the groups that the operator is told of.
wire::SaveRemovalRequest DescribeRemoval(const Membership& membership, const ClusterSurvey& survey,
                                         const NodeSet& nodes, bool accept_data_loss) {
  wire::SaveRemovalRequest request;
  request.set_accept_data_loss(accept_data_loss);
  for (const NodeId node : accept_data_loss ? AddDeadVoters(membership, survey, nodes) : nodes) {
    auto& dead = *request.add_nodes();
    dead.set_node(ToInteger(node));
    for (const GroupSurvey* group : FindGroupsOn(survey, {node})) {
      if (!accept_data_loss || !IsAtRisk(*group)) continue;
      if (!ListAwaitedVoters(membership, survey, *group, nodes).empty()) continue;
      auto& entry = *dead.add_recovery_nodes();
      entry.set_group(ToInteger(group->route.group));
      entry.set_node(ToInteger(group->recovery_node));
    }
  }
  return request;
}

// Returns the nodes because of which the command must be repeated.
std::set<std::string> DescribeAwaitedVoters(const Membership& membership,
                                            const ClusterSurvey& survey, const NodeSet& nodes) {
  std::set<std::string> descriptions;
  for (const GroupSurvey* group : FindGroupsOn(survey, nodes)) {
    if (!IsAtRisk(*group)) continue;
    for (const NodeId voter : ListAwaitedVoters(membership, survey, *group, nodes))
      descriptions.insert(DescribeNode(survey.nodes.at(voter).peer));
  }
  return descriptions;
}

}  // namespace

void DeclareNodesDead(const InvocationPointer& invocation, const ClusterSurvey& survey,
                      const Status& completeness, const NodeSet& nodes, bool accept_data_loss) {
  for (const NodeId node : nodes) {
    if (!survey.reports.contains(node)) continue;
    return invocation->reply(MakeError(StatusCode::kInvalidArgument,
                                       "{} is up: stop it first, or remove it without --dead",
                                       survey.nodes.at(node).peer.address));
  }
  const Membership& membership = invocation->context.membership;
  const bool risks_data_loss = !completeness.ok() || HasGroupAtRisk(survey, nodes) ||
                               MayEndUnknownGroup(membership, survey, nodes);
  // Any silent host may have joined a group in a membership change that the reachable replica
  // missed, and hold the only copy of the writes since.
  const auto silent_hosts = ListSilentHosts(membership, survey, nodes);
  const bool is_postponed = risks_data_loss && !silent_hosts.empty();
  wire::SaveRemovalRequest request =
      DescribeRemoval(membership, survey, nodes, accept_data_loss && !is_postponed);
  const auto awaited_nodes = is_postponed ? std::set(silent_hosts.begin(), silent_hosts.end())
                                          : DescribeAwaitedVoters(membership, survey, nodes);
  std::vector<NodeInfo> departed_nodes;
  if (risks_data_loss && !is_postponed) {
    departed_nodes = SelectDepartedNodes(membership, survey, nodes);
  }
  for (const NodeInfo& node : departed_nodes)
    request.add_nodes()->set_node(ToInteger(node.peer.id));
  FindUnavailableRanges(invocation, survey, [=](UnavailableRanges affected) {
    // Any unavailable group may still list a range that it has handed off to a group at risk.
    if (!risks_data_loss) affected.ranges.clear();
    if (risks_data_loss && !accept_data_loss) {
      return invocation->reply(MakeError(MakeDataLossRefusal(affected.ranges, departed_nodes)));
    }
    for (const UnavailableRange& entry : affected.ranges) {
      spdlog::warn("an operator accepted the loss of writes in {}", entry.region.ToString());
    }
    nlohmann::json result = {{"done", true},
                             {"affected_ranges", affected.ranges},
                             {"affected_ranges_complete", affected.complete},
                             {"departed_nodes", DescribeNodes(departed_nodes)}};
    if (risks_data_loss) result["precondition"] = kForcedRecoveryPrecondition;
    if (!awaited_nodes.empty()) result["recovery_waits_for"] = awaited_nodes;
    SaveRemoval(invocation->context, request, [invocation, result](const auto& failed) mutable {
      result["unreached_nodes"] = failed;
      invocation->reply(FormatJson(result));
    });
  });
}

}  // namespace rpstore::admin
