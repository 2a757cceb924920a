#pragma once

#include <absl/types/span.h>

#include <cstddef>
#include <vector>

#include "base/commit_time.h"

namespace rpstore::bucket {

// Intervals of commit times that the clock of some keys has skipped while their disks may have been
// reverted. See untracked_changes.h. Beyond kMaxCount, two close, old ones are joined.
class ClockGaps {
 public:
  static constexpr std::size_t kMaxCount = 8;

  // Adds the times above `low` and up to `high`, if there are any.
  void AddGap(CommitTime low, CommitTime high);
  // Adds each pair of `bounds`, in the layout of bounds().
  void AddGaps(absl::Span<const CommitTime> bounds);
  bool Contains(CommitTime time) const;

  // `low` and `high` of each gap. Strictly ascending.
  const std::vector<CommitTime>& bounds() const { return bounds_; }

 private:
  std::vector<CommitTime> bounds_;
};

}  // namespace rpstore::bucket
