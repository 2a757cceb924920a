#include "server/admission/standing_delay.h"

#include <algorithm>
#include <utility>

namespace rpstore {

std::optional<StandingDelayMeter::Window> StandingDelayMeter::RecordLatency(TimePoint now,
                                                                            Duration latency) {
  if (!window_start_) window_start_ = now;
  ++request_count_;
  min_latency_ = std::min(min_latency_, latency);
  const Duration length = now - *window_start_;
  if (length < kWindow) return std::nullopt;
  window_start_ = now;
  const Duration min_latency = std::exchange(min_latency_, Duration::max());
  base_latency_ = std::min(base_latency_, min_latency);
  return Window{length, min_latency - base_latency_, std::exchange(request_count_, 0)};
}

}  // namespace rpstore
