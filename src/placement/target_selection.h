#pragma once

#include <deque>
#include <random>
#include <vector>

#include "placement/balance.h"

// Which groups take the ranges that another gives away. The source selects targets by its samples,
// and states in each offer what it assumed. The target's leader checks that against its current
// figures, so a stale sample causes a refused offer, but no useless move.
namespace rpstore::placement {

struct RangeOffer {
  MoveReason reason = MoveReason::kLoadTransfer;
  GroupId target{};
  GroupRoute source;
  RequestRates rates;
  std::uint64_t size_bytes = 0;
  // No node may rise above this load.
  double max_node_load = 0;
  // The size of the source group, times the highest disk weight of its members.
  double source_size_bytes = 0;
  // The maxima over the source's members that are not members of the target.
  double source_node_growth_rate = 0;
  double source_node_data_bytes = 0;
  double source_node_utilization = 0;
  // For kDivide: the groups among which the target divides the range further.
  std::vector<GroupId> subtree;
};

struct PlannedMove {
  RangeMove move;
  std::deque<RangeOffer> offers;  // Best first.
};

// Returns up to `count` random groups, other than `source`, that can take a range for `reason`. A
// group with one member down takes only load, and only from a group that also has one down, so no
// move lowers the number of a range's running replicas. The pointers are into `groups`.
std::vector<const GroupRoute*> SampleTargets(const NodeMap& nodes, const GroupMap& groups,
                                             const Topology& topology, const GroupRoute& source,
                                             MoveReason reason, std::size_t count,
                                             std::mt19937_64& random);

// Returns a score for a move to `target` that causes `changes`. Lower is better.
double ScoreTarget(const LoadModel& model, const GroupRoute& target, MoveReason reason,
                   const LoadChanges& changes = {});

// Takes `candidates` in order until the goal's load is reached, and skips those that none of
// `targets` should accept. Each choice allows for the previous ones.
std::vector<PlannedMove> AssignTargets(LoadModel model, GroupLoad source, const ShedGoal& goal,
                                       const std::vector<RangeMove>& candidates,
                                       const std::vector<const GroupRoute*>& targets,
                                       std::uint64_t bucket_capacity_bytes);

bool ShouldAcceptOffer(const LoadModel& model, const RangeOffer& offer, const GroupLoad& target);

}  // namespace rpstore::placement
