#pragma once

#include <algorithm>
#include <optional>

#include "runtime/runtime.h"

namespace rpstore {

// Remembers the last time at which an event loop did not read its sockets, as when its process was
// paused. The kernel's timestamp is that of the newest byte of a read, so it says nothing of a
// request that has waited in front of that byte.
class StallDetector {
 public:
  static constexpr Duration kMinStall = std::chrono::milliseconds(250);
  // A running loop calls RecordProgress more often than kMinStall, for example at this interval.
  static constexpr Duration kProgressInterval = std::chrono::milliseconds(100);

  void RecordProgress(TimePoint now) {
    if (now - progress_time_ >= kMinStall) {
      // A loop that has just resumed may stall again before it has read every socket.
      if (progress_time_ - end_time_ >= kMinStall) start_time_ = progress_time_;
      end_time_ = now;
    }
    progress_time_ = now;
  }

  // Returns since when the bytes of a socket that was last empty at `drained_time` may have waited
  // for a stall, or nullopt if there was none.
  std::optional<TimePoint> FindWaitStart(TimePoint drained_time) const {
    if (drained_time >= end_time_) return std::nullopt;
    return std::max(drained_time, start_time_);
  }

  // Returns how much of the time since `start_time` the last stall took.
  Duration MeasureStallSince(TimePoint start_time) const {
    return end_time_ - FindWaitStart(start_time).value_or(end_time_);
  }

 private:
  TimePoint progress_time_ = std::chrono::steady_clock::now();
  TimePoint start_time_;
  TimePoint end_time_;
};

}  // namespace rpstore
