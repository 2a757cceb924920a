#pragma once

#include <cstdint>
#include <optional>

#include "runtime/runtime.h"

namespace rpstore {

struct WriteLatency {
  Duration queue_delay{};                  // From the kernel's receipt until admission.
  std::optional<Duration> commit_latency;  // From then until the reply. Absent for a refusal.
};

// Separates a standing queue from a burst and from a slow disk or link. As in CoDel, the lowest
// latency of a window shows a queue that never drained. As in TCP Vegas, the lowest commit latency
// is the cost of the path itself.
class StandingDelayMeter {
 public:
  static constexpr Duration kWindow = std::chrono::milliseconds(50);

  struct Window {
    Duration length{};  // At least kWindow.
    Duration standing_delay{};
    Duration commit_delay{};  // The part that arose after admission.
    std::int64_t request_count = 0;
  };

  // Returns the window that this request completes, if any.
  std::optional<Window> RecordLatency(TimePoint now, const WriteLatency& latency);
  // Call if the load of `window` cannot be reduced further, so that the path itself has become
  // slower. A base that simply rose with time would come to include a lasting queue.
  void RaiseBaseLatency(const Window& window) { base_latency_ += window.commit_delay / 8; }

 private:
  std::optional<TimePoint> window_start_;
  std::int64_t request_count_ = 0;
  Duration min_delay_ = Duration::max();
  Duration commit_delay_{};  // Of the request with `min_delay_`.
  // A leader that is elected under overload never sees an idle path.
  Duration base_latency_ = kWindow;
};

}  // namespace rpstore
