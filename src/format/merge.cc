#include "format/merge.h"

#include <algorithm>

#include "base/error.h"
#include "base/planted_bug.h"
#include "format/commit_time_column.h"
#include "format/exponential_search.h"

namespace rpstore {
namespace {

// Caps the reservation made from entry counts that no checksum has confirmed yet.
constexpr std::size_t kMaxReservedEntries = std::size_t{1} << 17;

// Returns the first entry of `entries` and the following ones below `key`.
std::span<const Entry> GetLeadingEntries(std::span<const Entry> entries, std::string_view key) {
  const auto is_below = [key](const Entry& entry) { return entry.key < key; };
  return entries.first(1 + CountLeadingMatches(entries.subspan(1), is_below));
}

std::size_t EstimateEntryCount(std::span<const BlockRun> runs) {
  std::size_t entry_count = 0;
  for (const BlockRun& run : runs) {
    for (const Slice& block : run.blocks) {
      if (const auto header = ParseBlockHeader(block.view())) entry_count += header->entry_count;
    }
  }
  return std::min(entry_count, kMaxReservedEntries);
}

}  // namespace

const Entry* FindEntry(std::span<const Entry> entries, std::string_view key) {
  const std::size_t index = CountEntriesBelow(entries, key);
  return index < entries.size() && entries[index].key == key ? &entries[index] : nullptr;
}

RunMerger::RunMerger(std::span<const BlockRun> runs, const KeyRange& range,
                     bool yields_whole_blocks)
    : yields_whole_blocks_(yields_whole_blocks) {
  cursors_.reserve(runs.size());
  heap_.reserve(runs.size());
  for (const BlockRun& run : runs) {
    KeyRange clip = IsBugPlanted("ignore_clip_bounds") ? range : run.clip.Intersect(range);
    if (!clip.empty()) cursors_.push_back({std::move(clip), run.blocks, run.commit_time_columns});
  }
}

Result<RunMerger::Batch> RunMerger::TakeBatch(DecodedEntries& output) {
  if (!std::exchange(started_, true)) {
    for (Cursor& cursor : cursors_) {
      if (Status status = SeekBlock(cursor); !status.ok()) return MakeError(std::move(status));
    }
  }
  Batch batch;
  while (batch.entries.empty() && !heap_.empty()) {
    std::pop_heap(heap_.begin(), heap_.end(), IsLater);
    Cursor& cursor = *heap_.back();
    heap_.pop_back();
    std::size_t skipped_count = 0;
    if (cursor.remaining.empty()) {
      const bool is_whole = IsWholeBlock(cursor);
      if (Status status = DecodeCurrentBlock(cursor, is_whole, output); !status.ok()) {
        return MakeError(std::move(status));
      }
      if (is_whole) batch = {cursor.remaining, &cursor.blocks.front()};
    } else if (cursor.key == last_key_) {
      skipped_count = 1;
    } else {
      batch.entries = heap_.empty() ? cursor.remaining
                                    : GetLeadingEntries(cursor.remaining, heap_.front()->key);
    }
    if (Status status = AdvanceCursor(cursor, skipped_count + batch.entries.size()); !status.ok()) {
      return MakeError(std::move(status));
    }
  }
  if (!batch.entries.empty()) last_key_ = batch.entries.back().key;
  return batch;
}

bool RunMerger::IsLater(const Cursor* left, const Cursor* right) {
  const int order = left->key.compare(right->key);
  return order == 0 ? left > right : order > 0;
}

Status RunMerger::SeekBlock(Cursor& cursor) {
  for (; !cursor.blocks.empty(); cursor.blocks = cursor.blocks.subspan(1)) {
    const auto header = VerifyBlock(cursor.blocks.front().view());
    if (!header) return header.error();
    if (cursor.header.entry_count > 0 && cursor.header.last_key >= header->first_key) {
      return MakeStatus(StatusCode::kCorruption, "the blocks of a run are not in ascending order");
    }
    cursor.header = *header;
    if (header->last_key >= cursor.range.low && header->first_key < cursor.range.high) {
      PushCursor(cursor, header->first_key);
      break;
    }
  }
  return {};
}

Status RunMerger::DecodeCurrentBlock(Cursor& cursor, bool skips_values, DecodedEntries& output) {
  cursor.entries.clear();
  cursor.entries.swap(output.entries);
  const auto decoded = DecodeVerifiedBlock(cursor.header, {&cursor.range, skips_values}, output);
  cursor.entries.swap(output.entries);
  if (!decoded) return decoded.error();
  cursor.remaining = *decoded;
  if (cursor.commit_time_columns.empty()) return {};
  return DecodeCommitTimes(cursor.blocks.front(),
                           cursor.commit_time_columns.last(cursor.blocks.size()).front(),
                           cursor.entries);
}

Status RunMerger::AdvanceCursor(Cursor& cursor, std::size_t count) {
  cursor.remaining = cursor.remaining.subspan(count);
  if (!cursor.remaining.empty()) {
    PushCursor(cursor, cursor.remaining.front().key);
    return {};
  }
  cursor.blocks = cursor.blocks.subspan(1);
  return SeekBlock(cursor);
}

void RunMerger::PushCursor(Cursor& cursor, std::string_view key) {
  cursor.key = key;
  heap_.push_back(&cursor);
  std::push_heap(heap_.begin(), heap_.end(), IsLater);
}

bool RunMerger::IsWholeBlock(const Cursor& cursor) const {
  const BlockHeader& header = cursor.header;
  return yields_whole_blocks_ && header.first_key != last_key_ &&
         (heap_.empty() || header.last_key < heap_.front()->key) &&
         cursor.range.low <= header.first_key && header.last_key < cursor.range.high;
}

Result<DecodedEntries> DecodeRuns(const std::vector<BlockRun>& runs, const KeyRange& range) {
  const auto is_tombstone = [](const Entry& entry) { return entry.tombstone; };
  DecodedEntries merged;
  merged.entries.reserve(EstimateEntryCount(runs));
  RunMerger merger(runs, range, /*yields_whole_blocks=*/false);
  while (true) {
    const auto batch = merger.TakeBatch(merged);
    if (!batch) return MakeError(batch.error());
    if (batch->entries.empty()) return merged;
    const auto live_end = std::find_if(batch->entries.begin(), batch->entries.end(), is_tombstone);
    merged.entries.insert(merged.entries.end(), batch->entries.begin(), live_end);
    std::remove_copy_if(live_end, batch->entries.end(), std::back_inserter(merged.entries),
                        is_tombstone);
  }
}

}  // namespace rpstore
