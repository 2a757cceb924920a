#pragma once

#include <chrono>

#include "base/metrics.h"

namespace rpstore {

// The metrics of the alert RpstoreCorruption. All instances for one `registry` share them.
class CorruptionMetrics {
 public:
  explicit CorruptionMetrics(Metrics& registry)
      : counter_(registry.GetCounter("replica_corruptions_total",
                                     "Times that a replica or a state file was found damaged.")),
        last_time_(
            registry.GetGauge("last_corruption_timestamp_seconds",
                              "When a replica or a state file was last found damaged, or 0.")) {}

  void CountCorruption(std::chrono::system_clock::time_point time) const {
    counter_.Increment();
    last_time_.Set(std::chrono::duration<double>(time.time_since_epoch()).count());
  }

 private:
  prometheus::Counter& counter_;
  prometheus::Gauge& last_time_;
};

}  // namespace rpstore
