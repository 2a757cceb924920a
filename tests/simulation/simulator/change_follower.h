#pragma once

#include <deque>
#include <vector>

#include "simulation/harness/change_mirror.h"
#include "simulation/harness/sim_cluster.h"
#include "simulation/simulator/expiry_tracker.h"
#include "simulation/simulator/key_generator.h"
#include "simulation/simulator/random_source.h"

namespace rpstore {

// Follows a random range with change windows, in one or several shards, and stops or crashes in the
// middle of some. After each round of windows, the mirrors must be a possible result of a scan that
// took as long as the round, which the history checker decides.
class ChangeFollower {
 public:
  ChangeFollower(SimCluster& cluster, KeyGenerator& keys, std::uint64_t seed);

  // Follows from a random time until `duration` has passed.
  void Start(Duration duration);
  // One for each round.
  const std::vector<history::Operation>& scans() const { return scans_; }
  // Requires that all writes have ended. Applies further windows, and compares the mirrors with the
  // store. Expiry is no change, so they may keep expired records.
  Status CheckFinalState(const ExpiryTracker& expiry);

 private:
  void CreateMirrors();
  void StartRound();
  void ContinueRound(std::size_t mirror_index);
  void RecordRound();
  ChangeMirror::Reaction DrawReaction();

  SimCluster& cluster_;
  KeyGenerator& keys_;
  RandomSource random_;
  SimClient& client_;
  const Duration max_pause_;
  const double interruption_probability_;
  ScanOptions range_;
  std::deque<ChangeMirror> mirrors_;  // One for each shard.
  TimePoint end_time_;
  TimePoint round_start_time_;
  bool is_window_pending_ = false;
  std::vector<history::Operation> scans_;
};

}  // namespace rpstore
