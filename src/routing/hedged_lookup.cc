#include "routing/hedged_lookup.h"

#include <utility>

#include "base/error.h"

namespace rpstore {

void HedgedLookup::Start(Runtime& runtime, Duration first_hedge_delay, Sender send) {
  RP_CHECK(!is_pending());
  runtime_ = &runtime;
  first_hedge_delay_ = first_hedge_delay;
  send_ = std::move(send);
  attempt_count_ = failure_count_ = 0;
  SendAttempt();
}

void HedgedLookup::SendAttempt() {
  if (attempt_count_ == kMaxAttempts) return Finish();
  const int index = attempt_count_++;
  timer_ = runtime_->Schedule(first_hedge_delay_ * (1 << index), [this] { SendAttempt(); });
  send_(index, guard_.Wrap([this, index](bool has_succeeded) {
    if (has_succeeded || ++failure_count_ == kMaxAttempts) return Finish();
    if (index + 1 == attempt_count_ && attempt_count_ < kMaxAttempts) SendAttempt();
  }));
}

void HedgedLookup::Finish() {
  guard_.CancelAll();
  timer_ = nullptr;
  send_ = nullptr;
  end_time_ = runtime_->Now();
  for (Task& waiter : std::exchange(waiters_, {})) waiter();
}

}  // namespace rpstore
