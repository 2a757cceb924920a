#include "group/tick_timer.h"

#include <algorithm>
#include <utility>

namespace rpstore::replication {
namespace {

constexpr Duration kLateTickInterval = raft::kTickPeriod * 3 / 2;
// After this many late ticks in a row one counts, so that a saturated node still detects failures.
constexpr int kMaxConsecutiveLateTicks = 3;

}  // namespace

void TickTimer::Start(Task handler) {
  handler_ = std::move(handler);
  due_time_ = last_tick_time_ = runtime_.Now();
  ScheduleTick(tick_count_ + 1);
}

void TickTimer::SkipTicksBefore(std::int64_t tick) {
  if (!IsIdle()) return;
  CountSkippedTicks();
  tick = std::clamp(tick, tick_count_ + 1, (tick_count_ / kIdlePeriodTicks + 1) * kIdlePeriodTicks);
  if (tick != next_tick_) ScheduleTick(tick);
}

void TickTimer::CountSkippedTicks() {
  if (!IsSkipping()) return;
  const std::int64_t count = std::min<std::int64_t>(
      (runtime_.Now() - due_time_) / raft::kTickPeriod, next_tick_ - 1 - tick_count_);
  if (count == 0) return;
  tick_count_ += count;
  skipped_tick_count_ += count;
  due_time_ += count * raft::kTickPeriod;
  last_tick_time_ = due_time_;
}

void TickTimer::StopSkipping() {
  CountSkippedTicks();
  if (IsSkipping()) ScheduleTick(tick_count_ + 1);
}

void TickTimer::ScheduleTick(std::int64_t tick) {
  next_tick_ = tick;
  const Duration delay = due_time_ + (tick - tick_count_) * raft::kTickPeriod - runtime_.Now();
  timer_.reset();  // Otherwise Asio keeps the earlier expiry, and wakes the loop for nothing.
  timer_ = runtime_.Schedule(std::max(delay, Duration::zero()), [this] { RunTick(); });
}

void TickTimer::RunTick() {
  CountSkippedTicks();
  const TimePoint now = runtime_.Now();
  due_time_ += (now - due_time_) / raft::kTickPeriod * raft::kTickPeriod;
  previous_handled_tick_ = std::exchange(handled_tick_, ++tick_count_);
  DetectLateTick(now);
  ScheduleTick(tick_count_ + 1);
  handler_();
}

void TickTimer::DetectLateTick(TimePoint now) {
  const Duration interval = now - std::exchange(last_tick_time_, now);
  // The timer keeps its phase, so the tick after a late one may follow at once.
  if (interval < raft::kTickPeriod / 2) {
    is_tick_late_ = true;
    return;
  }
  is_tick_late_ = interval > kLateTickInterval && late_tick_count_ < kMaxConsecutiveLateTicks;
  late_tick_count_ = is_tick_late_ ? late_tick_count_ + 1 : 0;
}

}  // namespace rpstore::replication
