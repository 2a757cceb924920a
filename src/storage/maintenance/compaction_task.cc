#include "storage/maintenance/compaction_task.h"

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "format/merge.h"
#include "storage/read/block_fetch.h"
#include "storage/read/read_plan.h"

namespace rpstore::storage {
namespace {

// The encoded input of one output table: about kTableRawBytes at a typical compression ratio.
constexpr std::uint64_t kWindowBytes = kTableRawBytes / kTypicalCompressionRatio;

// Copies the entries of a merge that are still needed into the current table of a writer.
class MergeWriter {
 public:
  MergeWriter(const CompactionTask& task, const KeyFilter& filter, SegmentWriter& writer)
      : drops_tombstones_(task.drops_tombstones), filter_(filter), writer_(writer) {}

  // The table must be finished before this object, which owns its entries, is destroyed.
  Status WriteRuns(std::span<const BlockRun> runs, const KeyRange& range) {
    RunMerger merger(runs, range, /*yields_whole_blocks=*/true);
    while (true) {
      const auto batch = merger.TakeBatch(decoded_);
      if (!batch) return batch.error();
      if (batch->entries.empty()) return {};
      if (batch->whole_block == nullptr) {
        WriteEntries(batch->entries);
      } else {
        RP_RETURN_IF_ERROR(WriteBlock(*batch->whole_block, batch->entries));
      }
    }
  }

 private:
  bool IsDropped(const Entry& entry) const {
    return (drops_tombstones_ && entry.tombstone) || !filter_.Matches(entry.key);
  }

  void WriteEntries(std::span<const Entry> entries) {
    for (const Entry& entry : entries) {
      if (!IsDropped(entry)) writer_.AddEntry(entry);
    }
  }

  Status WriteBlock(const Slice& block, std::span<const Entry> keys) {
    const bool is_unchanged =
        std::none_of(keys.begin(), keys.end(), std::bind_front(&MergeWriter::IsDropped, this));
    if (is_unchanged && writer_.ShouldReuseBlock(block)) {
      writer_.AddBlock(block, keys);
      return {};
    }
    auto decoded = DecodeBlock(block);
    if (!decoded) return decoded.error();
    for (std::size_t index = 0; index < keys.size(); ++index) {
      decoded->entries[index].commit_time = keys[index].commit_time;
    }
    decoded_.buffers.insert(decoded_.buffers.end(), decoded->buffers.begin(),
                            decoded->buffers.end());
    WriteEntries(decoded->entries);
    return {};
  }

  const bool drops_tombstones_;
  const KeyFilter filter_;
  SegmentWriter& writer_;
  DecodedEntries decoded_;
};

// Appends the table that holds the merged entries of `range`, if there are any, to `tables`.
Status CompactWindow(const CompactionTask& task, const KeyRange& range, const KeyFilter& filter,
                     SegmentWriter& writer, std::vector<WrittenTable>& tables) {
  BlockFetch fetch(task.sources, range, /*includes_commit_times=*/true);
  RP_RETURN_IF_ERROR(fetch.Fetch(IoMode::kBlocking));
  UnfilteredRuns input = fetch.TakeRuns({});
  RP_RETURN_IF_ERROR(input.ApplyFilters(IoMode::kBlocking));
  MergeWriter merge_writer(task, filter, writer);
  RP_RETURN_IF_ERROR(merge_writer.WriteRuns(input.runs, range));
  if (writer.IsTableEmpty()) return {};
  auto table = writer.FinishTable();
  if (!table) return table.error();
  tables.push_back(std::move(*table));
  return {};
}

}  // namespace

Result<std::vector<WrittenTable>> ExecuteCompactionTask(CompactionTask task,
                                                        const KeyFilter& filter,
                                                        SegmentWriter& writer) {
  std::vector<WrittenTable> tables;
  Status status = LoadSources(task.sources, IoMode::kBlocking);
  for (KeyRange remaining = task.range; status.ok() && !remaining.empty();) {
    const KeyRange window =
        PlanRead(ListBlockExtents(task.sources, remaining), remaining, {.max_bytes = kWindowBytes})
            .covered;
    status = CompactWindow(task, window, filter, writer, tables);
    remaining.low = window.high;
  }
  if (!status.ok()) return MakeError(std::move(status));
  return tables;
}

}  // namespace rpstore::storage
