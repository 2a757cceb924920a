#pragma once

#include <cstdint>
#include <limits>

#include <absl/container/btree_map.h>

namespace rpstore::workload {

// Bucket `i` counts the latencies up to 1.02^i microseconds. A failed request counts as infinitely
// slow in the quantiles.
struct LatencyHistogram {
  absl::btree_map<std::uint32_t, std::uint64_t> buckets;
  std::uint64_t count = 0;  // Of successful requests.
  std::uint64_t errors = 0;
  double max_ms = 0;  // Includes the time that failed requests took.

  void AddSample(std::int64_t latency_ns, bool succeeded = true);
  void Merge(const LatencyHistogram& other);
  // Rounds up, by at most 2%. Returns zero if there are no samples.
  double GetQuantileMs(double quantile) const;
};

}  // namespace rpstore::workload
