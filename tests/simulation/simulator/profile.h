#pragma once

#include <cstdint>

namespace rpstore {

// The distribution from which a seed draws its faults and its workload. See
// docs/internals/testing.md.
enum class SimulatorProfile : std::uint8_t {
  kMixed,
  kDataLoss,    // Mostly lost disks, lost quorums and changes of members.
  kQuorumLoss,  // Every seed loses a quorum, with few other faults.
  kHotGroup,    // Adds enough writers to one route for its group to use relays.
  kOneFailure,  // One node of a healthy cluster fails once, and no request may fail.
  kUpgrade,  // Like kMixed, but the cluster starts unfinalized and is finalized during the faults.
  // Either a SiteOutage, or faults that lose no data with `node confirm-disks` among them.
  kSitePowerLoss,
  kAged,  // ClusterAging instead of faults.
};

}  // namespace rpstore
