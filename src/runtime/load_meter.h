#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace rpstore {

// Smooths the measurements behind an event loop's LoadSignal.
class LoadMeter {
 public:
  static constexpr Duration kBusyTimeConstant = std::chrono::milliseconds(500);

  // Returns the busy fraction since its previous call, which was the given time ago.
  using BusySampler = absl::AnyInvocable<double(Duration)>;

  LoadMeter(TimePoint now, BusySampler sample_busy_fraction)
      : sample_busy_fraction_(std::move(sample_busy_fraction)), delay_time_(now), busy_time_(now) {}

  void RecordQueueDelay(TimePoint now, Duration delay);
  LoadSignal GetLoad(TimePoint now);
  Duration GetQueueDelay(TimePoint now);

 private:
  void UpdateQueueDelay(TimePoint now);

  BusySampler sample_busy_fraction_;
  LoadSignal load_;
  TimePoint delay_time_;  // Of the last update of `load_.queue_delay`, like `busy_time_`.
  TimePoint busy_time_;
  Duration delay_sum_{};
  std::int64_t delay_count_ = 0;
};

}  // namespace rpstore
