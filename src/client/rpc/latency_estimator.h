#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace rpstore::client {

// Estimates from the latencies of similar requests how long one may take before it counts as slow.
// The threshold is TCP's retransmission timeout (RFC 6298) with half the margin, about the 95th
// percentile.
class LatencyEstimator {
 public:
  // `initial_threshold` applies until the second sample, since the first includes connecting.
  LatencyEstimator(Duration initial_threshold, Duration min_threshold)
      : initial_threshold_(initial_threshold),
        min_threshold_(min_threshold),
        mean_(min_threshold / 2),
        deviation_(min_threshold / 4) {}

  // A sample counts as at most twice the threshold, so the late replies of one paused node hardly
  // raise it, while uniformly slow replies raise it exponentially.
  void RecordLatency(Duration latency);
  Duration GetThreshold() const;

 private:
  Duration initial_threshold_;
  Duration min_threshold_;
  Duration mean_;
  Duration deviation_;
  std::uint64_t sample_count_ = 0;
};

}  // namespace rpstore::client
