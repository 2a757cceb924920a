#include "bucket/state/clock_gaps.h"

#include <algorithm>

namespace rpstore::bucket {

void ClockGaps::AddGap(CommitTime low, CommitTime high) {
  if (low >= high) return;
  // A bound with an odd index is the end of a gap, so the new gap overlaps or touches that one.
  auto first = std::ranges::lower_bound(bounds_, low);
  auto end = std::ranges::upper_bound(bounds_, high);
  if ((first - bounds_.begin()) % 2 == 1) low = *--first;
  if ((end - bounds_.begin()) % 2 == 1) high = *end++;
  bounds_.insert(bounds_.erase(first, end), {low, high});
  if (bounds_.size() <= 2 * kMaxCount) return;
  // Most cursors are recent, so the newer half stays exact.
  auto closest = bounds_.begin() + 1;
  for (auto bound = closest; bound < bounds_.begin() + kMaxCount; bound += 2) {
    if (bound[1] - bound[0] < closest[1] - closest[0]) closest = bound;
  }
  bounds_.erase(closest, closest + 2);
}

void ClockGaps::AddGaps(absl::Span<const CommitTime> bounds) {
  for (; bounds.size() >= 2; bounds = bounds.subspan(2)) AddGap(bounds[0], bounds[1]);
}

bool ClockGaps::Contains(CommitTime time) const {
  return (std::ranges::lower_bound(bounds_, time) - bounds_.begin()) % 2 == 1;
}

}  // namespace rpstore::bucket
