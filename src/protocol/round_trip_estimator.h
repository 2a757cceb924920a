#pragma once

#include <array>
#include <cstddef>

#include "runtime/runtime.h"

namespace rpstore {

// Estimates the round-trip time to most nodes, including their queues, as the median of the latest
// samples. It follows a slow cluster within three samples, but not one stall, which would delay the
// next failover. See journal/round-trip-timeouts.md.
class RoundTripEstimator {
 public:
  // Ignores a sample that arrives together with the previous one, as after a node's pause.
  void RecordSample(Duration round_trip, TimePoint now);
  // For a reply that may also have waited for other nodes. It can lower or prolong the estimate.
  void RecordUpperBound(Duration latency, TimePoint now);
  // Returns zero without a recent sample.
  Duration GetRoundTrip(TimePoint now) const { return now < expiry_time_ ? median_ : Duration{}; }
  bool has_sample() const { return sample_count_ > 0; }

 private:
  std::array<Duration, 5> samples_{};
  std::size_t sample_count_ = 0;
  Duration median_{};
  TimePoint next_sample_time_ = TimePoint::min();
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace rpstore
