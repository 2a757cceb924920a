#include "client/rpc/request_slots.h"

namespace rpstore::client {

void RequestSlots::SlotReleaser::operator()(RequestSlots* slots) const {
  --slots->acquired_count_;
  slots->congestion_.RemoveRequest();
  slots->ScheduleGrants();
}

void RequestSlots::RecordPause(TimePoint end_time, Duration attempt_timeout) {
  ForgetEndedPauses();
  pause_end_times_.push(end_time);
  if (pause_end_times_.size() >= kMinLimitingPauseCount) {
    limited_until_ = std::max(limited_until_, end_time + attempt_timeout);
  }
}

RequestSlots::Slot RequestSlots::TryAcquireSlot() {
  return waiters_.empty() && congestion_.IsOpen() && HasFreeSlot() ? AcquireSlot() : nullptr;
}

void RequestSlots::AwaitSlot(Callback<Slot> done) {
  waiters_.push_back(std::move(done));
  ScheduleGrants();
}

void RequestSlots::ForgetEndedPauses() {
  const TimePoint now = runtime_.Now();
  while (!pause_end_times_.empty() && pause_end_times_.top() <= now) pause_end_times_.pop();
}

bool RequestSlots::HasFreeSlot() {
  const auto is_below_limit = [this] {
    return acquired_count_ + pause_end_times_.size() < kSlotCount;
  };
  if (is_below_limit()) return true;
  ForgetEndedPauses();
  return is_below_limit() || runtime_.Now() >= limited_until_;
}

RequestSlots::Slot RequestSlots::AcquireSlot() {
  ++acquired_count_;
  congestion_.AddRequest();
  return Slot(this);
}

void RequestSlots::ScheduleGrants() {
  if (waiters_.empty() || std::exchange(are_grants_scheduled_, true)) return;
  runtime_.Defer(guard_.Wrap([this] {
    are_grants_scheduled_ = false;
    GrantSlots();
  }));
}

void RequestSlots::GrantSlots() {
  while (!waiters_.empty() && HasFreeSlot()) {
    if (!congestion_.IsOpen()) return congestion_.AwaitFreeWindow(*this);
    GrantNextSlot();
  }
  if (waiters_.empty()) return;
  const TimePoint next_time =
      pause_end_times_.empty() ? limited_until_ : std::min(limited_until_, pause_end_times_.top());
  timer_ = runtime_.Schedule(next_time - runtime_.Now(), [this] { ScheduleGrants(); });
}

void RequestSlots::GrantNextSlot() {
  waiters_.front()(AcquireSlot());
  waiters_.pop_front();
}

void RequestSlots::HandleFreeWindow() {
  if (!waiters_.empty() && HasFreeSlot()) GrantNextSlot();
  GrantSlots();
}

}  // namespace rpstore::client
