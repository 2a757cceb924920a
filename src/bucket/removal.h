#pragma once

#include "base/commit_time.h"
#include "base/key_region.h"

namespace rpstore {

// States that records of `range` and `slots` may have been removed at `time` or earlier. A
// removal with a wider range or a later time implies it, which is how lists of them are bounded.
struct Removal {
  KeyRange range;
  CommitTime time = 0;
  bool is_lost = false;  // By a forced recovery, which may also have restored older values.
  // Only some keys may have been erased, as in a hull. Any other erasure is exact: it has named
  // every key of `range`, at `time`.
  bool is_joined = false;
  SlotMask slots;  // Only a loss in a spread range lacks some.

  Removal Intersect(const KeyRange& bounds) const {
    return {range.Intersect(bounds), time, is_lost, is_joined, slots};
  }
  bool operator==(const Removal&) const = default;
};

}  // namespace rpstore
