#include "server/admission/client_pacer.h"

#include <algorithm>

namespace rpstore {
namespace {

using Seconds = std::chrono::duration<double>;

// The minimum share of small writes, in requests per second.
constexpr double kMinPacedRate = 250;
// Their share against the busy fraction, which includes other programs and steal time.
constexpr double kMinBusyPacedRate = 1000;
// Pacing starts only at this many queued requests. Fewer wait for a stall, which it cannot shorten.
constexpr double kMinQueuedRequests = 64;
// After this long without a queue, `retry_after` falls as fast as time passes.
constexpr Seconds kDrainRampTime{1.5};
// The relative change of `retry_after` per second and unit of excess busy fraction.
constexpr double kBusyGain = 2;

}  // namespace

void ClientPacer::RecordReply(TimePoint now, const WriteLatency& latency, bool is_relayed) {
  // A prompt refusal says nothing about a queue at a follower or on a link.
  if (!latency.commit_latency && latency.queue_delay < kTargetDelay) return;
  if (!is_relayed) ++direct_request_count_;
  const auto window = delay_meter_.RecordLatency(now, latency);
  if (!window) return;
  const double rate = static_cast<double>(window->request_count) / Seconds(window->length).count();
  const double direct_rate =
      std::exchange(direct_request_count_, 0) / Seconds(window->length).count();
  if (rate <= kMinPacedRate || retry_after_ > kMaxRetryAfter / 2)
    delay_meter_.RaiseBaseLatency(*window);
  // A busy node without a standing queue sustains its load, so the busy fraction never starts
  // pacing.
  const bool is_overloaded = window->standing_delay > kTargetDelay &&
                             rate * Seconds(window->standing_delay).count() >= kMinQueuedRequests;
  if (retry_after_ == Duration{} && !is_overloaded) return;
  // Relayed requests already share their packets, so pacing them would free no CPU time.
  const double slope = ComputeSlope(
      *window, rate, direct_rate > kMinBusyPacedRate ? get_contended_busy_fraction_() : 0);
  retry_after_ = std::clamp(retry_after_ + std::chrono::round<Duration>(slope * window->length),
                            Duration{}, kMaxRetryAfter);
}

double ClientPacer::ComputeSlope(const StandingDelayMeter::Window& window, double rate,
                                 double busy_fraction) {
  const Seconds delay = window.standing_delay;
  const double busy_slope = kBusyGain * (busy_fraction - kTargetBusyFraction) *
                            Seconds(retry_after_ + kTargetDelay).count();
  // Near its target the busy fraction reacts too slowly for a drain that accelerates.
  if (delay < kTargetDelay && busy_fraction < kTargetBusyFraction * 3 / 4) {
    drain_slope_ =
        std::min(1.0, drain_slope_ + (1 - delay / kTargetDelay) * (window.length / kDrainRampTime));
    return -drain_slope_;
  }
  drain_slope_ = 0;
  if (delay < kTargetDelay) return busy_slope;
  if (rate <= kMinPacedRate) return 0;
  // Takes up the excess delay within one cycle of a client. A faster rise would overshoot.
  return std::max((delay - kTargetDelay) / (retry_after_ + delay), busy_slope);
}

}  // namespace rpstore
