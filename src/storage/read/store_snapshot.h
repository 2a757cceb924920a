#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/partition/partition_map.h"
#include "storage/store_context.h"

namespace rpstore::storage {

// The pinned memtable leaves and run lists of the partitions that overlap a range.
class StoreSnapshot final : public RangeSnapshot {
 public:
  // `arena` holds the records of the memtables of `partitions`.
  StoreSnapshot(const std::shared_ptr<StoreContext>& context, PartitionMap& partitions,
                const std::shared_ptr<const RecordArena>& arena, const KeyRange& range,
                SlotMask slots = SlotMask::All());

  void Read(const KeyRange& range, const ReadOptions& options,
            Callback<Result<ReadResult>> done) override;
  // Implements RecordStore::FindMedian. After a read error the result is nullopt.
  void FindMedian(const KeyRange& range, Callback<std::optional<std::string>> done);
  // Implements RecordStore::EstimateOlderRecords for the pinned range.
  void EstimateOlderRecords(Timestamp time, TimePoint deadline,
                            Callback<Result<std::uint64_t>> done);

 private:
  struct PinnedPartition {
    CommitTime GetMaxCommitTime() const {
      return std::max(runs->max_commit_time(),
                      memtable ? memtable->table->stats.max_commit_time : 0);
    }

    KeyRange range;  // Clipped to the pinned range.
    std::optional<TableRef> memtable;
    std::shared_ptr<const RunList> runs;
  };

  // Returns the tables that overlap `range`, newest first within each partition. Once it has
  // `max_count` tables it stops at a partition boundary, and shortens `range` to that boundary.
  // It skips what options.changed_after and options.time_filter exclude, and follows
  // options.reverse.
  std::vector<const TableRef*> SelectTables(KeyRange& range, const ReadOptions& options,
                                            std::size_t max_count) const;

  const std::weak_ptr<StoreContext> context_;
  KeyFilter filter_;
  std::vector<PinnedPartition> partitions_;  // Ascending.
};

}  // namespace rpstore::storage
