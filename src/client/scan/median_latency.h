#pragma once

#include <array>
#include <cstdint>

#include "runtime/runtime.h"

namespace rpstore::client {

// The median of the latest latencies of similar requests. Unlike a mean, it ignores the stalls that
// hedges should hide, and rises once most requests are slow.
class MedianLatency {
 public:
  void RecordLatency(Duration latency);
  // The lower one of an even count, or zero without a sample.
  Duration median() const { return median_; }
  std::uint64_t sample_count() const { return sample_count_; }

 private:
  std::array<Duration, 32> samples_{};
  Duration median_{};
  std::uint64_t sample_count_ = 0;
};

}  // namespace rpstore::client
