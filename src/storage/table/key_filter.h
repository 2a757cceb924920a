#pragma once

#include <string_view>
#include <vector>

#include "base/key_region.h"
#include "format/block.h"
#include "rpstore/key_codec.h"
#include "storage/segment/segment_file.h"

namespace rpstore::storage {

// Returns the time in a codec key, and Timestamp::max() for any other key.
Timestamp GetKeyTime(std::string_view key);

// Hides the codec keys of `slots` whose time is before `min_time`.
struct SlotCutoff {
  SlotMask slots;
  Timestamp min_time;

  bool operator==(const SlotCutoff&) const = default;
};

// Selects entries by their key alone, so hiding an entry never uncovers an older version. The
// default matches every key.
struct KeyFilter {
  Timestamp min_time = Timestamp::min();  // Of GetKeyTime.
  SlotMask slots;
  std::vector<SlotCutoff> slot_cutoffs;  // Those of the groups that slots were gathered from.

  bool MatchesAll() const { return slots.IsAll() && !HasCutoff(); }
  bool HasCutoff() const { return min_time != Timestamp::min() || !slot_cutoffs.empty(); }
  bool IsExpired(std::string_view key) const;
  bool Matches(std::string_view key) const {
    return slots.Contains(key) && !(HasCutoff() && IsExpired(key));
  }
  // Returns false only if every key from `first_key` to `last_key` matches.
  bool MayHideKeys(std::string_view first_key, std::string_view last_key) const;
  KeyFilter Intersect(const KeyFilter& other) const;

  bool operator==(const KeyFilter&) const = default;
};

// Runs as they are stored, newest first, and the filter of each.
struct UnfilteredRuns {
  // Encodes again, or removes, the blocks that have hidden entries. With kCachedOnly it returns
  // kUnavailable if that would take too long for the event loop.
  Status ApplyFilters(IoMode mode);

  std::vector<BlockRun> runs;
  std::vector<KeyFilter> filters;
};

}  // namespace rpstore::storage
