#pragma once

#include <list>
#include <memory>
#include <queue>

#include "client/rpc/congestion_window.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// Turns the `retry_after` of many groups into a limit on the client's total request rate. In a
// large cluster a client rarely writes to one group twice within a `retry_after`, so a pause per
// group would not slow it down.
//
// Each pending request and each pause occupies a slot. Slots are unlimited while few groups pause
// the client, and its link is not congested.
class RequestSlots : private CongestionWindow::Waiter {
 public:
  static constexpr std::size_t kSlotCount = 32;
  static constexpr std::size_t kMinLimitingPauseCount = 8;

  struct SlotReleaser {
    void operator()(RequestSlots* slots) const;
  };
  using Slot = std::unique_ptr<RequestSlots, SlotReleaser>;

  RequestSlots(Runtime& runtime, CongestionWindow& congestion)
      : runtime_(runtime), congestion_(congestion) {}

  // The limit outlasts the pause by `attempt_timeout`, during which slow requests may take all
  // slots.
  void RecordPause(TimePoint end_time, Duration attempt_timeout);
  CongestionWindow& congestion() { return congestion_; }
  // Returns null if no slot is free or others wait for one.
  Slot TryAcquireSlot();
  // Runs `done` from the event loop, in order of the calls.
  void AwaitSlot(Callback<Slot> done);

 private:
  void ForgetEndedPauses();
  bool HasFreeSlot();
  Slot AcquireSlot();
  void ScheduleGrants();
  void GrantSlots();
  void GrantNextSlot();
  void HandleFreeWindow() override;

  Runtime& runtime_;
  CongestionWindow& congestion_;
  std::size_t acquired_count_ = 0;
  std::priority_queue<TimePoint, std::vector<TimePoint>, std::greater<>> pause_end_times_;
  TimePoint limited_until_;
  std::list<Callback<Slot>> waiters_;
  bool are_grants_scheduled_ = false;
  std::unique_ptr<Timer> timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
