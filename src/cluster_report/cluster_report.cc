#include "cluster_report/cluster_report.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include "cluster_report/node_report.h"
#include "cluster_report/recovery_node.h"
#include "placement/topology.h"
#include "raft/generation.h"
#include "routing/wire_conversion.h"
#include "runtime/address.h"

namespace rpstore {
namespace {

bool IsInRoute(const GroupRoute& route, const wire::ReplicaReport& replica) {
  return placement::FindMember(route.members, NodeId{replica.node()}) != nullptr;
}

// Keeps the reports of the current voters, the most current first.
void RankReplicas(GroupReport& group) {
  for (wire::ReplicaReport& replica : std::exchange(group.replicas, {})) {
    const bool is_voter = IsInRoute(group.route, replica) || replica.starts_recovery() ||
                          (!replica.latest_voters().empty() && MayBeVoter(group.route, replica));
    (is_voter ? group.replicas : group.other_replicas).push_back(std::move(replica));
  }
  const auto get_rank = [](const wire::ReplicaReport& replica) {
    return std::tuple(HasQuorum(replica), replica.applied_index(), replica.node());
  };
  std::sort(group.replicas.begin(), group.replicas.end(),
            [&](const auto& left, const auto& right) { return get_rank(left) > get_rank(right); });
}

// A retirement does not apply to a group that a forced recovery has since continued without it.
bool IsLastGenerationRetired(const Membership& membership, GroupId id, const GroupReport& group) {
  std::uint64_t generation = raft::GetRouteGeneration(group.route.version);
  for (const wire::ReplicaReport* replica : ListAllReplicas(group)) {
    generation = std::max(generation, raft::GetGeneration(Term{replica->last_term()}));
  }
  const wire::ReplicaReport& best = group.GetBestReplica();
  return membership.IsGroupRetired(id, generation) ||
         (best.retired() && raft::GetGeneration(Term{best.last_term()}) == generation);
}

// Returns `voter` with its current address.
Peer RecordVoter(const Peer& voter, ClusterReport& survey, GroupReport& group) {
  group.possible_voters.insert(voter.id);
  // Gossip may have forgotten a lost voter, which an operator must still be able to name.
  const NodeInfo forgotten{.peer = voter, .host = HostId{ToInteger(voter.id)}, .up = false};
  const NodeInfo& node = survey.nodes.emplace(voter.id, forgotten).first->second;
  group.voter_hosts[voter.id] = node.host;
  return node.peer;
}

ClusterReport AssembleSurvey(const Membership& membership,
                             std::map<NodeId, wire::NodeReport> reports) {
  ClusterReport survey{membership.nodes(), std::move(reports)};
  // Gossip may have forgotten a node since it answered.
  std::erase_if(survey.reports,
                [&](const auto& entry) { return !survey.nodes.contains(entry.first); });
  for (const auto& [group, route] : membership.groups()) survey.groups[group].route = route;
  for (const auto& [node, report] : survey.reports) {
    if (membership.GetNodeMode(node) >= NodeMode::kDead) continue;  // It is about to exit.
    for (const wire::ReplicaReport& replica : report.replicas()) {
      GroupReport& group = survey.groups[GroupId{replica.route().group()}];
      MergeGroupRoute(group.route, FromWire(replica.route()));
      group.replicas.push_back(replica);
      group.has_had_leader |= replica.has_had_leader();
    }
    for (const wire::ReplicaReport& replica : report.closed_replicas()) {
      GroupReport& group = survey.groups[GroupId{replica.route().group()}];
      MergeGroupRoute(group.route, FromWire(replica.route()));
      group.other_replicas.push_back(replica);
      group.has_had_leader |= replica.has_had_leader();
    }
    for (const std::uint64_t group : report.held_groups()) {
      survey.groups[GroupId{group}].route.group = GroupId{group};
    }
  }
  for (auto& [id, group] : survey.groups) {
    for (wire::ReplicaReport& replica : group.replicas) {
      // A leader that has just resumed from a pause takes a moment to notice its successor.
      if (Term{replica.route().term()} < group.route.term) replica.set_leader(false);
    }
    group.recovery_node = SelectRecoveryNode(group);
    RankReplicas(group);
    for (Peer& member : group.route.members) member = RecordVoter(member, survey, group);
    for (const wire::ReplicaReport& replica : group.replicas) {
      for (const auto& voter : replica.latest_voters()) RecordVoter(FromWire(voter), survey, group);
      if (replica.starts_recovery()) group.possible_voters.insert(NodeId{replica.node()});
    }
    if (const auto* newest = FindAnyReplica(group, group.recovery_node)) {
      for (const auto& voter : newest->latest_voters()) RecordVoter(FromWire(voter), survey, group);
    }
    group.blocking_dead_voter = FindBlockingDeadVoter(membership, group);
  }
  // A forgotten voter keeps its mode.
  for (auto& [id, node] : survey.nodes) node.mode = membership.GetNodeMode(id);
  for (auto& [id, group] : std::exchange(survey.groups, {})) {
    const wire::ReplicaReport& best = group.GetBestReplica();
    if (IsLastGenerationRetired(membership, id, group)) continue;
    const bool has_started =
        membership.groups().contains(id) || best.leader() || best.bucket_count() > 0;
    (has_started ? survey.groups : survey.unlisted_groups).emplace(id, std::move(group));
  }
  return survey;
}

std::multiset<std::string> ListHostAddresses(const std::vector<NodeInfo>& nodes) {
  std::set<HostId> hosts;
  std::multiset<std::string> addresses;
  for (const NodeInfo& node : nodes) {
    if (hosts.insert(node.host).second) addresses.emplace(GetHostAddress(node.peer.address));
  }
  return addresses;
}

}  // namespace

bool IsGroupRetired(const Membership& membership, const ClusterReport& survey, GroupId group) {
  return membership.IsGroupRetired(group) && !survey.groups.contains(group) &&
         !survey.unlisted_groups.contains(group);
}

bool HasQuorum(const wire::ReplicaReport& replica) {
  return replica.leader() && replica.waiting_for().empty();
}

// After a restart the route is that of a checkpoint, so it may not name a recent voter yet.
bool MayBeVoter(const GroupRoute& route, const wire::ReplicaReport& replica) {
  const auto& voters = replica.latest_voters();
  if (voters.empty()) return replica.leader() || IsInRoute(route, replica);
  const auto is_self = [&](const wire::Member& voter) { return voter.node() == replica.node(); };
  return std::any_of(voters.begin(), voters.end(), is_self) &&
         (IsInRoute(route, replica) ||
          raft::ComputeRouteVersion(Term{replica.last_term()}, LogIndex{replica.last_index()}) >
              route.version);
}

std::vector<const GroupReport*> FindGroupsOn(const ClusterReport& survey, const NodeSet& nodes) {
  std::vector<const GroupReport*> groups;
  for (const auto& [id, group] : survey.groups) {
    if (std::any_of(group.possible_voters.begin(), group.possible_voters.end(),
                    [&](NodeId voter) { return nodes.contains(voter); })) {
      groups.push_back(&group);
    }
  }
  return groups;
}

const wire::ReplicaReport& GroupReport::GetBestReplica() const {
  return replicas.empty() ? wire::ReplicaReport::default_instance() : replicas.front();
}

const wire::ReplicaReport* GroupReport::FindReplica(NodeId node) const {
  for (const wire::ReplicaReport& replica : replicas) {
    if (NodeId{replica.node()} == node) return &replica;
  }
  return nullptr;
}

std::vector<std::string> GroupReport::ListAddresses() const {
  std::vector<std::string> addresses;
  for (const Peer& member : route.members) {
    addresses.insert(member.id == route.leader ? addresses.begin() : addresses.end(),
                     member.address);
  }
  return addresses;
}

bool GroupReport::IsAvailable() const { return HasQuorum(GetBestReplica()); }

bool GroupReport::IsHealthy(NodeId node) const {
  const wire::ReplicaReport* replica = FindReplica(node);
  const auto& lagging = GetBestReplica().lagging_members();
  return replica != nullptr && replica->verified() && !replica->damaged() &&
         std::count(lagging.begin(), lagging.end(), ToInteger(node)) == 0;
}

bool GroupReport::IsUnderReplicated() const {
  std::set<HostId> hosts;
  for (const Peer& member : route.members) {
    if (IsHealthy(member.id)) hosts.insert(voter_hosts.at(member.id));
  }
  return hosts.size() < 3;
}

std::string GroupReport::DescribeWait() const {
  std::vector<std::string> missing;
  for (const Peer& member : route.members) {
    if (FindReplica(member.id) != nullptr) continue;
    missing.push_back(DescribeNode(member));
  }
  if (blocking_dead_voter != NodeId{}) {
    missing.push_back(fmt::format("`rpstore node remove --dead --accept-data-loss {}`",
                                  FormatHexId(blocking_dead_voter)));
  }
  if (!missing.empty()) return fmt::to_string(fmt::join(missing, ", "));
  return GetBestReplica().waiting_for().empty() ? "an election" : GetBestReplica().waiting_for();
}

void CollectClusterReport(const NodeContext& context, Callback<ClusterReport> done,
                          const wire::NodeReportRequest& request) {
  std::map<NodeId, wire::NodeReportRequest> requests;
  for (const auto& [id, node] : context.membership.nodes()) requests[id] = request;
  CollectReports(context, requests, [&context, done = std::move(done)](auto reports) mutable {
    done(AssembleSurvey(context.membership, std::move(reports)));
  });
}

void AddUnlistedGroups(ClusterReport& survey) {
  for (auto& [id, group] : std::exchange(survey.unlisted_groups, {})) {
    (group.has_had_leader ? survey.groups : survey.unlisted_groups).emplace(id, std::move(group));
  }
}

Status CheckNodeListsAgree(const Membership& membership, const ClusterReport& survey) {
  const std::uint64_t node_list_digest = ComputeNodeListDigest(membership);
  for (const auto& [id, report] : survey.reports) {
    if (report.node_list_digest() == node_list_digest || report.has_no_cluster_id()) continue;
    return MakeStatus(StatusCode::kUnavailable, "{} knows other nodes than this node does",
                      DescribeNode(survey.nodes.at(id).peer));
  }
  return Status::Ok();
}

Status CheckEveryGroupIsListed(const Membership& membership, const ClusterReport& survey,
                               bool lists_groups_of_dead_nodes) {
  const std::multiset<std::string> hosts = ListHostsThatMayReturn(membership, survey);
  std::set<HostId> dead_hosts;
  for (const NodeInfo& node : ListDepartedNodes(membership, survey)) {
    if (!MayNodeReturn(membership, survey, node.peer.id)) dead_hosts.insert(node.host);
  }
  if (hosts.size() == 1 && dead_hosts.size() >= 2 && !lists_groups_of_dead_nodes) {
    return MakeStatus(StatusCode::kUnavailable,
                      "{} does not answer, and may hold the last replica of a group of dead nodes",
                      *hosts.begin());
  }
  if (hosts.size() > 1) {
    return MakeStatus(StatusCode::kUnavailable,
                      "{} current or former nodes do not answer, among them {}", hosts.size(),
                      *hosts.begin());
  }
  RP_RETURN_IF_ERROR(CheckNodeListsAgree(membership, survey));
  if (survey.groups.empty()) return {StatusCode::kUnavailable, "no group is known"};
  if (survey.unlisted_groups.empty()) return Status::Ok();
  return MakeStatus(StatusCode::kUnavailable, "no voter of group {} has reported its buckets",
                    FormatHexId(survey.unlisted_groups.begin()->first));
}

bool DoBoundsDigestsCoverKeySpace(const ClusterReport& survey) {
  std::uint64_t digest = 0;
  for (const auto& [id, group] : survey.groups) {
    if (group.IsAvailable()) digest += group.GetBestReplica().bounds_digest();
  }
  return digest == ComputeBoundsDigest({{KeyRange::All()}});
}

bool IsNodeLost(const Membership& membership, const ClusterReport& survey, NodeId node) {
  return !survey.reports.contains(node) && (membership.GetNodeMode(node) >= NodeMode::kRemoved ||
                                            IsNodeSuperseded(survey.nodes, survey.nodes.at(node)));
}

bool MayNodeReturn(const Membership& membership, const ClusterReport& survey, NodeId node) {
  return !survey.reports.contains(node) && membership.GetNodeMode(node) < NodeMode::kDead;
}

bool IsRouteOrphaned(const Membership& membership, const ClusterReport& survey,
                     const GroupReport& group) {
  return absl::c_all_of(group.possible_voters, [&](NodeId voter) {
    const auto report = survey.reports.find(voter);
    if (report == survey.reports.end()) return IsNodeLost(membership, survey, voter);
    return absl::c_linear_search(report->second.absent_groups(), ToInteger(group.route.group));
  });
}

std::vector<NodeInfo> ListDepartedNodes(const Membership& membership, const ClusterReport& survey) {
  std::vector<NodeInfo> departed = membership.ListForgottenNodes();
  std::erase_if(departed,
                [&](const NodeInfo& node) { return survey.nodes.contains(node.peer.id); });
  for (const auto& [id, node] : survey.nodes) {
    if (IsNodeLost(membership, survey, id)) departed.push_back(node);
  }
  return departed;
}

std::vector<NodeInfo> ListRestartableNodes(const Membership& membership,
                                           const ClusterReport& survey) {
  std::vector<NodeInfo> nodes = ListDepartedNodes(membership, survey);
  std::erase_if(nodes, [&](const NodeInfo& node) {
    return !MayNodeReturn(membership, survey, node.peer.id);
  });
  return nodes;
}

std::vector<std::string> DescribeNodes(const std::vector<NodeInfo>& nodes) {
  std::vector<std::string> descriptions;
  descriptions.reserve(nodes.size());
  for (const NodeInfo& node : nodes) descriptions.push_back(DescribeNode(node.peer));
  return descriptions;
}

std::multiset<std::string> ListUnresponsiveHosts(const Membership& membership,
                                                 const ClusterReport& survey,
                                                 const std::set<NodeId>& excluded_nodes) {
  std::vector<NodeInfo> silent;
  for (const auto& [id, node] : survey.nodes) {
    if (!survey.reports.contains(id) && !excluded_nodes.contains(id) &&
        !IsNodeLost(membership, survey, id)) {
      silent.push_back(node);
    }
  }
  return ListHostAddresses(silent);
}

std::multiset<std::string> ListHostsThatMayReturn(const Membership& membership,
                                                  const ClusterReport& survey) {
  std::multiset<std::string> hosts = ListUnresponsiveHosts(membership, survey);
  // A removed node keeps its files, so a forced recovery may have nominated it since.
  hosts.merge(ListHostAddresses(ListRestartableNodes(membership, survey)));
  return hosts;
}

}  // namespace rpstore
