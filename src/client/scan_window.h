#pragma once

#include <deque>

#include "runtime/runtime.h"

namespace rpstore::client {

// Delays a client's new scans while its wide scans await many intervals. Otherwise, above the
// servers' capacity, all scans slow down together and hedge. See journal/client-scans.md.
class ScanWindow {
 public:
  explicit ScanWindow(Runtime& runtime) : runtime_(runtime) {}

  bool HasRoom() const { return waiting_.empty() && interval_count_ < kMaxIntervals; }
  // Runs `start` from the event loop, in order, once there is room. Requires !HasRoom(). The oldest
  // entries of a full queue are dropped, so the caller also needs a timer.
  void EnqueueScan(Task start);
  // Replaces one scan's share of the window.
  void UpdateIntervalCount(std::size_t old_count, std::size_t new_count);
  // When a waiting scan last started.
  TimePoint last_start_time() const { return last_start_time_; }

 private:
  static constexpr std::size_t kMaxIntervals = 768;

  void StartWaitingScans();

  Runtime& runtime_;
  std::size_t interval_count_ = 0;
  TimePoint last_start_time_;
  std::deque<Task> waiting_;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
