#pragma once

#include <functional>

#include "runtime/runtime.h"

namespace rpstore {

// Aborts the process if a minute of CPU time advances the simulated time by less than a second,
// as in a livelock. It schedules no event, so it changes no run. One may exist at a time. After its
// destruction, the process has one more minute to exit or to create another.
class ProgressWatchdog {
 public:
  // A signal handler calls `get_simulated_time`, so it may only read memory.
  explicit ProgressWatchdog(std::function<TimePoint()> get_simulated_time);
  ProgressWatchdog(const ProgressWatchdog&) = delete;
  ProgressWatchdog& operator=(const ProgressWatchdog&) = delete;
  ~ProgressWatchdog();

 private:
  static void CheckProgress(int signal_number);

  const std::function<TimePoint()> get_simulated_time_;
  TimePoint previous_time_;
};

}  // namespace rpstore
