#include "cluster_report/classification.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster_report/completeness.h"
#include "cluster_report/recovery_node.h"
#include "placement/topology.h"
#include "raft/generation.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

bool IsInRoute(const GroupRoute& route, const wire::ReplicaReport& replica) {
  return placement::FindMember(route.members, NodeId{replica.node()}) != nullptr;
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
// Records in `cluster` one that only a replica reports.
bool IsLastGenerationRetired(const MembershipSnapshot& membership, GroupId id,
                             const GroupReport& group, ClusterReport& cluster) {
  std::uint64_t generation = raft::GetRouteGeneration(group.route.version);
  for (const wire::ReplicaReport* replica : ListAllReplicas(group)) {
    generation = std::max(generation, raft::GetGeneration(Term{replica->last_term()}));
  }
  const auto retirement = membership.retired_generations.find(id);
  if (retirement != membership.retired_generations.end() && retirement->second >= generation) {
    return true;
  }
  const wire::ReplicaReport& best = group.GetBestReplica();
  if (!best.retired() || raft::GetGeneration(Term{best.last_term()}) != generation) return false;
  cluster.unpublished_retirements[id] = generation;
  return true;
}

// Returns `voter` with its current address.
Peer RecordVoter(const Peer& voter, ClusterReport& cluster, GroupReport& group) {
  group.possible_voters.insert(voter.id);
  auto node = cluster.nodes.find(voter.id);
  if (node == cluster.nodes.end()) {
    // Gossip may have forgotten a lost voter, which an operator must still be able to name.
    const NodeInfo forgotten{.peer = voter, .host = HostId{ToInteger(voter.id)}, .up = false};
    node = cluster.nodes.emplace(voter.id, forgotten).first;
    if (!cluster.forgotten_nodes.contains(voter.id)) cluster.unknown_voters.insert(voter.id);
  }
  group.voter_hosts[voter.id] = node->second.host;
  return node->second.peer;
}

void AddReplicas(const wire::NodeReport& report, std::map<GroupId, GroupReport>& groups) {
  const auto merge_route = [&groups](const wire::ReplicaReport& replica) -> GroupReport& {
    GroupReport& group = groups[GroupId{replica.route().group()}];
    MergeGroupRoute(group.route, FromWire(replica.route()));
    group.has_had_leader |= replica.has_had_leader();
    return group;
  };
  for (const auto& replica : report.replicas()) merge_route(replica).replicas.push_back(replica);
  for (const auto& replica : report.closed_replicas()) {
    merge_route(replica).other_replicas.push_back(replica);
  }
  for (const std::uint64_t group : report.held_groups()) {
    groups[GroupId{group}].route.group = GroupId{group};
  }
}

// A leader that has just resumed from a pause takes a moment to notice its successor. Returns one
// such leader that reported a quorum, or zero.
NodeId DemoteFormerLeaders(GroupReport& group) {
  NodeId former_leader{};
  for (wire::ReplicaReport& replica : group.replicas) {
    if (Term{replica.route().term()} >= group.route.term) continue;
    if (HasQuorum(replica)) former_leader = NodeId{replica.node()};
    replica.set_leader(false);
  }
  return former_leader;
}

void IdentifyVoters(ClusterReport& cluster, GroupReport& group) {
  group.recovery_node = SelectRecoveryNode(group);
  RankReplicas(group);
  for (Peer& member : group.route.members) member = RecordVoter(member, cluster, group);
  for (const wire::ReplicaReport& replica : group.replicas) {
    for (const auto& voter : replica.latest_voters()) RecordVoter(FromWire(voter), cluster, group);
    if (replica.starts_recovery()) group.possible_voters.insert(NodeId{replica.node()});
  }
  if (const auto* newest = FindAnyReplica(group, group.recovery_node)) {
    for (const auto& voter : newest->latest_voters()) RecordVoter(FromWire(voter), cluster, group);
  }
}

NodeState ClassifyNode(const ClusterReport& cluster, const NodeInfo& node) {
  const bool is_dead = node.mode >= NodeMode::kDead;
  if (cluster.reports.contains(node.peer.id))
    return is_dead ? NodeState::kExiting : NodeState::kResponsive;
  if (is_dead) return NodeState::kDead;
  const bool is_restartable = !cluster.nodes.contains(node.peer.id) ||
                              node.mode == NodeMode::kRemoved ||
                              IsNodeSuperseded(cluster.nodes, node);
  return is_restartable ? NodeState::kRestartable : NodeState::kUnresponsive;
}

void ClassifyNodes(const MembershipSnapshot& membership, ClusterReport& cluster) {
  for (auto* nodes : {&cluster.nodes, &cluster.forgotten_nodes}) {
    for (auto& [id, node] : *nodes) {
      const auto mode = membership.other_node_modes.find(id);
      if (mode != membership.other_node_modes.end()) node.mode = mode->second;
      cluster.node_states.emplace(id, ClassifyNode(cluster, node));
    }
  }
}

bool IsOrphaned(const ClusterReport& cluster, const GroupReport& group) {
  return absl::c_all_of(group.possible_voters, [&](NodeId voter) {
    const auto report = cluster.reports.find(voter);
    if (report == cluster.reports.end()) return IsLost(cluster.GetNodeState(voter));
    return absl::c_linear_search(report->second.absent_groups(), ToInteger(group.route.group));
  });
}

// Requires that `group` is unavailable.
NodeId FindBlockingDeadVoter(const ClusterReport& cluster, const GroupReport& group) {
  const wire::ReplicaReport* replica = FindAnyReplica(group, group.recovery_node);
  if (replica == nullptr || replica->starts_recovery() || !IsAtRisk(group)) return {};
  for (const NodeId voter : group.possible_voters) {
    if (cluster.nodes.at(voter).mode >= NodeMode::kDead) return voter;
  }
  return {};
}

// The rules are those of raft/quorum.cc.
QuorumState ClassifyUnavailableGroup(const ClusterReport& cluster, const GroupReport& group) {
  if (IsOrphaned(cluster, group)) return QuorumState::kOrphaned;
  if (group.blocking_dead_voter != NodeId{}) return QuorumState::kAwaitsForcedRecovery;
  const std::size_t voter_count = group.route.members.size();
  std::size_t answer_count = 0;
  std::size_t verified_count = 0;
  for (const Peer& member : group.route.members) {
    const wire::ReplicaReport* replica = group.FindReplica(member.id);
    if (replica != nullptr) ++answer_count;
    if (replica != nullptr && replica->verified()) ++verified_count;
  }
  if (2 * answer_count <= voter_count) return QuorumState::kAwaitsVoters;
  return answer_count == voter_count || 2 * verified_count > voter_count
             ? QuorumState::kElecting
             : QuorumState::kAwaitsRestartConfirmation;
}

void ClassifyGroup(const ClusterReport& cluster, NodeId accepted_leader, GroupReport& group) {
  if (HasQuorum(group.GetBestReplica())) {
    group.state = QuorumState::kAvailable;
    return;
  }
  group.blocking_dead_voter = FindBlockingDeadVoter(cluster, group);
  group.state = ClassifyUnavailableGroup(cluster, group);
  const auto leader =
      std::ranges::find(group.replicas, ToInteger(accepted_leader), &wire::ReplicaReport::node);
  if (group.state != QuorumState::kElecting || leader == group.replicas.end()) return;
  leader->set_leader(true);
  std::rotate(group.replicas.begin(), leader, leader + 1);
  group.state = QuorumState::kAvailable;
}

}  // namespace

