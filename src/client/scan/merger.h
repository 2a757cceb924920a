#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "client/scan/route_filter.h"
#include "client/scan/scan_order.h"
#include "format/block.h"
#include "rpstore/types.h"

namespace rpstore::client {

// Turns the decoded segments of a scan into its records, in scan order and within its limit. The
// ranges of segments with different slots overlap, so a record is released only once all slots are
// covered up to its key.
class ScanMerger {
 public:
  using KeyFilter = std::function<bool(std::string_view)>;

  // `route_filter` is optional, and must outlive the merger.
  ScanMerger(ScanOrder order, std::optional<std::uint64_t> limit, bool requires_time,
             const RouteFilter* route_filter)
      : order_(order),
        limit_(limit.value_or(UINT64_MAX)),
        requires_time_(requires_time),
        route_filter_(route_filter) {}

  // `entries` ascend. No later segment has a key before the bound `frontier`, which is null if this
  // segment is the last.
  void AddSegment(DecodedEntries entries, std::size_t raw_bytes, const std::string* frontier);
  // Converts the released entries now instead of in TakeRecords, and reserves room for
  // `extra_count` further records.
  void AssembleRecords(std::size_t extra_count);
  // Returns the records that were released since the last call.
  ScanResult TakeRecords();
  void Reset() { *this = ScanMerger(order_, limit_, requires_time_, route_filter_); }

  // The test that AddSegment applies to each key, or empty. A copy may outlive the merger.
  const KeyFilter& selects_key() const { return selects_key_; }
  // Counts the records that lie beyond the frontier.
  std::size_t CountHeldRecords() const;
  bool HasUnassembledRecords() const { return !released_.empty(); }
  // The size of the segments that were added since TakeRecords.
  std::size_t added_bytes() const { return added_bytes_; }
  std::uint64_t released_count() const { return released_count_; }
  bool requires_time() const { return requires_time_; }
  std::uint64_t GetRemainingLimit() const { return limit_ - released_count_; }

 private:
  struct Source {
    DecodedEntries decoded;  // In scan order.
    std::size_t released_count = 0;
  };

  static KeyFilter MakeKeyFilter(bool requires_time, const RouteFilter* route_filter);
  // Removes the entries before `frontier` from the sources, and returns them in scan order.
  DecodedEntries MergeSources(const std::string* frontier);

  ScanOrder order_;
  std::uint64_t limit_;
  bool requires_time_;
  const RouteFilter* route_filter_;
  KeyFilter selects_key_ = MakeKeyFilter(requires_time_, route_filter_);
  std::vector<Source> sources_;  // Those that reach beyond the frontier: at most one per slot.
  std::vector<DecodedEntries> released_;
  ScanResult result_;  // Precedes `released_`.
  std::size_t added_bytes_ = 0;
  std::uint64_t released_count_ = 0;
};

}  // namespace rpstore::client
