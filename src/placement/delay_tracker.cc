#include "placement/delay_tracker.h"

#include <algorithm>
#include <cmath>

#include "placement/load_model.h"

namespace rpstore::placement {
namespace {

// Small, because a virtual machine queues most packets before the kernel's timestamp.
constexpr Duration kMinQueueDelay = std::chrono::milliseconds(2);
// A few closed-loop clients saturate a node without forming a long queue.
constexpr double kSaturatedBusyFraction = 0.95;
constexpr std::size_t kMinQueuedReplyBytes = 256 << 10;
constexpr double kSampleWeight = DelayTracker::kSamplePeriod / std::chrono::duration<double>(1);
// Congestion starts above the first fraction of the samples, and ends below the second.
constexpr double kStartFraction = 0.6;
constexpr double kEndFraction = 0.4;
// So many samples in a row start it at once, since a move is slow once its source is saturated.
constexpr int kStartSampleCount = 6;

bool HasQueue(const DelayTracker::Sample& sample) {
  const LoadSignal& load = sample.load;
  return (std::max(load.queue_delay, sample.timer_delay) >= kMinQueueDelay &&
          load.busy_fraction > kMaxUtilization) ||
         load.busy_fraction >= kSaturatedBusyFraction || sample.is_throttling_writes ||
         sample.unsent_bytes >= kMinQueuedReplyBytes;
}

std::int64_t GetWindowIndex(TimePoint time) {
  return time.time_since_epoch() / DelayTracker::kStallWindow;
}

}  // namespace

void DelayTracker::RecordSample(TimePoint now, const Sample& sample) {
  const bool has_queue = HasQueue(sample);
  consecutive_queued_count_ =
      has_queue ? std::min(consecutive_queued_count_ + 1, kStartSampleCount) : 0;
  queued_fraction_ = std::lerp(queued_fraction_, has_queue ? 1.0 : 0.0, kSampleWeight);
  if (consecutive_queued_count_ == kStartSampleCount) {
    queued_fraction_ = std::max(queued_fraction_, kStartFraction);
  }
  if (queued_fraction_ < kEndFraction) congestion_time_.reset();
  if (congestion_time_) {
    const bool is_above_mean =
        sample.load.busy_fraction > (1 + kOverloadMargin) * sample.mean_busy_fraction;
    // The queue delays the samples too. One late sample alone is a stall.
    const Duration elapsed = kSamplePeriod + std::min(sample.timer_delay, previous_timer_delay_);
    congestion_time_ =
        std::max(*congestion_time_ + (is_above_mean ? elapsed : -elapsed), Duration::zero());
  } else if (queued_fraction_ >= kStartFraction) {
    congestion_time_ = Duration::zero();
  }
  previous_timer_delay_ = sample.timer_delay;

  const std::int64_t index = GetWindowIndex(now);
  StallWindow& window = stall_windows_[index & 1];
  if (window.index != index) window = {index};
  window.longest_stall = std::max(window.longest_stall, sample.timer_delay);
}

void DelayTracker::ResetCongestion() {
  queued_fraction_ = 0;
  consecutive_queued_count_ = 0;
  congestion_time_.reset();
}

Duration DelayTracker::GetLongestStall(TimePoint now) const {
  Duration longest{};
  for (const StallWindow& window : stall_windows_) {
    if (window.index + 1 >= GetWindowIndex(now)) longest = std::max(longest, window.longest_stall);
  }
  return longest;
}

}  // namespace rpstore::placement
