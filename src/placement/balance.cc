#include "placement/balance.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rpstore::placement {
namespace {

// A smaller load is not worth a handoff.
constexpr double kMinPartLoad = 20;
// Multiples of the mean group load.
constexpr double kSpreadThreshold = 1.3;
constexpr double kUrgentSpreadThreshold = 2;
// Multiples of the mean data per node. Both allow kDataSlackBuckets more.
constexpr double kRotateThreshold = 1.1;
constexpr double kRebalanceThreshold = 1.15;
constexpr double kDataSlackBuckets = 4;
// Moved per round, unless a node has over twice the mean, so that scans keep most of the disk.
constexpr double kPacedRebalanceBytes = 32 << 20;
// Old data stays in place if writes to other nodes will close the gap within this time.
constexpr double kCatchUpSeconds = 60;
// A target must stay below this fraction of the source, so that noise cannot move a range back.
constexpr double kRequiredImprovement = 0.9;
constexpr double kSecondaryScoreWeight = 0.1;
// The worst member dominates a score, and the others order the groups that share that member.
constexpr double kScoreExponent = 8;

double GetNodeLoad(const NodeLoad& load) {
  return load.writes_per_second + kWritesPerRead * load.reads_per_second;
}

struct NodeMaxima {
  std::size_t node_count = 0;
  double load = 0;
  std::uint64_t data_bytes = 0;
};

NodeMaxima ComputeNodeMaxima(const NodeMap& nodes, const std::vector<Peer>& members,
                             const std::vector<Peer>& excluded) {
  NodeMaxima maxima;
  for (const Peer& member : members) {
    const auto node = nodes.find(member.id);
    if (node == nodes.end() || FindMember(excluded, member.id) != nullptr) continue;
    ++maxima.node_count;
    maxima.load = std::max(maxima.load, GetNodeLoad(node->second.load));
    maxima.data_bytes = std::max(maxima.data_bytes, node->second.load.data_bytes);
  }
  return maxima;
}

// Returns the load that `group` should give away so that its full members grow slower than the
// mean. Their other groups give load away too, so each takes on only its share.
double ComputeRotationLoad(const NodeMap& nodes, const ClusterMeans& means, const GroupLoad& group,
                           double max_data_bytes) {
  double fraction = 0;
  for (const Peer& member : group.members) {
    const NodeMaxima node = ComputeNodeMaxima(nodes, {member}, {});
    if (node.data_bytes > max_data_bytes && node.load > kRequiredImprovement * means.node_load) {
      fraction = std::max(fraction, 1 - 0.7 * means.node_load / node.load);
    }
  }
  return fraction * group.load;
}

}  // namespace

ClusterMeans ComputeClusterMeans(const NodeMap& nodes, const Topology& topology) {
  ClusterMeans means{.group_count = topology.retained_groups.size()};
  std::size_t sample_count = 0;
  for (const auto& [id, node] : nodes) {
    if (!IsEligible(node) || node.load == NodeLoad{}) continue;
    ++sample_count;
    means.node_load += GetNodeLoad(node.load);
    means.node_data_bytes += node.load.data_bytes;
  }
  if (sample_count == 0 || means.group_count == 0) return {};
  means.node_load /= sample_count;
  means.node_data_bytes /= sample_count;
  means.group_load =
      means.node_load * topology.eligible_node_count / (kReplicasPerGroup * means.group_count);
  return means;
}

