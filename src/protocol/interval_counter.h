#pragma once

#include <cstddef>

#include "base/key_range.h"

namespace rpstore {

// Counts the intervals of a scan request, in scan order. A node leaves out those that follow once
// it is full, so that parsing and pinning one request takes under a millisecond.
class IntervalCounter {
 public:
  static constexpr std::size_t kMaxIntervalCount = 128;
  static constexpr std::size_t kMaxBoundBytes = std::size_t{32} << 10;

  bool IsFull() const {
    return interval_count_ >= kMaxIntervalCount || bound_bytes_ >= kMaxBoundBytes;
  }
  void AddInterval(const KeyRange& range) {
    ++interval_count_;
    bound_bytes_ += range.low.size() + range.high.size();
  }

 private:
  std::size_t interval_count_ = 0;
  std::size_t bound_bytes_ = 0;
};

}  // namespace rpstore
