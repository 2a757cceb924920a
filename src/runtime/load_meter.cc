#include "runtime/load_meter.h"

#include <algorithm>
#include <cmath>

namespace rpstore {
namespace {

constexpr Duration kSamplePeriod = std::chrono::milliseconds(100);

}  // namespace

void LoadMeter::RecordQueueDelay(TimePoint now, Duration delay) {
  UpdateQueueDelay(now);
  delay_sum_ += delay;
  ++delay_count_;
}

LoadSignal LoadMeter::GetLoad(TimePoint now) {
  UpdateQueueDelay(now);
  if (const Duration elapsed = now - busy_time_; elapsed >= kSamplePeriod) {
    busy_time_ = now;
    load_.busy_fraction =
        std::lerp(std::clamp(sample_busy_fraction_(elapsed), 0.0, 1.0), load_.busy_fraction,
                  std::exp(-1.0 * elapsed / kBusyTimeConstant));
  }
  return load_;
}

Duration LoadMeter::GetQueueDelay(TimePoint now) {
  UpdateQueueDelay(now);
  return load_.queue_delay;
}

void LoadMeter::UpdateQueueDelay(TimePoint now) {
  const Duration elapsed = now - delay_time_;
  if (elapsed < kSamplePeriod) return;
  const bool was_idle = delay_count_ == 0 || elapsed >= 2 * kSamplePeriod;
  load_.queue_delay = was_idle ? Duration{} : delay_sum_ / delay_count_;
  delay_time_ = now;
  delay_sum_ = {};
  delay_count_ = 0;
}

}  // namespace rpstore
