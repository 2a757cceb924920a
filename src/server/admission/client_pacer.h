#pragma once

#include "server/admission/standing_delay.h"

namespace rpstore {

// Computes one group's `retry_after`. Refusing a small write costs almost as much as executing it,
// so a saturated leader instead moves its queue to the clients, where writes share requests.
class ClientPacer {
 public:
  static constexpr Duration kTargetDelay = std::chrono::milliseconds(20);
  static constexpr Duration kMaxRetryAfter = std::chrono::seconds(1);

  // `latency` runs from the kernel's receipt of a request to its reply.
  void RecordReply(TimePoint now, Duration latency);
  Duration retry_after() const { return retry_after_; }

 private:
  StandingDelayMeter delay_meter_;
  Duration retry_after_{};
  double saturated_rate_ = 0;  // Replies per second while a queue stood.
};

}  // namespace rpstore
