#pragma once

#include <cstdint>
#include <set>

#include "simulation/harness/sim_cluster.h"
#include "simulation/simulator/random_source.h"

namespace rpstore {

// Runs `upgrade finalize` repeatedly during the faults, and checks its result.
class UpgradeOperator {
 public:
  UpgradeOperator(SimCluster& cluster, std::uint64_t seed) : cluster_(cluster), random_(seed) {}

  // Runs the command on random nodes, at random times within `duration`.
  void ScheduleCommands(Duration duration);
  // Declares `lost_nodes` dead and repeats the command on the healed cluster. Returns ok if every
  // node and group then has the version.
  Status FinishUpgrade(const std::set<NodeId>& lost_nodes);

 private:
  SimCluster& cluster_;
  RandomSource random_;
};

}  // namespace rpstore
