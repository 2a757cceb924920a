#pragma once

#include "workload/bench/options.h"
#include "workload/run_clock.h"

namespace rpstore::workload {

// The constants of one run. An open-loop run replays the arrivals of the dataset from
// `start_position` on, at the speed that gives the requested insert rate.
struct RunContext {
  const BenchOptions& options;
  const Dataset& dataset;
  RunClock clock;
  DatasetTime start_position = 0;  // Every earlier arrival is already stored.

  std::int64_t GetCooldownStartNs() const { return (options.warmup + options.duration).count(); }
  std::int64_t GetEndNs() const { return GetCooldownStartNs() + options.cooldown.count(); }
  bool IsMeasured(std::int64_t time_ns) const {
    return time_ns >= options.warmup.count() && time_ns < GetCooldownStartNs();
  }
  // Returns dataset microseconds per nanosecond, outside the ramp-up and the surge.
  double GetSpeed() const { return options.insert_rate / dataset.options().live_rate / 1e3; }
  double GetSurgeFactor() const {
    return options.surge_duration.count() > 0 ? options.surge_rate / options.insert_rate : 1;
  }
  // These two are inverse to each other until the end of the run.
  DatasetTime GetScheduledPosition(std::int64_t time_ns) const;
  std::int64_t GetScheduledTimeNs(DatasetTime position) const;
  // Returns the key time below which records may have expired by `time_ns`, or kNoExpiry.
  DatasetTime GetExpiryCutoff(std::int64_t time_ns) const;
};

}  // namespace rpstore::workload
