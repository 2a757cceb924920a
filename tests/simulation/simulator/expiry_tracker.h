#pragma once

#include <map>
#include <optional>
#include <vector>

#include "rpstore/key_codec.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {

inline constexpr std::chrono::seconds kSimulatedRetention{100};

// Determines from the nodes' clocks when retention may first delete a key: once two of them have
// shown a time more than kSimulatedRetention after the key's, and so has a clock of twice the
// speed.
class ExpiryTracker {
 public:
  explicit ExpiryTracker(SimCluster& cluster) : cluster_(cluster) {}

  // Samples the clocks from now on.
  void Start();
  bool MayHaveExpired(std::string_view key) const;
  // Returns, for each written key that may have expired, an erasure with an unknown outcome that
  // starts at the earliest such time, and another for each later write of it. The checker then
  // rejects an earlier loss and a reappearance.
  std::vector<history::Operation> ListPermittedErasures() const;

 private:
  SimCluster& cluster_;
  std::vector<WallTime> highest_readings_;  // By node index.
  std::vector<TimePoint> monotonic_readings_;
  std::optional<WallTime> rate_limit_;  // The reading of that fast clock.
  std::map<WallTime, TimePoint> start_times_by_cutoff_;
};

}  // namespace rpstore
