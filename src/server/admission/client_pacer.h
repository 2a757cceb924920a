#pragma once

#include "server/admission/standing_delay.h"

namespace rpstore {

// Computes one node's `retry_after`. Refusing a small write costs almost as much as executing it,
// so a saturated node instead moves its queue to the clients, where writes share requests.
class ClientPacer {
 public:
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(20);
  static constexpr Duration kMaxRetryAfter = std::chrono::seconds(2);
  // Above this, a virtual machine queues packets where no delay that it measures includes them.
  static constexpr double kTargetBusyFraction = 0.75;

  // The function returns the node's busy fraction, or 0 if its reads are not delayed.
  explicit ClientPacer(absl::AnyInvocable<double()> get_contended_busy_fraction)
      : get_contended_busy_fraction_(std::move(get_contended_busy_fraction)) {}

  void RecordReply(TimePoint now, const WriteLatency& latency, bool is_relayed);
  Duration retry_after() const { return retry_after_; }

 private:
  // Returns the change of `retry_after_` per unit of time.
  double ComputeSlope(const StandingDelayMeter::Window& window, double rate, double busy_fraction);

  absl::AnyInvocable<double()> get_contended_busy_fraction_;
  StandingDelayMeter delay_meter_;
  Duration retry_after_{};
  int direct_request_count_ = 0;  // In the current window.
  double drain_slope_ = 0;
};

}  // namespace rpstore
