#include "storage/compaction_task.h"

#include <algorithm>

#include "base/error.h"
#include "format/merge.h"
#include "storage/block_fetch.h"
#include "storage/read_plan.h"

namespace rpstore::storage {
namespace {

// The encoded input of one output table: about kTableRawBytes at a typical compression ratio.
constexpr std::uint64_t kWindowBytes = kTableRawBytes / kTypicalCompressionRatio;

// An input block that is large enough to keep, and its decoded entries.
struct ReusableBlock {
  Slice block;
  std::vector<Entry> entries;
};

struct MergedWindow {
  DecodedEntries merged;
  std::vector<ReusableBlock> reusable_blocks;
};

Result<MergedWindow> MergeWindow(std::span<const BlockRun> runs, std::size_t min_reused_bytes) {
  MergedWindow window;
  for (const BlockRun& run : runs) {
    auto decoded = MergeRuns({&run, 1}, run.clip);
    if (!decoded) return MakeError(decoded.error());
    for (const Slice& block : run.blocks) {
      const BlockHeader header = ParseBlockHeader(block.view()).value();
      if (header.raw_bytes >= min_reused_bytes && run.clip.Contains(header.first_key) &&
          run.clip.Contains(header.last_key)) {
        const Entry* first = FindEntry(decoded->entries, header.first_key);
        window.reusable_blocks.push_back({block, {first, first + header.entry_count}});
      }
    }
    MergeOlderEntries(window.merged, std::move(*decoded));
  }
  std::stable_sort(window.reusable_blocks.begin(), window.reusable_blocks.end(),
                   [](const ReusableBlock& left, const ReusableBlock& right) {
                     return left.entries.front().key < right.entries.front().key;
                   });
  return window;
}

// Entries are compared by address: an equal key from another block is another version.
bool StartsWithSameEntries(std::span<const Entry> entries, std::span<const Entry> prefix) {
  return entries.size() >= prefix.size() &&
         std::equal(prefix.begin(), prefix.end(), entries.begin(),
                    [](const Entry& left, const Entry& right) {
                      return left.key.data() == right.key.data();
                    });
}

void WriteWindow(const MergedWindow& window, SegmentWriter& writer) {
  std::span<const Entry> remaining = window.merged.entries;
  for (const ReusableBlock& candidate : window.reusable_blocks) {
    const Entry* first = FindEntry(remaining, candidate.entries.front().key);
    if (first == nullptr) continue;
    const std::size_t offset = first - remaining.data();
    // A few preceding entries would form a tiny block, so they are encoded with this one.
    const bool follows_fragment = offset > 0 && offset < candidate.entries.size() / 2;
    if (follows_fragment || !StartsWithSameEntries(remaining.subspan(offset), candidate.entries)) {
      continue;
    }
    writer.AddEntries(remaining.first(offset));
    writer.AddBlock(candidate.block, candidate.entries);
    remaining = remaining.subspan(offset + candidate.entries.size());
  }
  writer.AddEntries(remaining);
}

// Appends the table that holds the merged entries of `range`, if there are any, to `tables`.
Status CompactWindow(const CompactionTask& task, const KeyRange& range, ExpiryFilter expiry,
                     SegmentWriter& writer, std::vector<WrittenTable>& tables) {
  BlockFetch fetch(task.sources, range);
  RP_RETURN_IF_ERROR(fetch.Fetch(IoMode::kBlocking));
  auto window = MergeWindow(fetch.TakeRuns(), writer.options().block_bytes / 2);
  if (!window) return window.error();
  if (task.drops_tombstones) RemoveTombstones(window->merged.entries);
  expiry.FilterEntries(window->merged.entries);
  if (window->merged.entries.empty()) return {};
  WriteWindow(*window, writer);
  auto table = writer.FinishTable();
  if (!table) return table.error();
  tables.push_back(std::move(*table));
  return {};
}

}  // namespace

Result<std::vector<WrittenTable>> ExecuteCompactionTask(CompactionTask task, ExpiryFilter expiry,
                                                        SegmentWriter& writer) {
  std::vector<WrittenTable> tables;
  Status status = LoadSources(task.sources, IoMode::kBlocking);
  for (KeyRange remaining = task.range; status.ok() && !remaining.empty();) {
    const KeyRange window =
        PlanRead(ListBlockExtents(task.sources, remaining), remaining, {.max_bytes = kWindowBytes})
            .covered;
    status = CompactWindow(task, window, expiry, writer, tables);
    remaining.low = window.high;
  }
  if (!status.ok()) return MakeError(std::move(status));
  return tables;
}

}  // namespace rpstore::storage
