#pragma once

#include <optional>
#include <vector>

#include "client/scan/scan_order.h"
#include "format/block.h"
#include "rpstore/types.h"

namespace rpstore::client {

// Turns the decoded segments of a scan into its records, in scan order and within its limit. The
// ranges of segments with different slots overlap, so a record is released only once all slots are
// covered up to its key.
class ScanMerger {
 public:
  ScanMerger(ScanOrder order, std::optional<std::uint64_t> limit)
      : order_(order), limit_(limit.value_or(UINT64_MAX)) {}

  // `entries` ascend. No later segment has a key before the bound `frontier`, which is null if this
  // segment is the last.
  void AddSegment(DecodedEntries entries, std::size_t raw_bytes, const std::string* frontier);
  // Converts the released entries now instead of in TakeRecords, and reserves room for
  // `extra_count` further records.
  void AssembleRecords(std::size_t extra_count);
  // Returns the records that were released since the last call.
  ScanResult TakeRecords();
  void Reset() { *this = ScanMerger(order_, limit_); }

  // Counts the records that lie beyond the frontier.
  std::size_t CountHeldRecords() const;
  bool HasUnassembledRecords() const { return !released_.empty(); }
  // The size of the segments that were added since TakeRecords.
  std::size_t added_bytes() const { return added_bytes_; }
  std::uint64_t released_count() const { return released_count_; }
  std::uint64_t GetRemainingLimit() const { return limit_ - released_count_; }

 private:
  struct Source {
    DecodedEntries decoded;  // In scan order.
    std::size_t released_count = 0;
  };

  // Removes the entries before `frontier` from the sources, and returns them in scan order.
  DecodedEntries MergeSources(const std::string* frontier);

  ScanOrder order_;
  std::uint64_t limit_;
  std::vector<Source> sources_;  // Those that reach beyond the frontier: at most one per slot.
  std::vector<DecodedEntries> released_;
  ScanResult result_;  // Precedes `released_`.
  std::size_t added_bytes_ = 0;
  std::uint64_t released_count_ = 0;
};

}  // namespace rpstore::client
