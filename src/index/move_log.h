#pragma once

#include <deque>
#include <span>
#include <vector>

#include "routing/image.h"
#include "runtime/runtime.h"

namespace rpstore {

// The latest changes of owner, found by comparing successive versions of index pages. Splits are
// left out, because they misdirect no request. The log is a hint, and may lack moves.
class MoveLog {
 public:
  static constexpr std::size_t kMaxMoves = 1024;

  // Logs those of `entries` that replace an entry of another group. `now` must not decrease.
  void RecordEntries(std::span<const BucketDescriptor> entries, TimePoint now);
  // Returns the moves that overlap `range` and were logged at `start_time` or later.
  std::vector<BucketDescriptor> ListMoves(const KeyRange& range, TimePoint start_time) const;

 private:
  Image owners_{/*max_entries=*/16384};
  std::deque<std::pair<TimePoint, BucketDescriptor>> moves_;  // The newest first.
};

}  // namespace rpstore
