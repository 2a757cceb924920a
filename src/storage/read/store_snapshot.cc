#include "storage/read/store_snapshot.h"

#include <algorithm>
#include <limits>

#include "base/error.h"
#include "storage/read/age_estimate.h"
#include "storage/read/changed_blocks.h"
#include "storage/read/median.h"
#include "storage/read/range_read.h"

namespace rpstore::storage {
namespace {

// Bounds the system calls of one read over many tiny partitions.
constexpr std::size_t kMaxTablesPerRead = 256;

}  // namespace

StoreSnapshot::StoreSnapshot(const std::shared_ptr<StoreContext>& context, PartitionMap& partitions,
                             const std::shared_ptr<const RecordArena>& arena, const KeyRange& range,
                             SlotMask slots)
    : context_(context), filter_(context->filter().Intersect({.slots = slots})) {
  for (Partition& partition : partitions.FindOverlapping(range)) {
    PinnedPartition pinned{.range = partition.range.Intersect(range), .runs = partition.PinRuns()};
    if (PinnedLeaves leaves = partition.memtable.PinLeaves(range); !leaves.empty()) {
      pinned.memtable = CreateLeafTable({std::move(leaves)}, arena);
    }
    partitions_.push_back(std::move(pinned));
  }
}

void StoreSnapshot::Read(const KeyRange& range, const ReadOptions& options,
                         Callback<Result<ReadResult>> done) {
  StoreContext* const context = context_.lock().get();
  if (context == nullptr) return;
  KeyRange selected_range = range;
  std::vector<const TableRef*> tables = SelectTables(selected_range, options, kMaxTablesPerRead);
  ReadTables(*context, std::move(tables), selected_range, filter_, options, std::move(done));
}

void StoreSnapshot::FindMedian(const KeyRange& range, Callback<std::optional<std::string>> done) {
  KeyRange selected_range = range;
  const std::vector<const TableRef*> tables =
      SelectTables(selected_range, {}, std::numeric_limits<std::size_t>::max());
  StoreContext* const context = context_.lock().get();
  if (context != nullptr) FindMedianKey(*context, tables, range, filter_, std::move(done));
}

void StoreSnapshot::EstimateOlderRecords(Timestamp time, TimePoint deadline,
                                         Callback<Result<std::uint64_t>> done) {
  StoreContext* const context = context_.lock().get();
  if (context == nullptr) return;
  const auto select_tables = [snapshot = std::make_shared<const StoreSnapshot>(*this)](
                                 KeyRange& range, std::size_t max_count) {
    return snapshot->SelectTables(range, {}, max_count);
  };
  storage::EstimateOlderRecords(*context, select_tables, filter_, time, deadline, std::move(done));
}

std::vector<const TableRef*> StoreSnapshot::SelectTables(KeyRange& range,
                                                         const ReadOptions& options,
                                                         std::size_t max_count) const {
  const bool reverse = options.reverse;
  const auto begin = std::partition_point(
      partitions_.begin(), partitions_.end(),
      [&](const PinnedPartition& partition) { return partition.range.high <= range.low; });
  const auto end = std::partition_point(
      begin, partitions_.end(),
      [&](const PinnedPartition& partition) { return partition.range.low < range.high; });
  std::vector<const TableRef*> tables;
  for (std::ptrdiff_t index = 0; index < end - begin; ++index) {
    const PinnedPartition& partition = reverse ? end[-1 - index] : begin[index];
    if (options.changed_after && partition.GetMaxCommitTime() <= *options.changed_after) continue;
    if (tables.size() >= max_count) {
      range = reverse ? KeyRange{partition.range.high, range.high}
                      : KeyRange{range.low, partition.range.low};
      break;
    }
    if (partition.memtable && partition.memtable->clip.Overlaps(range)) {
      tables.push_back(&*partition.memtable);
    }
    for (const Run& run : partition.runs->runs()) {
      for (const TableRef& table : run.FindOverlappingTables(range)) {
        if (!options.time_filter || !IsTableExcluded(table, *options.time_filter))
          tables.push_back(&table);
      }
    }
  }
  return tables;
}

}  // namespace rpstore::storage
