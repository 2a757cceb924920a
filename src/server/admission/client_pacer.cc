#include "server/admission/client_pacer.h"

#include <algorithm>
#include <numeric>

namespace rpstore {
namespace {

using Seconds = std::chrono::duration<double>;

// The minimum share of small writes. Fewer requests per second cannot be the cause of a queue.
constexpr double kMinPacedRate = 1000;
// Without a queue, the request rate rises at least this far above the saturated rate.
constexpr double kProbeFraction = 0.05;
// Relays and handoffs raise the capacity, so its estimate grows by this much per second without a
// queue.
constexpr double kCapacityGrowthRate = 0.25;

}  // namespace

void ClientPacer::RecordReply(TimePoint now, Duration latency) {
  const auto window = delay_meter_.RecordLatency(now, latency);
  if (!window) return;
  const double rate = static_cast<double>(window->request_count) / Seconds(window->length).count();
  if (rate <= kMinPacedRate || retry_after_ == kMaxRetryAfter)
    delay_meter_.RaiseBaseLatency(*window);
  double slope = 0;
  if (window->standing_delay > kTargetDelay && rate > kMinPacedRate) {
    saturated_rate_ = retry_after_ == Duration{} ? rate : std::midpoint(saturated_rate_, rate);
    // Takes up the excess within one cycle of a client. A faster rise would outrun its own effect.
    slope =
        Seconds(window->standing_delay - kTargetDelay) / (retry_after_ + window->standing_delay);
  } else if (retry_after_ > Duration{}) {
    saturated_rate_ *= 1 + kCapacityGrowthRate * Seconds(window->length).count();
    // The queue at the clients drains as a real one would.
    slope = -std::max(kProbeFraction, 1 - rate / saturated_rate_);
  }
  retry_after_ = std::clamp(retry_after_ + std::chrono::round<Duration>(slope * window->length),
                            Duration{}, kMaxRetryAfter);
}

}  // namespace rpstore
