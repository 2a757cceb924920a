#include "cluster_report/recovery_node.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <tuple>

#include "raft/generation.h"
#include "routing/wire_conversion.h"

namespace rpstore {
namespace {

bool IsDiskCurrent(const wire::ReplicaReport& replica) {
  return replica.verified() || replica.awaits_confirmation();
}

}  // namespace

std::vector<const wire::ReplicaReport*> ListAllReplicas(const GroupReport& group) {
  std::vector<const wire::ReplicaReport*> replicas;
  for (const auto* reports : {&group.replicas, &group.other_replicas}) {
    for (const wire::ReplicaReport& replica : *reports) replicas.push_back(&replica);
  }
  return replicas;
}

const wire::ReplicaReport* FindAnyReplica(const GroupReport& group, NodeId node) {
  for (const wire::ReplicaReport* replica : ListAllReplicas(group)) {
    if (NodeId{replica->node()} == node) return replica;
  }
  return nullptr;
}

std::vector<Peer> ListLatestVoters(const wire::ReplicaReport& replica) {
  if (replica.latest_voters().empty()) return FromWire(replica.route()).members;
  std::vector<Peer> voters;
  for (const wire::Member& voter : replica.latest_voters()) voters.push_back(FromWire(voter));
  return voters;
}

// Gossip may have the route of an earlier recovery that no remaining replica took part in.
Term FindHighestTerm(const GroupReport& group) {
  Term highest = std::max(group.route.term, raft::GetGenerationStartTerm(group.route.version));
  for (const wire::ReplicaReport* replica : ListAllReplicas(group)) {
    highest = std::max(highest, Term{replica->route().term()});
  }
  return highest;
}

// The highest log position contains every committed entry of the other replicas, whatever their
// roles, and so earns their votes.
NodeId SelectRecoveryNode(const GroupReport& group) {
  const auto get_rank = [&group](const wire::ReplicaReport* replica) {
    const std::vector<Peer> voters = ListLatestVoters(*replica);
    const bool is_voter = absl::c_any_of(
        voters, [&](const Peer& voter) { return voter.id == NodeId{replica->node()}; });
    // A learner or a former member can be elected only in the place of a missing voter.
    const bool is_electable = is_voter || absl::c_any_of(voters, [&](const Peer& voter) {
                                return FindAnyReplica(group, voter.id) == nullptr;
                              });
    return std::tuple(HasQuorum(*replica), is_electable, replica->last_term(),
                      replica->last_index(), replica->starts_recovery(), !replica->damaged(),
                      !replica->closed(), is_voter, replica->node());
  };
  const std::vector<const wire::ReplicaReport*> replicas = ListAllReplicas(group);
  if (replicas.empty()) return {};
  return NodeId{std::ranges::max(replicas, {}, get_rank)->node()};
}

// A leader that has just resumed from a pause may report a quorum that is long gone. A voter with
// a current disk would have reported the term of its successor.
bool HasConfirmedLeader(const GroupReport& group) {
  if (!group.IsAvailable()) return false;
  return group.GetBestReplica().starts_recovery() ||
         std::any_of(group.replicas.begin() + 1, group.replicas.end(), IsDiskCurrent);
}

// Two survivors with current, intact disks hold every acknowledged write between them. Fewer may
// not, and a group that is stuck in a membership change needs two in each of its configurations.
bool IsAtRisk(const GroupReport& group) {
  const auto has_current_disk = [](const wire::ReplicaReport& replica) {
    return IsDiskCurrent(replica) && !replica.damaged();
  };
  return absl::c_count_if(group.replicas, has_current_disk) < 2 ||
         (!group.IsAvailable() && group.possible_voters.size() > group.route.members.size());
}

}  // namespace rpstore
