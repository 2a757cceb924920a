#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <vector>

#include "simulation/harness/sim_cluster.h"
#include "simulation/simulator/key_generator.h"
#include "simulation/simulator/profile.h"

namespace rpstore {

// Open-loop clients that issue every kind of operation, in a mix drawn from the seed.
class RandomWorkload {
 public:
  RandomWorkload(SimCluster& cluster, std::uint64_t seed, std::optional<Timestamp> retention_cutoff,
                 SimulatorProfile profile);

  // Issues about `operation_count` operations over the next `duration`.
  void Start(Duration duration, std::size_t operation_count);
  // Issues over a hundred writes and reads within a millisecond.
  void IssueOverload();
  // Adds clients that append to one route for `duration`, on disks slow enough for writes to queue.
  void StartHotRoute(Duration duration);
  KeyGenerator& keys() { return keys_; }

 private:
  using Issuer = void (RandomWorkload::*)(SimClient&);

  void ScheduleNextBurst();
  void ScheduleHotWrite(SimClient& client, TimePoint end_time);
  SimClient& DrawClient();
  Mutation DrawMutation();
  ScanOptions DrawScanOptions();
  std::string MakeValue(std::size_t size_bytes);
  history::ValueClass DrawValueClass();
  void StartWrite(SimClient& client, std::size_t mutation_count);
  void StartMutations(SimClient& client, std::vector<Mutation> candidates);

  void IssueWrite(SimClient& client);
  void IssueBatch(SimClient& client);
  // Issues a sorted batch that is large enough to be sent as blocks.
  void IssueBlockLoad(SimClient& client);
  void IssueEraseRange(SimClient& client);
  void IssueGet(SimClient& client);
  void IssueScan(SimClient& client);
  void IssueScanStream(SimClient& client);
  void RestartClient(SimClient& client);

  SimCluster& cluster_;
  RandomSource random_;
  RandomSource query_random_;  // For the classes of values and scans.
  KeyGenerator keys_;
  std::vector<SimClient*> clients_;
  std::vector<Issuer> issuers_;
  std::discrete_distribution<std::size_t> issuer_distribution_;
  std::size_t max_value_bytes_;
  double overwrite_probability_;
  std::uint64_t value_count_ = 0;
  // Writes that are pending or ended with an unknown outcome.
  std::map<std::string, int> unresolved_write_counts_;
  int unresolved_erase_range_count_ = 0;
  Duration mean_gap_{};
  TimePoint end_time_;
};

}  // namespace rpstore
