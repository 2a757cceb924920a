// The commands take {"nodes": [ADDRESS or ID, ...]}, and act on every event loop of those hosts.
// Drain and remove are idempotent and return at once: the caller repeats them until "done".

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "runtime/address.h"
#include "server/admin/commands.h"
#include "server/admin/node_removal.h"
#include "server/admin/unavailable_ranges.h"

namespace rpstore::admin {
namespace {

using NodeSet = std::set<NodeId>;

// A node that lost its disk shares its address with its successor. An address names the one that is
// up if `prefer_up`, and otherwise those that are down. Only its id names a forgotten node.
Result<NodeSet> ResolveNodes(const Membership& membership, const ClusterSurvey& survey,
                             const std::vector<std::string>& names, bool prefer_up) {
  const auto forgotten = prefer_up ? std::vector<NodeInfo>() : membership.ListForgottenNodes();
  NodeSet resolved;
  for (const std::string& name : names) {
    NodeSet preferred;
    NodeSet others;
    for (const auto& [id, node] : survey.nodes) {
      if (GetHostAddress(node.peer.address) == GetHostAddress(name) ||
          FormatHexId(node.host) == name || FormatHexId(id) == name) {
        (survey.reports.contains(id) == prefer_up ? preferred : others).insert(id);
      }
    }
    for (const NodeInfo& node : forgotten) {
      if (FormatHexId(node.peer.id) == name) others.insert(node.peer.id);
    }
    if (preferred.empty() && others.empty()) {
      return MakeError(StatusCode::kNotFound,
                       "no node has the address or id \"{}\"; `rpstore status` lists them", name);
    }
    resolved.merge(preferred.empty() ? others : preferred);
  }
  return resolved;
}

void SurveyNodes(const InvocationPointer& invocation, bool prefer_up,
                 Callback<const ClusterSurvey&, const NodeSet&> then) {
  auto names = invocation->arguments.at("nodes").get<std::vector<std::string>>();
  SurveyCluster(invocation->context, [invocation, prefer_up, names = std::move(names),
                                      then = std::move(then)](const ClusterSurvey& survey) mutable {
    const Result<NodeSet> nodes =
        ResolveNodes(invocation->context.membership, survey, names, prefer_up);
    if (!nodes) return invocation->reply(MakeError(nodes.error()));
    then(survey, *nodes);
  });
}

std::vector<const GroupSurvey*> FindGroupsOn(const ClusterSurvey& survey, const NodeSet& nodes) {
  std::vector<const GroupSurvey*> groups;
  for (const auto& [id, group] : survey.groups) {
    if (std::any_of(group.possible_voters.begin(), group.possible_voters.end(),
                    [&](NodeId voter) { return nodes.contains(voter); })) {
      groups.push_back(&group);
    }
  }
  return groups;
}

void SetMode(const Invocation& invocation, const NodeSet& nodes, NodeMode mode) {
  for (const NodeId node : nodes) invocation.context.membership.PublishNodeMode(node, mode);
}

// Drains `nodes`, and gives them `final_mode` once they belong to no group.
void DrainNodes(Invocation& invocation, const ClusterSurvey& survey, const NodeSet& nodes,
                NodeMode final_mode) {
  const std::size_t group_count = FindGroupsOn(survey, nodes).size();
  std::set<HostId> remaining_hosts;
  for (const auto& [id, node] : survey.nodes) {
    if (!nodes.contains(id) && node.mode == NodeMode::kActive && survey.reports.contains(id)) {
      remaining_hosts.insert(node.host);
    }
  }
  if (group_count > 0 && remaining_hosts.size() < 3) {
    return invocation.reply(MakeError(
        StatusCode::kInvalidArgument,
        "only {} other nodes are up and active, but three replicas need 3: add a node first",
        remaining_hosts.size()));
  }
  SetMode(invocation, nodes, group_count == 0 ? final_mode : NodeMode::kDraining);
  // The operator stops a removed node at once. If that is this node, "done" waits for the next
  // call, so that gossip can first carry the mode elsewhere.
  const NodeId self = invocation.context.membership.self().peer.id;
  const bool is_mode_unpublished = nodes.contains(self) && survey.nodes.at(self).mode < final_mode;
  invocation.reply(
      FormatJson({{"done", group_count == 0 && !is_mode_unpublished}, {"groups", group_count}}));
}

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

void DeclareNodesDead(const InvocationPointer& invocation, const ClusterSurvey& survey,
                      const NodeSet& nodes, bool accept_data_loss) {
  for (const NodeId node : nodes) {
    if (!survey.reports.contains(node)) continue;
    return invocation->reply(MakeError(StatusCode::kInvalidArgument,
                                       "{} is up: stop it first, or remove it without --dead",
                                       survey.nodes.at(node).peer.address));
  }
  const Membership& membership = invocation->context.membership;
  const bool risks_data_loss =
      HasGroupAtRisk(survey, nodes) || MayEndUnknownGroup(membership, survey, nodes);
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

// Returns an empty string if `group` keeps a quorum without `nodes`.
std::string DescribeQuorumRisk(const GroupSurvey& group, const NodeSet& nodes) {
  if (!group.IsAvailable()) return "waits for " + group.DescribeWait();
  if (group.GetBestReplica().changing_members()) return "is changing its members";
  std::size_t remaining_count = 0;
  for (const Peer& member : group.route.members) {
    if (nodes.contains(member.id)) continue;
    if (!group.IsHealthy(member.id))
      return "has a replica that is down or behind on " + member.address;
    ++remaining_count;
  }
  return remaining_count < 2 ? "would have fewer than two replicas" : "";
}

}  // namespace

void RunNodeDrain(const InvocationPointer& invocation) {
  const bool cancel = invocation->arguments.value("cancel", false);
  SurveyNodes(invocation, /*prefer_up=*/true, [=](const auto& survey, const NodeSet& nodes) {
    if (!cancel) return DrainNodes(*invocation, survey, nodes, NodeMode::kDraining);
    for (const NodeId node : nodes) {
      if (survey.nodes.at(node).mode < NodeMode::kRemoved) continue;
      return invocation->reply(
          MakeError(StatusCode::kInvalidArgument,
                    "{} was removed: it can rejoin with an empty data directory",
                    survey.nodes.at(node).peer.address));
    }
    SetMode(*invocation, nodes, NodeMode::kActive);
    invocation->reply(FormatJson({{"done", true}}));
  });
}

void RunNodeRemove(const InvocationPointer& invocation) {
  const bool dead = invocation->arguments.value("dead", false);
  const bool accept_data_loss = invocation->arguments.value("accept_data_loss", false);
  SurveyNodes(invocation, /*prefer_up=*/!dead, [=](const auto& survey, const NodeSet& nodes) {
    if (dead) return DeclareNodesDead(invocation, survey, nodes, accept_data_loss);
    DrainNodes(*invocation, survey, nodes, NodeMode::kRemoved);
  });
}

void RunNodeSafeToStop(const InvocationPointer& invocation) {
  SurveyNodes(invocation, /*prefer_up=*/true, [=](const auto& survey, const NodeSet& nodes) {
    std::vector<std::string> reasons;
    for (const GroupSurvey* group : FindGroupsOn(survey, nodes)) {
      const std::string risk = DescribeQuorumRisk(*group, nodes);
      if (risk.empty()) continue;
      reasons.push_back(fmt::format("group {} {}", FormatHexId(group->route.group), risk));
    }
    invocation->reply(FormatJson({{"safe", reasons.empty()}, {"reasons", reasons}}));
  });
}

}  // namespace rpstore::admin
