#pragma once

#include "simulation/harness/sim_cluster.h"
#include "simulation/simulator/random_source.h"

namespace rpstore {

// Splits, merges and hands off random buckets far more often than a placement policy would, and
// without its holding times, so that a range often returns before its old copy is cleaned up.
class BucketShuffler {
 public:
  // With `spread_probability`, a handoff moves only some slots. Gathers follow by chance.
  BucketShuffler(SimCluster& cluster, std::uint64_t seed, double spread_probability)
      : cluster_(cluster), random_(seed), spread_probability_(spread_probability) {}

  // Takes a step about every `mean_gap` for the next `duration`.
  void Start(Duration duration, Duration mean_gap);

 private:
  void ShuffleOneBucket(const NodeContext& node);
  SlotMask DrawSlots(SlotMask owned_slots);

  SimCluster& cluster_;
  RandomSource random_;
  const double spread_probability_;
};

}  // namespace rpstore
