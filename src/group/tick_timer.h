#pragma once

#include <cstdint>
#include <memory>

#include "raft/raft.h"
#include "runtime/runtime.h"

namespace rpstore::replication {

// Advances the tick count of a host every raft::kTickPeriod, and runs its tick handler.
//
// A wake-up costs an idle node more than the work that it does. So an idle host *skips* the ticks
// at which nothing is due: they are counted afterwards, and the handler does not run for them.
// Ticks that a stall of the event loop misses are not counted. See journal/idle-cost.md.
class TickTimer {
 public:
  // The heartbeat period of an idle group. A tick whose count is a multiple of it is never skipped.
  static constexpr std::int64_t kIdlePeriodTicks =
      raft::Options{}.heartbeat_ticks + raft::Options{}.idle_extension_ticks;

  // `tick_count` outlives this object, and nothing else changes it.
  TickTimer(Runtime& runtime, std::int64_t& tick_count)
      : runtime_(runtime), tick_count_(tick_count) {}

  void Start(Task handler);

  // Call for any work but the heartbeats of idle groups. No tick is skipped for a while after it.
  void RecordActivity() {
    if (IsSkipping()) StopSkipping();
    activity_tick_ = tick_count_;
  }
  bool IsIdle() const { return tick_count_ - activity_tick_ >= kIdleAfterTicks; }
  // If idle, skips the ticks before `tick`. Replaces the value of an earlier call.
  void SkipTicksBefore(std::int64_t tick);
  // Adds the skipped ticks that have passed to the tick count.
  void CountSkippedTicks();
  // The total that the tick count includes.
  std::int64_t skipped_tick_count() const { return skipped_tick_count_; }

  // These describe the latest call of the handler.
  // The event loop delayed it, so it does not count as silence of any peer.
  bool is_tick_late() const { return is_tick_late_; }
  // Returns whether the count has reached a multiple of `period_ticks` since the previous call.
  bool HasPeriodEnded(std::int64_t period_ticks) const {
    return handled_tick_ / period_ticks != previous_handled_tick_ / period_ticks;
  }

 private:
  static constexpr std::int64_t kIdleAfterTicks = raft::Options{}.idle_after_ticks;

  bool IsSkipping() const { return next_tick_ > tick_count_ + 1; }
  void StopSkipping();
  void ScheduleTick(std::int64_t tick);
  void RunTick();
  void DetectLateTick(TimePoint now);

  Runtime& runtime_;
  std::int64_t& tick_count_;
  std::int64_t next_tick_ = 0;  // The tick for which `timer_` runs.
  std::int64_t activity_tick_ = 0;
  std::int64_t skipped_tick_count_ = 0;
  std::int64_t handled_tick_ = 0;
  std::int64_t previous_handled_tick_ = 0;
  TimePoint due_time_;        // Of the latest counted tick. It keeps its phase.
  TimePoint last_tick_time_;  // When that tick ran, or `due_time_` if it was skipped.
  bool is_tick_late_ = false;
  int late_tick_count_ = 0;
  Task handler_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace rpstore::replication
