#include "recovery/plan/disk_confirmation_plan.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "cluster_report/recovery_node.h"
#include "raft/quorum.h"

namespace rpstore {
namespace {

// A later value counts wherever an earlier one does.
enum class Eligibility : std::uint8_t {
  kSilent,
  kNoReplica,
  kMayHaveLostEntries,
  kDamaged,
  kUnchecked,
  kEligible,
  kVerified,
};

Eligibility AssessVoter(const ClusterReport& cluster, const GroupReport& group, NodeId voter) {
  const auto report = cluster.reports.find(voter);
  if (report == cluster.reports.end()) return Eligibility::kSilent;
  const wire::ReplicaReport* replica = FindAnyReplica(group, voter);
  if (replica == nullptr) return Eligibility::kNoReplica;
  if (replica->verified()) return Eligibility::kVerified;
  if (replica->may_have_lost_entries()) return Eligibility::kMayHaveLostEntries;
  if (replica->damaged()) return Eligibility::kDamaged;
  // No absent node is needed, so a silent observer's evidence is not awaited.
  const bool is_unchecked = absl::c_any_of(
      report->second.unchecked_observers(),
      [&](std::uint64_t observer) { return cluster.reports.contains(NodeId{observer}); });
  return is_unchecked ? Eligibility::kUnchecked : Eligibility::kEligible;
}

// Returns an empty string for a voter that counts.
std::string_view DescribeObstacle(Eligibility eligibility) {
  switch (eligibility) {
    case Eligibility::kSilent:
      return "does not answer";
    case Eligibility::kNoReplica:
      return "has no replica";
    case Eligibility::kMayHaveLostEntries:
      return "may have lost writes (an old disk, a damaged log or a recreated replica)";
    case Eligibility::kDamaged:
      return "has damaged files and awaits a repair";
    case Eligibility::kUnchecked:
      return "has not compared its log with the position that other nodes have saved";
    case Eligibility::kEligible:
    case Eligibility::kVerified:
      break;
  }
  return "";
}

// The replica with the newest log is the one that the others elect, by its own configuration. One
// that may have lost entries is elected only by all voters.
raft::Configuration FindElectingConfiguration(const GroupReport& group) {
  const std::vector<const wire::ReplicaReport*> replicas = ListAllReplicas(group);
  if (replicas.empty()) return {.voters = group.route.members};
  const wire::ReplicaReport& newest = *std::ranges::max(replicas, {}, [](const auto* replica) {
    return std::tuple(!replica->may_have_lost_entries(), replica->last_term(),
                      replica->last_index());
  });
  raft::Configuration configuration;
  for (const Peer& voter : ListLatestVoters(newest)) {
    const std::uint64_t id = ToInteger(voter.id);
    if (newest.outgoing_voters().empty() || absl::c_linear_search(newest.incoming_voters(), id)) {
      configuration.voters.push_back(voter);
    }
    if (absl::c_linear_search(newest.outgoing_voters(), id)) {
      configuration.outgoing_voters.push_back(voter);
    }
  }
  return configuration;
}

class GroupAssessment {
 public:
  GroupAssessment(const ClusterReport& cluster, const GroupReport& group)
      : cluster_(cluster), group_(group), configuration_(FindElectingConfiguration(group)) {
    for (const Peer& voter : configuration_.GetMembers()) {
      eligibilities_[voter.id] = AssessVoter(cluster, group, voter.id);
    }
  }

  bool HasMajority(Eligibility min_eligibility) const {
    return raft::IsQuorum(configuration_, {}, [&](NodeId voter) {
      return eligibilities_.at(voter) >= min_eligibility ? raft::Support::kVerified
                                                         : raft::Support::kNone;
    });
  }

  // All voters are a quorum even if unverified, unless they await a restart confirmation.
  bool CanElectUnaided() const {
    bool can_campaign = false;
    const bool has_quorum = raft::IsQuorum(configuration_, {}, [&](NodeId voter) {
      const wire::ReplicaReport* replica = FindAnyReplica(group_, voter);
      if (replica == nullptr) return raft::Support::kNone;
      can_campaign |= !replica->is_campaign_suspended();
      return raft::ToSupport(replica->verified());
    });
    return has_quorum && can_campaign;
  }

