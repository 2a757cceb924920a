#pragma once

#include <vector>

#include "simulation/simulator/expiry_tracker.h"

namespace rpstore {

// Checks the clients' history. Earlier writes may be lost at each of `quorum_loss_times`, so each
// period between two of them is checked separately, with the keys of its generation.
// HeldWriteChecker checks which writes were lost.
history::CheckReport CheckSeedHistory(const SimCluster& cluster, const ExpiryTracker& expiry,
                                      const std::vector<TimePoint>& quorum_loss_times,
                                      const std::vector<history::Operation>& further_scans);

}  // namespace rpstore
