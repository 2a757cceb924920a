#include "format/merge.h"

#include <algorithm>
#include <iterator>

#include "base/error.h"
#include "base/planted_bug.h"
#include "format/block_header.h"

namespace rpstore {
namespace {

// Caps the reservation made from entry counts that no checksum has confirmed yet.
constexpr std::size_t kMaxReservedEntries = std::size_t{1} << 17;

std::size_t CountEntriesBelow(std::span<const Entry> entries, std::string_view key) {
  return std::partition_point(entries.begin(), entries.end(),
                              [key](const Entry& entry) { return entry.key < key; }) -
         entries.begin();
}

// Moves the entries below `key` from `source` to `output`. The exponential search makes a merge
// with a sparse overlay run cost O(log gap) comparisons per overlay entry.
void MoveEntriesBelow(std::span<const Entry>& source, std::string_view key,
                      std::vector<Entry>& output) {
  std::size_t bound = 1;
  while (bound <= source.size() && source[bound - 1].key < key) bound *= 2;
  const std::size_t known = bound / 2;
  const auto moved = source.first(
      known +
      CountEntriesBelow(source.first(std::min(bound - 1, source.size())).subspan(known), key));
  output.insert(output.end(), moved.begin(), moved.end());
  source = source.subspan(moved.size());
}

Result<DecodedEntries> DecodeRun(const BlockRun& run, const KeyRange& range) {
  DecodedEntries decoded;
  if (range.empty()) return decoded;
  std::size_t entry_count = 0;
  for (const Slice& block : run.blocks) {
    if (const auto header = ParseBlockHeader(block.view())) entry_count += header->entry_count;
  }
  std::vector<Entry>& entries = decoded.entries;
  entries.reserve(std::min(entry_count, kMaxReservedEntries));
  for (const Slice& block : run.blocks) {
    if (Status status = AppendDecodedBlock(block, decoded); !status.ok()) {
      return MakeError(std::move(status));
    }
  }
  entries.resize(CountEntriesBelow(entries, range.high));
  const auto below_count = static_cast<std::ptrdiff_t>(CountEntriesBelow(entries, range.low));
  entries.erase(entries.begin(), entries.begin() + below_count);
  return decoded;
}

}  // namespace

const Entry* FindEntry(std::span<const Entry> entries, std::string_view key) {
  const std::size_t index = CountEntriesBelow(entries, key);
  return index < entries.size() && entries[index].key == key ? &entries[index] : nullptr;
}

void MergeOlderEntries(DecodedEntries& newer, DecodedEntries older) {
  if (older.entries.empty()) return;
  if (newer.entries.empty()) {
    newer = std::move(older);
    return;
  }
  std::vector<Entry> merged;
  merged.reserve(newer.entries.size() + older.entries.size());
  std::span<const Entry> newer_rest = newer.entries;
  std::span<const Entry> older_rest = older.entries;
  while (!older_rest.empty()) {
    MoveEntriesBelow(newer_rest, older_rest.front().key, merged);
    if (newer_rest.empty()) break;
    MoveEntriesBelow(older_rest, newer_rest.front().key, merged);
    if (!older_rest.empty() && older_rest.front().key == newer_rest.front().key) {
      older_rest = older_rest.subspan(1);
    }
  }
  merged.insert(merged.end(), newer_rest.begin(), newer_rest.end());
  merged.insert(merged.end(), older_rest.begin(), older_rest.end());
  newer.entries = std::move(merged);
  std::move(older.buffers.begin(), older.buffers.end(), std::back_inserter(newer.buffers));
}

Result<DecodedEntries> MergeRuns(std::span<const BlockRun> runs, const KeyRange& range) {
  if (runs.empty()) return {};
  if (runs.size() == 1) {
    const BlockRun& run = runs.front();
    return DecodeRun(run, IsBugPlanted("ignore_clip_bounds") ? range : run.clip.Intersect(range));
  }
  // The oldest run is usually the largest, so it takes part in the fewest merges.
  const std::size_t newer_count = (runs.size() + 1) / 2;
  auto merged = MergeRuns(runs.first(newer_count), range);
  if (!merged) return merged;
  auto older = MergeRuns(runs.subspan(newer_count), range);
  if (!older) return older;
  MergeOlderEntries(*merged, std::move(*older));
  return merged;
}

void RemoveTombstones(std::vector<Entry>& entries) {
  std::erase_if(entries, [](const Entry& entry) { return entry.tombstone; });
}

Result<DecodedEntries> DecodeRuns(const std::vector<BlockRun>& runs, const KeyRange& range) {
  auto merged = MergeRuns(runs, range);
  if (merged) RemoveTombstones(merged->entries);
  return merged;
}

}  // namespace rpstore
