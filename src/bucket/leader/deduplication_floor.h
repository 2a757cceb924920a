#pragma once

#include <cstdint>
#include <deque>

#include "bucket/leader/group_clock.h"

namespace rpstore::bucket {

// Bounds the deduplication table: raises its floor behind the clients that have gone silent, and
// decides which first-send times are acceptable. Clocks affect only availability here.
class DeduplicationFloor {
 public:
  explicit DeduplicationFloor(LeaderContext& context) : context_(context) {}

  // Called about once a second.
  void Tick();
  // Returns the wall time, corrected so that it lies well above the floor.
  std::uint64_t GetGroupTimeUs() const;
  // No clock is this wrong. Refusing such times keeps the floor from overflowing.
  bool IsTooFarInFuture(std::uint64_t send_time_us);
  // Returns whether the table has no space for a new result of this client. In a table that is half
  // full, a client gets only an equal share of the other half, so none can fill it for the others.
  bool IsTableFull(std::uint64_t client_id, std::uint64_t sequence) const;

 private:
  struct Sample {
    TimePoint time;
    std::uint64_t newest_send_time_us = 0;
  };

  void ProposeFloor(std::uint64_t client_bound_us, std::uint64_t time_us, Duration window);

  LeaderContext& context_;
  GroupClock clock_{context_};
  std::deque<Sample> samples_;  // Of the last retry window, oldest first.
  // Later times make IsTooFarInFuture read the clock.
  std::uint64_t max_accepted_time_us_ = 0;
};

}  // namespace rpstore::bucket
