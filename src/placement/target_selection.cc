#include "placement/target_selection.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <utility>

namespace rpstore::placement {
namespace {

constexpr std::size_t kMaxMovesPerRound = 8;
constexpr std::size_t kMaxUrgentMovesPerRound = 24;
constexpr std::size_t kMaxCandidatesPerRound = 48;
constexpr std::size_t kOffersPerMove = 3;
// A target must stay below these fractions of the source, so that noise cannot move a range back.
constexpr double kMaxTargetLoadFraction = 0.93;
constexpr double kMaxTargetDataFraction = 0.9;
// A move must remove this fraction of some node's load above the mean. Otherwise the node of an
// indivisible hot tail would give away everything else for no noticeable gain.
constexpr double kMinRemovedExcessFraction = 0.02;
// A target may turn out this much busier than the source assumed.
constexpr double kSampleErrorFactor = 1.1;
constexpr double kSecondaryScoreWeight = 0.1;
// The worst member dominates a score, and the others order the groups that share that member.
constexpr double kScoreExponent = 8;

bool IsForLoad(MoveReason reason) {
  return reason == MoveReason::kLoadTransfer || reason == MoveReason::kSpread;
}

bool IsDown(const NodeMap& nodes, NodeId node) {
  const auto found = nodes.find(node);
  return found != nodes.end() && !found->second.up;
}

bool CanTakeRange(const NodeMap& nodes, const GroupRoute& group, bool allows_down_member) {
  std::size_t down_count = 0;
  for (const Peer& member : group.members) {
    const auto node = nodes.find(member.id);
    if (node == nodes.end() || node->second.mode != NodeMode::kActive ||
        HasDiskPressure(node->second)) {
      return false;
    }
    if (!node->second.up) ++down_count;
  }
  return down_count == 0 ||
         (allows_down_member && down_count == 1 && group.members.size() >= kReplicasPerGroup &&
          IsEligible(nodes, group.leader));
}

// Returns the highest current load of the nodes whose load `changes` lower noticeably, or 0.
double FindSourceLoad(const LoadModel& model, const LoadChanges& changes) {
  double maximum = 0;
  for (const LoadChange& change : changes) {
    if (change.load >= 0) continue;
    const double load = model.GetLoad(change.node);
    const double excess = load - model.means().node_load;
    if (excess > 0 && -change.load >= kMinRemovedExcessFraction * excess)
      maximum = std::max(maximum, load);
  }
  return maximum;
}

// Returns the highest resulting load of the nodes to which `changes` add load, or 0.
double FindResultingLoad(const LoadModel& model, const LoadChanges& changes) {
  double maximum = 0;
  for (const LoadChange& change : changes) {
    if (change.load > 0) maximum = std::max(maximum, model.GetLoad(change.node) + change.load);
  }
  return maximum;
}

// Returns RangeOffer::max_node_load, which is 0 for a move by load that unloads no node.
double ComputeLoadLimit(const LoadModel& model, MoveReason reason, double moved_load,
                        const LoadChanges& changes) {
  const double threshold = model.means().GetOverloadThreshold();
  const double source_load = FindSourceLoad(model, changes);
  if (!IsForLoad(reason)) return std::max(threshold, source_load + kNegligibleNodeLoad);
  if (reason == MoveReason::kSpread) {
    return std::min(kMaxTargetLoadFraction * source_load,
                    FindResultingLoad(model, changes) + moved_load / 2);
  }
  // A large part also causes load that is not attributed to it, such as the reads of its recent
  // history. Without an allowance for that, every node would look better than its current one.
  const double unattributed_load =
      moved_load > model.means().node_load ? moved_load / 2 : moved_load / 4;
  return std::min({kMaxTargetLoadFraction * source_load,
                   std::max(0.0, source_load - unattributed_load),
                   std::max(threshold, kSampleErrorFactor * FindResultingLoad(model, changes))});
}

// Returns nullopt if `model` says that the move should not happen.
std::optional<RangeOffer> MakeOffer(const LoadModel& model, const GroupLoad& source,
                                    const ShedGoal& goal, const RangeMove& move,
                                    const GroupRoute& target, std::uint64_t bucket_capacity_bytes) {
  const std::vector<Peer>& members = source.route.members;
  // Rotation would take the writes from a full target again.
  if (goal.reason == MoveReason::kLoadTransfer && !goal.urgent &&
      model.FindMaximum(&LoadModel::GetDataBytes, target.members, members) >
          GetRotationThresholdBytes(model.means(), bucket_capacity_bytes)) {
    return std::nullopt;
  }
  const LoadChanges changes = ComputeLoadChanges(source.route, target, move.rates);
  const double max_node_load =
      ComputeLoadLimit(model, goal.reason, move.rates.GetLeaderLoad(), changes);
  if (max_node_load == 0) return std::nullopt;
  RangeOffer offer{goal.reason, target.group,    source.route,
                   move.rates,  move.size_bytes, max_node_load};
  offer.source_size_bytes =
      source.size_bytes * model.FindMaximum(&LoadModel::GetDiskWeight, members);
  offer.source_node_growth_rate =
      model.FindMaximum(&LoadModel::GetGrowthRate, members, target.members);
  offer.source_node_data_bytes =
      model.FindMaximum(&LoadModel::GetDataBytes, members, target.members);
  offer.source_node_utilization =
      model.FindMaximum(&LoadModel::GetUtilization, members, target.members);
  // A bulk load saturates any node that it reaches, and the alternative is to copy its data later.
  if (goal.reason == MoveReason::kRotate && goal.urgent && move.has_sweep) {
    offer.max_node_load += move.rates.GetLeaderLoad() / 2;
    offer.source_node_utilization = std::numeric_limits<double>::infinity();
  }
  if (!ShouldAcceptOffer(model, offer, {target})) return std::nullopt;
  return offer;
}

// Each group of a node may accept a round of such moves before the node's next load sample. Zero
// headroom without pressure means that the disk has not been measured.
bool HasRoomForRange(const NodeMap& nodes, const RangeOffer& offer, const GroupRoute& target) {
  return std::ranges::all_of(target.members, [&](const Peer& member) {
    const auto node = nodes.find(member.id);
    if (node == nodes.end()) return true;
    const NodeLoad& load = node->second.load;
    return !HasDiskPressure(node->second) &&
           (load.disk_headroom_bytes == 0 ||
            load.disk_headroom_bytes >= load.group_count * kMaxMovesPerRound * offer.size_bytes);
  });
}

}  // namespace

std::vector<const GroupRoute*> SampleTargets(const NodeMap& nodes, const GroupMap& groups,
                                             const Topology& topology, const GroupRoute& source,
                                             MoveReason reason, std::size_t count,
                                             std::mt19937_64& random) {
  const bool allows_down_member =
      (IsForLoad(reason) || reason == MoveReason::kDivide) &&
      std::ranges::any_of(source.members, [&](const Peer& peer) { return IsDown(nodes, peer.id); });
  std::vector<GroupId> remaining = topology.retained_groups;
  std::vector<const GroupRoute*> targets;
  while (!remaining.empty() && targets.size() < count) {
    std::swap(remaining[random() % remaining.size()], remaining.back());
    const auto group = groups.find(remaining.back());
    remaining.pop_back();
    if (group == groups.end() || group->first == source.group) continue;
    if (CanTakeRange(nodes, group->second, allows_down_member)) targets.push_back(&group->second);
  }
  return targets;
}

double ScoreTarget(const LoadModel& model, const GroupRoute& target, MoveReason reason,
                   const LoadChanges& changes) {
  const ClusterMeans& means = model.means();
  const bool by_load = IsForLoad(reason);
  const double load_weight = (by_load ? 1 : kSecondaryScoreWeight) / (means.node_load + 1);
  const double data_weight = (by_load ? kSecondaryScoreWeight : 1) / (means.node_data_bytes + 1);
  double score = 0;
  for (const Peer& member : target.members) {
    double load = model.GetLoad(member.id);
    for (const LoadChange& change : changes) load += change.node == member.id ? change.load : 0;
    // Otherwise a group would be preferred for having a member down.
    if (IsDown(model.nodes(), member.id)) load += means.node_load;
    score +=
        std::pow(load_weight * load + data_weight * model.GetDataBytes(member.id), kScoreExponent);
  }
  return score;
}

std::vector<PlannedMove> AssignTargets(LoadModel model, GroupLoad source, const ShedGoal& goal,
                                       const std::vector<RangeMove>& candidates,
                                       const std::vector<const GroupRoute*>& targets,
                                       std::uint64_t bucket_capacity_bytes) {
  const std::size_t max_move_count = goal.urgent ? kMaxUrgentMovesPerRound : kMaxMovesPerRound;
  const std::size_t candidate_count = std::min(candidates.size(), kMaxCandidatesPerRound);
  std::vector<PlannedMove> plan;
  // The model does not follow data, so moves that balance it take the targets in turn.
  std::map<GroupId, std::size_t> use_counts;
  double remaining_load = goal.load;
  for (std::size_t index = 0; index < candidate_count && plan.size() < max_move_count; ++index) {
    const RangeMove& move = candidates[index];
    const double load = move.rates.GetLeaderLoad();
    // A rotation may overshoot, or the busiest tail would never move.
    if (goal.load > 0 &&
        remaining_load <= (goal.reason == MoveReason::kLoadTransfer ? load / 4 : 0))
      continue;
    std::multimap<std::pair<std::size_t, double>, const GroupRoute*> ranking;
    for (const GroupRoute* target : targets) {
      const LoadChanges changes = ComputeLoadChanges(source.route, *target, move.rates);
      ranking.insert(
          {{use_counts[target->group], ScoreTarget(model, *target, goal.reason, changes)}, target});
    }
    PlannedMove planned{move};
    const GroupRoute* best = nullptr;
    for (const auto& [rank, target] : ranking) {
      std::optional<RangeOffer> offer =
          MakeOffer(model, source, goal, move, *target, bucket_capacity_bytes);
      if (!offer) continue;
      if (best == nullptr) best = target;
      planned.offers.push_back(std::move(*offer));
      if (planned.offers.size() == kOffersPerMove) break;
    }
    if (best == nullptr) continue;
    model.AddLoad(ComputeLoadChanges(source.route, *best, move.rates));
    if (!IsForLoad(goal.reason)) ++use_counts[best->group];
    remaining_load -= load;
    source.size_bytes -= std::min(source.size_bytes, move.size_bytes);
    plan.push_back(std::move(planned));
  }
  return plan;
}

bool ShouldAcceptOffer(const LoadModel& model, const RangeOffer& offer, const GroupLoad& target) {
  const auto find_maximum = [&](auto getter) {
    return model.FindMaximum(getter, target.route.members, offer.source.members);
  };
  const LoadChanges changes = ComputeLoadChanges(offer.source, target.route, offer.rates);
  const bool has_spare_load = FindResultingLoad(model, changes) < offer.max_node_load;
  const bool is_less_busy = std::ranges::none_of(changes, [&](const LoadChange& change) {
    return change.load > 0 && model.IsBusy(change.node) &&
           model.GetUtilization(change.node) >
               kMaxTargetUtilizationFraction * offer.source_node_utilization;
  });
  const bool has_less_data = find_maximum(&LoadModel::GetDataBytes) + offer.size_bytes <
                             kMaxTargetDataFraction * offer.source_node_data_bytes;
  switch (offer.reason) {
    case MoveReason::kLoadTransfer:
      return has_spare_load && is_less_busy;
    case MoveReason::kSpread:
      return has_spare_load;
    case MoveReason::kRotate:
      return has_spare_load && is_less_busy && has_less_data &&
             find_maximum(&LoadModel::GetGrowthRate) < offer.source_node_growth_rate;
    case MoveReason::kRebalance:
      return has_less_data && target.size_bytes + offer.size_bytes < offer.source_size_bytes &&
             HasRoomForRange(model.nodes(), offer, target.route);
    case MoveReason::kDivide:
      return target.rates.writes_per_second < offer.rates.writes_per_second;
    case MoveReason::kEvacuate:
    case MoveReason::kScatter:
    case MoveReason::kSlotMerge:
    case MoveReason::kBucketMerge:
    case MoveReason::kDamage:
      return true;
  }
  return false;
}

}  // namespace rpstore::placement