ClusterReport ClassifyCluster(const MembershipSnapshot& membership,
                              const wire::NodeReportRequest& request,
                              std::map<NodeId, wire::NodeReport> reports,
                              FormerLeaderPolicy policy) {
  ClusterReport cluster{.nodes = membership.nodes,
                        .reports = std::move(reports),
                        .node_list_digest = membership.node_list_digest,
                        .dead_nodes_digest = membership.dead_nodes_digest};
  for (const NodeInfo& node : membership.forgotten_nodes)
    cluster.forgotten_nodes[node.peer.id] = node;
  // Gossip may have forgotten a node since it answered.
  std::erase_if(cluster.reports,
                [&](const auto& entry) { return !cluster.nodes.contains(entry.first); });

  std::map<GroupId, GroupReport> groups;
  for (const auto& [id, route] : membership.routes) groups[id].route = route;
  for (const auto& [node, report] : cluster.reports) {
    if (cluster.nodes.at(node).mode < NodeMode::kDead) AddReplicas(report, groups);
  }
  std::map<GroupId, NodeId> accepted_leaders;
  for (auto& [id, group] : groups) {
    const NodeId former_leader = DemoteFormerLeaders(group);
    accepted_leaders[id] = policy == FormerLeaderPolicy::kAccept ? former_leader : NodeId{};
    IdentifyVoters(cluster, group);
  }
  ClassifyNodes(membership, cluster);

  for (const auto& [id, generation] : membership.retired_generations)
    cluster.retired_groups.insert(id);
  for (auto& [id, group] : groups) {
    if (IsLastGenerationRetired(membership, id, group, cluster)) continue;
    cluster.retired_groups.erase(id);
    ClassifyGroup(cluster, accepted_leaders.at(id), group);
    const wire::ReplicaReport& best = group.GetBestReplica();
    const bool has_started =
        membership.routes.contains(id) || best.leader() || best.bucket_count() > 0;
    (has_started ? cluster.groups : cluster.unlisted_groups).emplace(id, std::move(group));
  }
  cluster.completeness = AssessCompleteness(cluster, request, membership.removal_record);
  return cluster;
}

}  // namespace rpstore