std::vector<ShedGoal> DecideShedGoals(const NodeMap& nodes, const ClusterMeans& means,
                                      const GroupLoad& group, std::uint64_t bucket_capacity_bytes) {
  std::vector<ShedGoal> goals;
  if (means.group_count < 2) return goals;
  const double share = std::max({means.group_load, group.load / means.group_count, kMinPartLoad});
  if (group.load > kSpreadThreshold * share + kMinPartLoad) {
    const bool urgent = group.load > kUrgentSpreadThreshold * share + kMinPartLoad;
    goals.push_back({.reason = MoveReason::kSpread,
                     .load = group.load - share,
                     .part_load = urgent ? share : std::max(share / 4, kMinPartLoad),
                     .urgent = urgent});
  }
  const double slack_bytes = kDataSlackBuckets * bucket_capacity_bytes;
  const double rotation_load = ComputeRotationLoad(
      nodes, means, group, kRotateThreshold * means.node_data_bytes + slack_bytes);
  if (rotation_load >= kMinPartLoad) {
    goals.push_back({.reason = MoveReason::kRotate,
                     .load = rotation_load,
                     .part_load = std::min(rotation_load, share)});
  }
  const double excess_bytes = ComputeNodeMaxima(nodes, group.members, {}).data_bytes -
                              means.node_data_bytes -
                              kCatchUpSeconds * kTypicalRecordBytes * means.node_load;
  const double share_bytes = means.node_data_bytes / kMembershipsPerNode;
  if (excess_bytes > (kRebalanceThreshold - 1) * means.node_data_bytes + slack_bytes &&
      group.size_bytes > share_bytes) {
    const bool continuous = excess_bytes > means.node_data_bytes + slack_bytes;
    double size_bytes = std::min(group.size_bytes - share_bytes, excess_bytes / 3);
    if (!continuous) size_bytes = std::min(size_bytes, kPacedRebalanceBytes);
    goals.push_back({.reason = MoveReason::kRebalance,
                     .size_bytes = static_cast<std::uint64_t>(size_bytes),
                     .continuous = continuous});
  }
  std::stable_partition(goals.begin(), goals.end(),
                        [](const ShedGoal& goal) { return goal.urgent || goal.continuous; });
  return goals;
}

void SetSourceNodeFigures(const NodeMap& nodes, const std::vector<Peer>& target_members,
                          RangeOffer& offer) {
  const NodeMaxima maxima = ComputeNodeMaxima(nodes, offer.source.members, target_members);
  offer.source_node_load = maxima.load;
  offer.source_node_data_bytes = maxima.data_bytes;
}

bool ShouldAcceptOffer(const NodeMap& nodes, const RangeOffer& offer, const GroupLoad& target) {
  const NodeMaxima maxima = ComputeNodeMaxima(nodes, target.members, offer.source.members);
  const bool has_less_data =
      maxima.data_bytes + offer.size_bytes < kRequiredImprovement * offer.source_node_data_bytes;
  switch (offer.reason) {
    case MoveReason::kSpread:
      // Rotation would take the load from a fuller target again, so the gain must be large.
      if (maxima.data_bytes > kRotateThreshold * offer.source_node_data_bytes &&
          kUrgentSpreadThreshold * (target.load + offer.load) > offer.source.load) {
        return false;
      }
      return target.load + offer.load < kRequiredImprovement * offer.source.load &&
             maxima.load <= kSpreadThreshold * std::max(offer.source_node_load, offer.source.load);
    case MoveReason::kRotate:
      return has_less_data && maxima.load < offer.source_node_load;
    case MoveReason::kRebalance:
      return has_less_data && target.size_bytes + offer.size_bytes < offer.source.size_bytes;
    case MoveReason::kEvacuate:
    case MoveReason::kScatter:
      return true;
  }
  return false;
}

std::vector<GroupId> RankTargets(const NodeMap& nodes, const GroupMap& groups,
                                 const Topology& topology, const ClusterMeans& means,
                                 const GroupRoute& source, MoveReason reason,
                                 std::size_t sample_count, std::mt19937_64& random) {
  const bool by_load = reason == MoveReason::kSpread;
  const double load_weight = (by_load ? 1 : kSecondaryScoreWeight) / (means.node_load + 1);
  const double data_weight = (by_load ? kSecondaryScoreWeight : 1) / (means.node_data_bytes + 1);
  const auto is_eligible = [&nodes](const Peer& member) { return IsEligible(nodes, member.id); };

  std::vector<GroupId> remaining = topology.retained_groups;
  std::multimap<double, GroupId> by_score;
  while (!remaining.empty() && by_score.size() < sample_count) {
    std::swap(remaining[random() % remaining.size()], remaining.back());
    const auto group = groups.find(remaining.back());
    remaining.pop_back();
    if (group == groups.end() || group->first == source.group) continue;
    const std::vector<Peer>& members = group->second.members;
    if (!std::all_of(members.begin(), members.end(), is_eligible)) continue;
    double score = 0;
    for (const Peer& member : members) {
      const NodeLoad& load = nodes.at(member.id).load;
      score +=
          std::pow(load_weight * GetNodeLoad(load) + data_weight * load.data_bytes, kScoreExponent);
    }
    by_score.emplace(score, group->first);
  }
  std::vector<GroupId> ranked;
  for (const auto& [score, group] : by_score) ranked.push_back(group);
  return ranked;
}

}  // namespace rpstore::placement
