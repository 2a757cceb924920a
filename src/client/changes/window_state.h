#pragma once

#include <string>
#include <vector>

#include "client/changes/change_cursor.h"
#include "client/changes/removed_interval.h"
#include "protocol/client.pb.h"
#include "routing/coverage_set.h"
#include "rpstore/changes.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// What the pieces of one change window have reported beside their records.
class WindowState {
 public:
  // Without `has_copy`, the consumer has no record that a removal could concern.
  WindowState(const ChangeCursor& cursor, Shard shard, bool has_copy, TimePoint start_time,
              CommitTime reader_time)
      : cursor_(cursor),
        shard_(shard),
        has_copy_(has_copy),
        start_time_(start_time),
        reader_time_(reader_time) {}

  // Returns the state for a scan of all records in removed ranges. Its pieces report the removals
  // again, since a loss after the first scan's piece also explains an absent record.
  WindowState MakeRereadState() const;

  bool is_incremental() const { return cursor_.min_commit_time != 0 && !cursor_.has_all_records; }
  void FillRequest(TimePoint now, wire::WindowRequest& request) const;
  // Call it for each piece that may cover a key. An error ends the window.
  Status AddPiece(const wire::ScanPiece& piece);

  bool HasRemovalBefore(const std::string& bound) const;
  // Whether the removals before `frontier` should be delivered although no record is ready.
  bool IsBatchDue(const std::string& frontier) const;
  // Returns the parts of `range` that a removal covers in any slot, ascending.
  std::vector<KeyRange> ListRemovedRanges(const KeyRange& range) const;
  // Appends intervals that tile `range`.
  void DescribeRemovals(const KeyRange& range, std::vector<RemovedInterval>& intervals) const;
  void DropRemovalsBefore(const std::string& bound);

  ChangeCursor GetResumeCursor(std::string resume_key) const;
  // Requires that the pieces have covered the whole selection.
  ChangeCursor GetNextCursor() const;

 private:
  ChangeCursor cursor_;
  const Shard shard_;
  const bool has_copy_;
  const TimePoint start_time_;
  const CommitTime reader_time_;  // The client's wall time at `start_time_`.
  bool is_cursor_lost_ = false;   // A group's clock has gone back below it.
  CoverageSet removed_;           // Removals of all kinds, widened to all slots.
  CoverageSet erased_;            // Without hulls.
  CoverageSet possibly_erased_;   // With hulls.
  CoverageSet lost_;
  Timestamp cutoff_ = Timestamp::min();  // The highest of the pieces.
  std::size_t added_bytes_ = 0;          // Of removals, since the last DropRemovalsBefore.
};

}  // namespace rpstore::client
