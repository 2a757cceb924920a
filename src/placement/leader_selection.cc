#include "placement/leader_selection.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace rpstore::placement {
namespace {

// A load is above a limit if it exceeds a multiple of the mean by some standard deviations.
struct LoadLimit {
  double mean_factor;
  double deviation_count;
};

// A node sheds leaderships above the first limit, and is given none above the second. The gaps
// between the two, and between the following fractions, keep a leadership from moving back.
constexpr LoadLimit kSheddingLimit{1.25, 3};
constexpr LoadLimit kAcceptanceLimit{1.15, 1.5};
// The highest resulting load of a target, as a fraction of the leader's current load.
constexpr double kMaxSheddingTargetFraction = 0.85;
constexpr double kMaxBalancingTargetFraction = 1.05;
// A transfer that changes a node's load by a smaller fraction is not worth an election.
constexpr double kMinShedFraction = 0.05;

// Requests are taken for a Poisson process, whose smoothed rate has a variance of half its mean.
double ComputeLoadLimit(const LoadModel& model, NodeId node, double load, LoadLimit limit) {
  const double read_load = kLoadPerRead * model.nodes().at(node).load.reads_per_second;
  const double variance = (load + (kLoadPerRead - 1) * read_load) / 2;
  return limit.mean_factor * model.means().node_load + limit.deviation_count * std::sqrt(variance);
}

double ComputeTransferredLoad(double group_load) {
  return (1 - kLoadPerFollowerWrite) * group_load;
}

bool WouldOverloadFollower(const LoadModel& model, NodeId leader, NodeId follower,
                           double group_load) {
  const double added_load = ComputeTransferredLoad(group_load);
  const double load = model.GetLoad(follower) + added_load;
  return added_load > kMinShedFraction / 2 * load &&
         load > kMaxBalancingTargetFraction * model.GetLoad(leader) &&
         load > ComputeLoadLimit(model, follower, load, kAcceptanceLimit);
}

}  // namespace

NodeId SelectNewLeader(const LoadModel& model, const Topology& topology, NodeId leader,
                       const std::vector<NodeId>& followers, double group_load) {
  const NodeMap& nodes = model.nodes();
  const bool may_stay = IsEligible(nodes, leader) && !HasDiskPressure(nodes.at(leader));
  // A hot group makes any leader hot, and a transfer stalls its many clients.
  if (may_stay && kLoadPerRelayedWrite * group_load > model.means().GetHotThreshold())
    return NodeId{};
  // Only a follower can be replaced, so a node with disk pressure should not lead.
  const auto get_rank = [&](NodeId node, std::size_t added_count) {
    return std::pair(HasDiskPressure(nodes.at(node)), topology.GetLeaderCount(node) + added_count);
  };
  NodeId best{};
  for (const NodeId follower : followers) {
    if (!IsEligible(nodes, follower) ||
        (may_stay && WouldOverloadFollower(model, leader, follower, group_load))) {
      continue;
    }
    if (best == NodeId{} || get_rank(follower, 0) < get_rank(best, 0)) best = follower;
  }
  if (best == NodeId{}) return best;
  const bool should_transfer =
      !IsEligible(nodes, leader) || get_rank(leader, 0) >= get_rank(best, 2);
  return should_transfer ? best : NodeId{};
}

bool HasExcessLoad(const LoadModel& model, NodeId node) {
  const double load = model.GetLoad(node);
  return load > ComputeLoadLimit(model, node, load, kSheddingLimit);
}

std::optional<LeaderTransfer> SelectLeadershipToShed(const LoadModel& model,
                                                     const Topology& topology, NodeId leader,
                                                     const std::vector<LedGroup>& groups,
                                                     bool may_unbalance_counts) {
  const auto may_lead = [&](NodeId node) {
    return IsEligible(model.nodes(), node) && !HasDiskPressure(model.nodes().at(node)) &&
           (may_unbalance_counts ||
            topology.GetLeaderCount(node) < topology.GetLeaderCount(leader));
  };
  const double leader_load = model.GetLoad(leader);
  double best_load = (1 - kMinShedFraction) * leader_load;
  std::optional<LeaderTransfer> best;
  for (const LedGroup& group : groups) {
    if (kLoadPerRelayedWrite * group.load > model.means().GetHotThreshold()) continue;
    const double moved_load = ComputeTransferredLoad(group.load);
    for (const NodeId follower : group.followers) {
      const double target_load = model.GetLoad(follower) + moved_load;
      if (!may_lead(follower) || target_load > kMaxSheddingTargetFraction * leader_load) continue;
      const double load = std::max(leader_load - moved_load, target_load);
      const bool has_less_loaded_target = best && best->group == group.group &&
                                          model.GetLoad(follower) < model.GetLoad(best->target);
      if (load >= best_load && !has_less_loaded_target) continue;
      best_load = load;
      best = {group.group, follower};
    }
  }
  return best;
}

}  // namespace rpstore::placement
