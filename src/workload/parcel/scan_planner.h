#pragma once

#include <limits>
#include <vector>

#include "workload/parcel/dataset.h"

namespace rpstore::workload {

inline constexpr std::uint64_t kMaxScanSize = 50'000;
inline constexpr DatasetTime kNoExpiry = std::numeric_limits<DatasetTime>::min();

struct ScanPlan {
  RouteInterval interval;
  // An expected value, since records are still arriving.
  std::uint64_t record_count = 0;
  bool ends_at_tail = false;
  bool is_on_busiest_route = false;
};

// Draws a size that is log-uniform from 1 to kMaxScanSize.
std::uint64_t DrawScanSize(RandomStream& random);

// Draws a scan of `size` records, given that the arrivals before `position` are stored. The route
// is drawn by popularity among those with enough records; if there is none, the scan is smaller.
// A scan ends at the live tail with probability `tail_share`. The records that were produced
// before `expiry_cutoff` do not count.
ScanPlan PlanScan(const Dataset& dataset, DatasetTime position, std::uint64_t size,
                  RandomStream& random, double tail_share = 0.5,
                  DatasetTime expiry_cutoff = kNoExpiry);

// Returns scans of about kMaxScanSize records that tile `route` up to `position`.
std::vector<ScanPlan> PlanRouteReadBack(const Dataset& dataset, std::uint32_t route,
                                        DatasetTime position);

}  // namespace rpstore::workload
