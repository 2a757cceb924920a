#include "server/admission/standing_delay.h"

#include <algorithm>
#include <utility>

namespace rpstore {

std::optional<StandingDelayMeter::Window> StandingDelayMeter::RecordLatency(
    TimePoint now, const WriteLatency& latency) {
  if (!window_start_) window_start_ = now;
  ++request_count_;
  const Duration commit_latency = latency.commit_latency.value_or(base_latency_);
  base_latency_ = std::min(base_latency_, commit_latency);
  if (const Duration commit_delay = commit_latency - base_latency_;
      latency.queue_delay + commit_delay < min_delay_) {
    min_delay_ = latency.queue_delay + commit_delay;
    commit_delay_ = commit_delay;
  }
  const Duration length = now - *window_start_;
  if (length < kWindow) return std::nullopt;
  window_start_ = now;
  return Window{length, std::exchange(min_delay_, Duration::max()), commit_delay_,
                std::exchange(request_count_, 0)};
}

}  // namespace rpstore
