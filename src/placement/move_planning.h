#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <vector>

#include "placement/balance.h"
#include "placement/hot_spots.h"

// Which ranges a group moves or merges. `buckets` are always ascending buckets of one group.
namespace rpstore::placement {

// A range stays this long after a move, so that images and index pages catch up with it.
inline constexpr Duration kMoveHoldTime = std::chrono::seconds(10);
inline constexpr std::size_t kMaxMovesPerRound = 8;

// The bounds of `range` need not be bucket bounds.
struct RangeMove {
  KeyRange range;
  double load = 0;
  std::uint64_t size_bytes = 0;
};

using SizeEstimator = absl::FunctionRef<std::uint64_t(const KeyRange&)>;

// Returns disjoint ranges that carry about goal.load in as few bytes as possible. For kSpread, the
// range with the busiest hot spot stays.
std::vector<RangeMove> PlanLoadMoves(const std::vector<BucketStats>& buckets,
                                     const std::vector<HotSpot>& spots, const ShedGoal& goal,
                                     LoadSplit load_split, SizeEstimator estimate_bytes);

// Returns disjoint ranges of whole buckets that hold at most about goal.size_bytes. For kRebalance
// they take few writes.
std::vector<RangeMove> PlanDataMoves(const std::vector<BucketStats>& buckets, const ShedGoal& goal);

// Returns the keys at which underfull neighbors should merge. No result is near the capacity, so
// merges do not undo splits by size.
std::vector<std::string> PlanMerges(const std::vector<BucketStats>& buckets,
                                    std::uint64_t capacity_bytes);

// Returns the nearly empty buckets that take no writes and whose neighbors both belong to other
// groups. Each can merge only after a handoff to the owner of its upper neighbor.
std::vector<KeyRange> FindStrandedBuckets(const std::vector<BucketStats>& buckets,
                                          std::uint64_t capacity_bytes);

}  // namespace rpstore::placement
