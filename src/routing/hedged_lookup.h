#pragma once

#include <memory>
#include <vector>

#include "protocol/transport.h"

namespace rpstore {

// An idempotent request that any number of callers wait for. It has up to three attempts: the next
// starts when the latest has failed, or has been unanswered for a delay that doubles each time. The
// first success ends the look-up, even that of an earlier attempt.
class HedgedLookup {
 public:
  static constexpr int kMaxAttempts = 3;
  // Sends the attempt with the given index, and reports whether it succeeded, but not inline.
  using Sender = Callback<int, Callback<bool>>;

  HedgedLookup() = default;
  HedgedLookup(const HedgedLookup&) = delete;
  HedgedLookup& operator=(const HedgedLookup&) = delete;

  // Requires that the look-up is not pending. The first delay is `min_hedge_delay`, or more if the
  // round trips of `transport` are long.
  void Start(Runtime& runtime, const Transport& transport, Duration min_hedge_delay, Sender send);
  static Duration GetFirstHedgeDelay(const Transport& transport, Duration min_hedge_delay);
  // `waiter` runs when the look-up next ends, with or without success. It may destroy the look-up.
  void AddWaiter(Task waiter) { waiters_.push_back(std::move(waiter)); }

  bool is_pending() const { return timer_ != nullptr; }
  // Returns whether the look-up is pending, or ended after `time`.
  bool IsActiveSince(TimePoint time) const { return is_pending() || end_time_ > time; }

 private:
  void SendAttempt();
  void AwaitAttempt(Duration waited_time);
  void Finish();

  Runtime* runtime_ = nullptr;
  const Transport* transport_ = nullptr;
  Duration min_hedge_delay_{};
  Sender send_;
  int attempt_count_ = 0;
  int failure_count_ = 0;
  TimePoint end_time_ = TimePoint::min();
  std::vector<Task> waiters_;
  std::unique_ptr<Timer> timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore
