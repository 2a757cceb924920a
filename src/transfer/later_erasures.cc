#include "transfer/later_erasures.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "client/changes/change_window.h"
#include "client/changes/removed_interval.h"

namespace rpstore {

LaterErasureFinder::LaterErasureFinder(const SalvageOrigin& base, std::string end_key,
                                       WindowReader read_window)
    : min_commit_time_(base.commit_time + 1),
      end_key_(std::move(end_key)),
      read_window_(std::move(read_window)) {
  CoverageSet keys;
  for (const KeyRegion& region : base.regions) keys.Add(region.range);
  // The cluster has the same damage, and a window reads all records of a recovered range.
  for (const KeyRegion& region : base.unreadable_regions) keys.Remove(region.range);
  base_ranges_ = keys.ListCovered(KeyRange::All());
}

Result<LaterErasure> LaterErasureFinder::FindErasure(const std::string& key) {
  const KeyRegion region{KeyRange::ForKey(key), SlotMask::ForKey(key)};
  if (key >= read_end_) {
    const auto owned = std::ranges::upper_bound(base_ranges_, key, {}, &KeyRange::high);
    const bool is_readable = owned != base_ranges_.end() && owned->Contains(key);
    const KeyRange range{key, std::min(end_key_, is_readable ? owned->high : region.range.high)};
    if (const Status status = ReadErasures(range); !status.ok()) {
      return MakeError(status.AddContext("cannot read the erasures since the recovery"));
    }
    read_end_ = range.high;
  }
  if (!certain_erasures_.ListCoveredRegions(region).empty()) return LaterErasure::kCertain;
  return possible_erasures_.ListCoveredRegions(region).empty() ? LaterErasure::kNone
                                                               : LaterErasure::kPossible;
}

Status LaterErasureFinder::ReadErasures(const KeyRange& range) {
  certain_erasures_ = possible_erasures_ = {};
  ChangeOptions options{.from = range.low};
  if (range.high != GetEndKey()) options.to = range.high;
  Result<std::string> cursor = client::MakeCursorSince(options, min_commit_time_);
  if (!cursor) return cursor.error();
  options.cursor = std::move(*cursor);
  const auto add_erasures = [this](const ChangeBatch& batch) {
    if (!batch.removals) return true;
    for (const RemovedInterval& interval : *batch.removals) {
      certain_erasures_.Add(interval.range, interval.erased_slots);
      for (const KeyRegion& region : interval.possible_erasures) {
        possible_erasures_.Add(region.range, region.slots);
      }
    }
    return true;
  };
  return read_window_(options, add_erasures).status;
}

}  // namespace rpstore
