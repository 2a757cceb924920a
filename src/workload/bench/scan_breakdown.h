#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <string>
#include <vector>

#include "rpstore/types.h"

namespace rpstore::workload {

// Sums over a set of scans: their count ("scans"), "latency_us", each phase of ScanPhases with the
// suffix "_us", "requests", "retries", "hedges", "refused_hedges", "forwards", "wire_bytes" and
// "groups".
using ScanTotals = std::map<std::string, std::uint64_t>;

// Returns two lines with the means of `totals`, which has at least one scan.
std::string FormatScanMeans(ScanTotals totals);

struct SlowScan {
  std::int64_t scheduled_ms = 0;
  std::uint64_t latency_us = 0;
  std::uint32_t route = 0;  // The number in the route's name.
  std::string longest_phase;
  std::string slowest_node;
};

// Where the time of successful scans went, by their latency. Its size is bounded, and merging loses
// no precision.
struct ScanBreakdown {
  // Band `i` sums the scans whose latency rounds up to 1.1^i microseconds.
  absl::btree_map<std::uint32_t, ScanTotals> bands;
  std::vector<SlowScan> slowest;  // At most 100, the slowest first.

  void AddScan(std::int64_t scheduled_ns, std::int64_t latency_ns, std::uint32_t route,
               const ScanStats& stats);
  void Merge(const ScanBreakdown& other);
  // Sums the fewest bands that contain the slowest `fraction` of the scans.
  ScanTotals SumSlowest(double fraction) const;
};

}  // namespace rpstore::workload
