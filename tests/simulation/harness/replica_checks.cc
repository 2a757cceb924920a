// The checks of SimCluster that inspect the replicas of every group.
#include <algorithm>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

constexpr std::size_t kReplicaCount = 3;
constexpr std::chrono::milliseconds kPollPeriod{100};
// A replica that has not applied the hash entry by then may have lost it with its leader.
constexpr std::chrono::milliseconds kHashStartTimeout{500};
constexpr std::chrono::seconds kComparisonTimeout{30};  // For all attempts together.

bool HasUnfinishedHash(const Node& node, std::uint64_t hash_id) {
  return std::ranges::any_of(node.context().buckets.groups(), [hash_id](const BucketGroup* group) {
    return group->IsHashStarted(hash_id) && !group->GetHash(hash_id);
  });
}

}  // namespace

std::set<GroupId> SimCluster::ListGroups() const {
  std::set<GroupId> groups;
  for (const Node* running : ListRunningNodes()) {
    for (const auto& [group, route] : running->context().membership.groups()) groups.insert(group);
    for (const Replica* replica : running->context().groups.ListReplicas()) {
      if (replica->GetStatus().has_had_leader) groups.insert(replica->group());
    }
  }
  return groups;
}

Status SimCluster::CheckFullyReplicated() const {
  for (const GroupId group : ListGroups()) {
    if (const Status status = CheckGroupFullyReplicated(group); !status.ok()) {
      return status.AddContext(fmt::format("group {:016x}", ToInteger(group)));
    }
  }
  return Status::Ok();
}

Status SimCluster::CheckGroupFullyReplicated(GroupId group) const {
  std::string problem = "no leader";
  for (const Node* running : ListRunningNodes()) {
    const Replica* replica = running->context().groups.FindReplica(group);
    if (replica == nullptr) continue;
    problem += fmt::format("; {} applied {}, verified {}, waits for '{}'",
                           running->context().membership.self().peer.address,
                           ToInteger(replica->GetStatus().applied.index),
                           replica->GetStatus().verified, replica->GetStatus().waiting_for);
    if (!replica->IsLeader()) continue;
    const BucketGroup* buckets = running->context().buckets.FindGroup(group);
    if (buckets != nullptr && buckets->NeedsConfirmation()) {
      return {StatusCode::kUnavailable, "the group has not confirmed its ownership"};
    }
    std::size_t healthy_count = 0;
    for (const MemberStatus& member : replica->GetStatus().members) {
      const std::optional<std::size_t> index = FindNodeIndex(member.peer.id);
      if (member.learner || !member.caught_up || !index || node(*index) == nullptr) continue;
      const Replica* member_replica = node(*index)->context().groups.FindReplica(group);
      if (member_replica != nullptr && member_replica->GetStatus().verified) ++healthy_count;
    }
    if (healthy_count >= kReplicaCount && !replica->GetStatus().changing_members)
      return Status::Ok();
    problem = fmt::format("{} verified voters are caught up; changing members: {}", healthy_count,
                          replica->GetStatus().changing_members);
  }
  return {StatusCode::kUnavailable, problem};
}

Status SimCluster::WaitUntilFullyReplicated(Duration timeout) {
  const TimePoint deadline = world_.Now() + timeout;
  while (!CheckFullyReplicated().ok() && world_.Now() < deadline) world_.RunFor(kPollPeriod);
  return CheckFullyReplicated();
}

Status SimCluster::CompareReplicaHashes(TimePoint deadline) {
  const std::uint64_t hash_id = world_.random()();
  for (const Node* running : ListRunningNodes()) {
    for (BucketGroup* group : running->context().buckets.groups()) {
      if (group->replica().IsLeader()) group->StartHash(hash_id, [](const Status&) {});
    }
  }
  world_.RunFor(kHashStartTimeout);
  const auto is_hashing = [hash_id](const Node* node) { return HasUnfinishedHash(*node, hash_id); };
  while (world_.Now() < deadline && std::ranges::any_of(ListRunningNodes(), is_hashing))
    world_.RunFor(kPollPeriod);
  for (const GroupId group : ListGroups()) {
    std::multiset<std::uint64_t> hashes;
    for (const Node* running : ListRunningNodes()) {
      const BucketGroup* replica = running->context().buckets.FindGroup(group);
      const auto hash = replica != nullptr ? replica->GetHash(hash_id) : std::nullopt;
      if (hash && *hash) hashes.insert(**hash);
    }
    if (!hashes.empty() && *hashes.begin() != *hashes.rbegin()) {
      return MakeStatus(StatusCode::kCorruption,
                        "the replicas of group {:016x} have different hashes", ToInteger(group));
    }
    if (hashes.size() < kReplicaCount) {
      return MakeStatus(StatusCode::kUnavailable,
                        "only {} replicas of group {:016x} computed a hash", hashes.size(),
                        ToInteger(group));
    }
  }
  return Status::Ok();
}

Status SimCluster::CheckReplicasAgree() {
  const TimePoint deadline = world_.Now() + kComparisonTimeout;
  Status status = CompareReplicaHashes(deadline);
  while (status.code() == StatusCode::kUnavailable && world_.Now() < deadline)
    status = CompareReplicaHashes(deadline);
  return status;
}

}  // namespace rpstore