  raft::Authorization BuildAuthorization() const {
    raft::Authorization authorization{FindHighestTerm(group_)};
    for (const auto& [voter, eligibility] : eligibilities_) {
      if (eligibility < Eligibility::kEligible) continue;
      authorization.voters.push_back(
          {voter, Incarnation{FindAnyReplica(group_, voter)->incarnation()}});
    }
    return authorization;
  }

  // Returns `fallback` if every voter counts.
  std::string DescribeObstacles(std::string_view fallback) const {
    std::vector<std::string> obstacles;
    for (const Peer& voter : configuration_.GetMembers()) {
      const std::string_view obstacle = DescribeObstacle(eligibilities_.at(voter.id));
      if (obstacle.empty()) continue;
      const auto node = cluster_.nodes.find(voter.id);
      obstacles.push_back(fmt::format(
          "{} {}", DescribeNode(node == cluster_.nodes.end() ? voter : node->second.peer),
          obstacle));
    }
    return obstacles.empty() ? std::string(fallback)
                             : fmt::format("{}", fmt::join(obstacles, "; "));
  }

 private:
  const ClusterReport& cluster_;
  const GroupReport& group_;
  const raft::Configuration configuration_;
  std::map<NodeId, Eligibility> eligibilities_;
};

}  // namespace

std::string_view GetDiskVerdictName(DiskVerdict verdict) {
  switch (verdict) {
    case DiskVerdict::kNeedsAuthorization:
      return "needs_authorization";
    case DiskVerdict::kAwaitsRollbackCheck:
      return "awaits_rollback_check";
    case DiskVerdict::kElecting:
      return "electing";
    case DiskVerdict::kAwaitsForcedRecovery:
      return "awaits_forced_recovery";
    case DiskVerdict::kAwaitsVoters:
      break;
  }
  return "awaits_voters";
}

DiskDecision DecideDiskConfirmation(const ClusterReport& cluster, const GroupReport& group) {
  if (absl::c_any_of(ListAllReplicas(group), std::mem_fn(&wire::ReplicaReport::starts_recovery))) {
    return {DiskVerdict::kAwaitsForcedRecovery, {}, "a forced recovery is in progress"};
  }
  const GroupAssessment assessment(cluster, group);
  const std::string reason = assessment.DescribeObstacles("it has not elected a leader");
  if (assessment.CanElectUnaided()) return {DiskVerdict::kElecting, {}, reason};
  if (assessment.HasMajority(Eligibility::kEligible)) {
    return {DiskVerdict::kNeedsAuthorization, assessment.BuildAuthorization(), reason};
  }
  if (assessment.HasMajority(Eligibility::kUnchecked)) {
    return {DiskVerdict::kAwaitsRollbackCheck, {}, reason};
  }
  return {group.state == QuorumState::kAwaitsForcedRecovery ? DiskVerdict::kAwaitsForcedRecovery
                                                            : DiskVerdict::kAwaitsVoters,
          {},
          reason};
}

bool NeedsDiskConfirmation(const ClusterReport& cluster, const GroupReport& group) {
  return !group.IsAvailable() &&
         DecideDiskConfirmation(cluster, group).verdict == DiskVerdict::kNeedsAuthorization;
}

std::map<GroupId, DiskDecision> PlanDiskConfirmation(const ClusterReport& cluster) {
  std::map<GroupId, DiskDecision> decisions;
  for (const auto& [id, group] : cluster.groups) {
    if (!group.IsAvailable()) decisions[id] = DecideDiskConfirmation(cluster, group);
  }
  return decisions;
}

std::string DescribeServingObstacle(const ClusterReport& cluster, const GroupReport& group) {
  if (!GroupAssessment(cluster, group).HasMajority(Eligibility::kVerified)) {
    return "it has a leader, but another replica is catching up or does not answer";
  }
  const NodeId leader{group.GetBestReplica().node()};
  if (cluster.reports.at(leader).lease_state() != wire::NodeReport::LEASE_EXPIRED) return "";
  return fmt::format("its leader, {}, reaches too few hosts for a membership lease",
                     DescribeNode(cluster.nodes.at(leader).peer));
}

}  // namespace rpstore
