#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "simulation/simulator/profile.h"

namespace rpstore {

struct SeedResult {
  // Empty if every check passed.
  std::string failure;
  // Equal in two runs of one seed, unless some code is not deterministic.
  std::uint64_t fingerprint = 0;
  // The hits of each probe, and totals whose names start with "total.".
  std::map<std::string, std::uint64_t> counts;
};

// Draws a cluster, a workload and faults from `seed`, runs them, ends the faults, and checks that
// the cluster recovers, that its replicas agree and that the clients' history is valid.
SeedResult RunSeed(std::uint64_t seed, SimulatorProfile profile);

}  // namespace rpstore
