#include "placement/balance.h"

#include <algorithm>
#include <array>

namespace rpstore::placement {
namespace {

// A multiple of the overload threshold.
constexpr double kUrgentOverloadFactor = 1.2;
// Parts of this fraction of the mean node load fit on most nodes.
constexpr double kPartLoadFraction = 0.1;
constexpr double kMaxPartsPerGoal = 24;
// Multiples of the mean data per node. Both allow kDataSlackBuckets more.
constexpr double kRotateThreshold = 1.08;
constexpr double kRebalanceThreshold = 1.15;
constexpr double kDataSlackBuckets = 3;
// A node with less data is never full. In a nearly empty cluster, any data is far above the mean.
constexpr double kNegligibleDataBuckets = 64;
constexpr double kMaxNegligibleDataBytes = 2 << 20;
// Multiples of the mean growth rate: rotation starts above the first, and aims for the second.
constexpr double kMaxGrowthOfFullNode = 0.9;
constexpr double kTargetGrowthOfFullNode = 0.7;
// A smaller overshoot does not justify more forwards and more groups per scan.
constexpr double kMinUrgentStayBytes = 1 << 20;
constexpr double kMinImmediateStayBytes = 32 << 20;
// While the cluster has reads, a round moves the larger of these, so that scans keep most of the
// disk. A node with over twice the mean has no such limit.
constexpr double kPacedRebalanceBytes = 32 << 20;
constexpr double kPacedRebalanceFraction = 1.0 / 256;
constexpr double kMinNodeReadsPerSecond = 0.1;
// A fraction of the mean data per node.
constexpr double kNegligibleGrowthFraction = 0.002;
// Old data stays in place if writes to other nodes will close the gap within this time.
constexpr double kCatchUpSeconds = 60;
// A node with fewer writes per second may have no tail that is worth a rotation. Unless it is
// falling back by itself, it gets the shorter allowance.
constexpr double kMinRotatableGrowth = 1.5 * kMembershipsPerNode * kMinPartLoad;
constexpr double kSteadyCatchUpSeconds = 15;
// A full node that rotation has not slowed down within this time gets no such allowance.
constexpr Duration kMaxRotationTime = std::chrono::seconds(15);
constexpr Duration kMaxToleratedDelay = std::chrono::minutes(5);

ShedGoal MakeLoadGoal(MoveReason reason, double load, const ClusterMeans& means) {
  return {
      .reason = reason,
      .load = load,
      .part_load = std::max({kPartLoadFraction * means.node_load, load / kMaxPartsPerGoal,
                             std::clamp(means.node_load / 4, 2 * kMinPartLoad, 8 * kMinPartLoad)})};
}

// The leader's whole excess may come from this group. A follower's own groups unload it five times
// as cheaply, so this group takes on only a proportional share.
void AddLoadTransferGoal(const LoadModel& model, const GroupLoad& group,
                         std::vector<ShedGoal>& goals) {
  const ClusterMeans& means = model.means();
  const double group_load = group.rates.GetLeaderLoad();
  double load = 0;
  for (const Peer& member : group.route.members) {
    if (!model.NeedsLoadTransfer(member.id)) continue;
    const double node_load = model.GetLoad(member.id);
    const double fraction = member.id == group.route.leader ? 1 : group_load / node_load;
    load = std::max(load, std::min(fraction * (node_load - means.node_load), group_load));
  }
  if (load < kMinPartLoad) return;
  goals.push_back(MakeLoadGoal(MoveReason::kLoadTransfer, load, means));
  goals.back().urgent =
      model.NeedsLoadTransfer(group.route.leader) &&
      model.GetLoad(group.route.leader) > kUrgentOverloadFactor * means.GetOverloadThreshold();
}

Duration ComputeToleratedDelay(const LoadModel& model, const GroupLoad& group,
                               double node_writes_per_second) {
  const std::chrono::duration<double> delay(kNegligibleGrowthFraction *
                                            model.means().node_data_bytes /
                                            (group.bytes_per_write * (node_writes_per_second + 1)));
  return std::chrono::duration_cast<Duration>(
      std::min<std::chrono::duration<double>>(delay, kMaxToleratedDelay));
}

// In a file that grows slowly, a rotation has not even been tried after kMaxRotationTime, and the
// excess needs hours to become harmful.
bool HasRotationFailed(const LoadModel& model, const GroupLoad& group) {
  return group.rotation_age >= kMaxRotationTime &&
         ComputeToleratedDelay(model, group, model.means().node_writes_per_second) <
             kMaxRotationTime;
}

// A full member should grow slower than the mean. Its other groups give writes away too, so each
// takes on only its share.
void AddRotationGoal(const LoadModel& model, const GroupLoad& group, double max_data_bytes,
                     std::vector<ShedGoal>& goals) {
  const double mean_growth = model.means().node_writes_per_second;
  double growth = 0;
  for (const Peer& member : group.route.members) {
    if (model.GetDataBytes(member.id) > max_data_bytes)
      growth = std::max(growth, model.GetGrowthRate(member.id));
  }
  if (growth <= kMaxGrowthOfFullNode * mean_growth) return;
  const double load =
      (1 - kTargetGrowthOfFullNode * mean_growth / growth) * group.rates.writes_per_second;
  if (load < kMinPartLoad) return;
  goals.push_back(MakeLoadGoal(MoveReason::kRotate, load, model.means()));
  goals.back().tolerated_delay = ComputeToleratedDelay(model, group, growth);
  // In a small file, one regular stay of a busy tail overshoots the threshold by more than its
  // margin. Rebalancing would then copy those records, at many times the cost of a rotation.
  const auto overshoots = [&](std::chrono::duration<double> stay, double min_bytes) {
    return group.bytes_per_write * group.rates.writes_per_second * stay.count() >
           std::max(max_data_bytes - model.means().node_data_bytes, min_bytes);
  };
  goals.back().urgent = overshoots(kMoveHoldTime, kMinUrgentStayBytes);
  goals.back().is_immediate = overshoots(kUrgentHoldTime, kMinImmediateStayBytes);
}

// Returns the most data above the mean that a member has, less what writes to others may even out.
double FindLastingExcessBytes(const LoadModel& model, const GroupLoad& group) {
  const double mean_growth = model.means().node_writes_per_second;
  double max_bytes = 0;
  for (const Peer& member : group.route.members) {
    const double growth = model.GetGrowthRate(member.id);
    const bool is_steady =
        growth > kMaxGrowthOfFullNode * mean_growth && growth < kMinRotatableGrowth;
    double seconds = is_steady ? kSteadyCatchUpSeconds : kCatchUpSeconds;
    if (HasRotationFailed(model, group)) seconds = 0;
    max_bytes = std::max(
        max_bytes, model.GetDataBytes(member.id) - seconds * kTypicalRecordBytes * mean_growth);
  }
  return max_bytes - model.means().node_data_bytes;
}

void AddRebalanceGoal(const LoadModel& model, const GroupLoad& group, double slack_bytes,
                      std::vector<ShedGoal>& goals) {
  const ClusterMeans& means = model.means();
  const std::vector<Peer>& members = group.route.members;
  const double disk_weight = model.FindMaximum(&LoadModel::GetDiskWeight, members);
  const double threshold = HasRotationFailed(model, group) ? kRotateThreshold : kRebalanceThreshold;
  const double excess_bytes = FindLastingExcessBytes(model, group);
  const double share_bytes = means.node_data_bytes / kMembershipsPerNode / disk_weight;
  if (excess_bytes <= (threshold - 1) * means.node_data_bytes + slack_bytes ||
      group.size_bytes <= share_bytes) {
    return;
  }
  const bool continuous = excess_bytes > means.node_data_bytes + slack_bytes;
  // Popularity changes, so bringing a node all the way to the mean would often be wasted.
  const double shed_bytes = excess_bytes - (threshold - 1) / 2 * means.node_data_bytes;
  double size_bytes = std::min(group.size_bytes - share_bytes, shed_bytes / 3 / disk_weight);
  const double paced_bytes =
      std::max(kPacedRebalanceBytes, kPacedRebalanceFraction * means.node_data_bytes);
  const bool urgent =
      size_bytes > paced_bytes && means.node_reads_per_second < kMinNodeReadsPerSecond;
  if (!continuous && !urgent) size_bytes = std::min(size_bytes, paced_bytes);
  goals.push_back({.reason = MoveReason::kRebalance,
                   .size_bytes = static_cast<std::uint64_t>(size_bytes),
                   .urgent = urgent,
                   .continuous = continuous});
}

}  // namespace

std::string_view GetMoveReasonName(MoveReason reason) {
  constexpr std::array<std::string_view, 10> kNames = {"relieve", "rotate", "rebalance", "evacuate",
                                                       "scatter", "divide", "spread",    "gather",
                                                       "merge",   "damage"};
  return kNames.at(ToInteger(reason));
}

double GetRotationThresholdBytes(const ClusterMeans& means, std::uint64_t bucket_capacity_bytes) {
  return kRotateThreshold * means.node_data_bytes + kDataSlackBuckets * bucket_capacity_bytes;
}

std::vector<ShedGoal> DecideShedGoals(const LoadModel& model, const GroupLoad& group,
                                      std::uint64_t bucket_capacity_bytes) {
  std::vector<ShedGoal> goals;
  if (model.means().group_count < 2) return goals;
  if (model.means().IsHot(group.rates) &&
      std::ranges::any_of(group.route.members,
                          [&model](const Peer& member) { return model.IsBusy(member.id); })) {
    goals.push_back({.reason = MoveReason::kSpread, .urgent = true});
  }
  AddLoadTransferGoal(model, group, goals);
  if (model.FindMaximum(&LoadModel::GetDataBytes, group.route.members) >
      std::min(kNegligibleDataBuckets * bucket_capacity_bytes, kMaxNegligibleDataBytes)) {
    AddRotationGoal(model, group, GetRotationThresholdBytes(model.means(), bucket_capacity_bytes),
                    goals);
    AddRebalanceGoal(model, group, kDataSlackBuckets * bucket_capacity_bytes, goals);
  }
  std::stable_partition(goals.begin(), goals.end(),
                        [](const ShedGoal& goal) { return goal.urgent || goal.continuous; });
  return goals;
}

}  // namespace rpstore::placement
