#pragma once

#include "base/commit_time.h"
#include "base/key_range.h"

namespace rpstore {

// States that records of `range`, in any hash slot, may have been removed at `time` or earlier. A
// removal with a wider range or a later time implies it, which is how lists of them are bounded.
struct Removal {
  KeyRange range;
  CommitTime time = 0;
  bool is_lost = false;  // By a forced recovery, which may also have restored older values.

  bool operator==(const Removal&) const = default;
};

}  // namespace rpstore
