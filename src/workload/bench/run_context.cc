#include "workload/bench/run_context.h"

#include <algorithm>
#include <cmath>

#include "workload/parcel/scan_planner.h"

namespace rpstore::workload {

DatasetTime RunContext::GetScheduledPosition(std::int64_t time_ns) const {
  const auto ramp_ns = static_cast<double>(options.ramp_up.count());
  const auto elapsed_ns = static_cast<double>(std::min(time_ns, GetEndNs()));
  const double full_rate_ns = elapsed_ns >= 0 && elapsed_ns < ramp_ns
                                  ? elapsed_ns * elapsed_ns / (2 * ramp_ns)
                                  : elapsed_ns - ramp_ns / 2;
  const double surge_ns = std::clamp(elapsed_ns - static_cast<double>(GetCooldownStartNs()), 0.0,
                                     static_cast<double>(options.surge_duration.count()));
  return start_position +
         std::llround((full_rate_ns + surge_ns * (GetSurgeFactor() - 1)) * GetSpeed());
}

std::int64_t RunContext::GetScheduledTimeNs(DatasetTime position) const {
  const auto ramp_ns = static_cast<double>(options.ramp_up.count());
  const double full_rate_ns = static_cast<double>(position - start_position) / GetSpeed();
  const double past_cooldown_start_ns =
      full_rate_ns + ramp_ns / 2 - static_cast<double>(GetCooldownStartNs());
  const double surge_ns = std::clamp(past_cooldown_start_ns / GetSurgeFactor(), 0.0,
                                     static_cast<double>(options.surge_duration.count()));
  return std::llround(full_rate_ns >= 0 && full_rate_ns < ramp_ns / 2
                          ? std::sqrt(2 * ramp_ns * full_rate_ns)
                          : full_rate_ns + ramp_ns / 2 - surge_ns * (GetSurgeFactor() - 1));
}

DatasetTime RunContext::GetExpiryCutoff(std::int64_t time_ns) const {
  if (options.retention.count() == 0) return kNoExpiry;
  const std::int64_t unix_ns =
      clock.ToUnixNs(time_ns) + (options.clock_error - options.retention).count();
  return unix_ns / 1000 - dataset.options().origin_unix_us;
}

}  // namespace rpstore::workload
