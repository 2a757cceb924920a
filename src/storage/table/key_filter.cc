#include "storage/table/key_filter.h"

#include <algorithm>

#include "format/block_builder.h"
#include "format/commit_time_column.h"
#include "storage/table/table_contents.h"

namespace rpstore::storage {
namespace {

constexpr std::size_t kMaxInlineFilteredBlocks = 8;

// Leaves an empty slice if no entry of the block matches `filter`.
Status FilterBlock(BlockRun& run, std::size_t index, const KeyFilter& filter) {
  Slice& block = run.blocks[index];
  auto decoded = DecodeBlockWithTimes(block, run.GetCommitTimeColumn(index));
  if (!decoded) return decoded.error();
  std::vector<Entry>& entries = decoded->entries;
  const auto is_hidden = [&filter](const Entry& entry) { return !filter.Matches(entry.key); };
  if (std::erase_if(entries, is_hidden) == 0) return {};
  block = entries.empty() ? Slice() : EncodeBlock(entries, kStoredCodec);
  if (!run.commit_time_columns.empty()) {
    run.commit_time_columns[index] = EncodeCommitTimes(block, entries);
  }
  return {};
}

}  // namespace

Timestamp GetKeyTime(std::string_view key) {
  const std::optional<DecodedKey> decoded = DecodeKey(key);
  return decoded ? decoded->time : Timestamp::max();
}

bool KeyFilter::IsExpired(std::string_view key) const {
  const Timestamp time = GetKeyTime(key);
  return time < min_time ||
         std::any_of(slot_cutoffs.begin(), slot_cutoffs.end(), [&](const SlotCutoff& cutoff) {
           return time < cutoff.min_time && cutoff.slots.Contains(key);
         });
}

// All codec keys between two keys of one route are on that route, in time order.
bool KeyFilter::MayHideKeys(std::string_view first_key, std::string_view last_key) const {
  if (MatchesAll()) return false;
  if (!slots.IsAll()) return true;
  const std::optional<DecodedKey> first = DecodeKey(first_key);
  const std::optional<DecodedKey> last = DecodeKey(last_key);
  return !first || !last || first->route != last->route || first->time < min_time ||
         std::any_of(
             slot_cutoffs.begin(), slot_cutoffs.end(),
             [time = first->time](const SlotCutoff& cutoff) { return time < cutoff.min_time; });
}

KeyFilter KeyFilter::Intersect(const KeyFilter& other) const {
  KeyFilter result{std::max(min_time, other.min_time), slots & other.slots, slot_cutoffs};
  result.slot_cutoffs.insert(result.slot_cutoffs.end(), other.slot_cutoffs.begin(),
                             other.slot_cutoffs.end());
  std::erase_if(result.slot_cutoffs, [&](const SlotCutoff& cutoff) {
    return cutoff.min_time <= result.min_time || !cutoff.slots.Overlaps(result.slots);
  });
  return result;
}

Status UnfilteredRuns::ApplyFilters(IoMode mode) {
  std::vector<std::pair<std::size_t, std::size_t>> candidates;  // Indexes of a run and its block.
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (filters[index].MatchesAll()) continue;
    for (std::size_t block_index = 0; block_index < runs[index].blocks.size(); ++block_index) {
      const auto header = ParseBlockHeader(runs[index].blocks[block_index].view());
      if (!header) return header.error();
      if (filters[index].MayHideKeys(header->first_key, header->last_key)) {
        candidates.emplace_back(index, block_index);
      }
    }
  }
  if (candidates.empty()) return {};
  if (mode == IoMode::kCachedOnly && candidates.size() > kMaxInlineFilteredBlocks) {
    return {StatusCode::kUnavailable, "not filtered"};
  }
  Status status;
  for (const auto& [index, block_index] : candidates) {
    if (status.ok()) status = FilterBlock(runs[index], block_index, filters[index]);
  }
  for (BlockRun& run : runs) RemoveEmptyBlocks(run);
  return status;
}

}  // namespace rpstore::storage
