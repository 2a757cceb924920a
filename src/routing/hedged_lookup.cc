#include "routing/hedged_lookup.h"

#include <utility>

#include "base/error.h"

namespace rpstore {

Duration HedgedLookup::GetFirstHedgeDelay(const Transport& transport, Duration min_hedge_delay) {
  // With new connections, a node that must ask another answers after four round trips.
  constexpr int kRoundTripsPerDelay = 6;
  constexpr Duration kMaxDelay = std::chrono::seconds(4);
  return std::min(transport.ScaleDelay(min_hedge_delay, kRoundTripsPerDelay), kMaxDelay);
}

void HedgedLookup::Start(Runtime& runtime, const Transport& transport, Duration min_hedge_delay,
                         Sender send) {
  RP_CHECK(!is_pending());
  runtime_ = &runtime;
  transport_ = &transport;
  min_hedge_delay_ = min_hedge_delay;
  send_ = std::move(send);
  attempt_count_ = failure_count_ = 0;
  SendAttempt();
}

void HedgedLookup::SendAttempt() {
  if (attempt_count_ == kMaxAttempts) return Finish();
  const int index = attempt_count_++;
  AwaitAttempt(Duration{});
  send_(index, guard_.Wrap([this, index](bool has_succeeded) {
    if (has_succeeded || ++failure_count_ == kMaxAttempts) return Finish();
    if (index + 1 == attempt_count_ && attempt_count_ < kMaxAttempts) SendAttempt();
  }));
}

// The delay is computed anew when it ends, since the round trips may have become longer.
void HedgedLookup::AwaitAttempt(Duration waited_time) {
  const Duration delay =
      GetFirstHedgeDelay(*transport_, min_hedge_delay_) * (1 << (attempt_count_ - 1));
  if (waited_time > Duration{} && delay <= waited_time) return SendAttempt();
  timer_ = runtime_->Schedule(delay - waited_time, [this, delay] { AwaitAttempt(delay); });
}

void HedgedLookup::Finish() {
  guard_.CancelAll();
  timer_ = nullptr;
  send_ = nullptr;
  end_time_ = runtime_->Now();
  for (Task& waiter : std::exchange(waiters_, {})) waiter();
}

}  // namespace rpstore
