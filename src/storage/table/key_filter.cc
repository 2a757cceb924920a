#include "storage/table/key_filter.h"

#include <algorithm>

#include "format/block_builder.h"
#include "storage/table/table_contents.h"

namespace rpstore::storage {
namespace {

constexpr std::size_t kMaxInlineFilteredBlocks = 8;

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
  std::vector<std::pair<Slice*, KeyFilter>> candidates;
  for (std::size_t index = 0; index < runs.size(); ++index) {
    if (filters[index].MatchesAll()) continue;
    for (Slice& block : runs[index].blocks) {
      const auto header = ParseBlockHeader(block.view());
      if (!header) return header.error();
      if (filters[index].MayHideKeys(header->first_key, header->last_key)) {
        candidates.emplace_back(&block, filters[index]);
      }
    }
  }
  if (candidates.empty()) return {};
  if (mode == IoMode::kCachedOnly && candidates.size() > kMaxInlineFilteredBlocks) {
    return {StatusCode::kUnavailable, "not filtered"};
  }
  for (const auto& [block, filter] : candidates) {
    auto decoded = DecodeBlock(*block);
    if (!decoded) return decoded.error();
    std::vector<Entry>& entries = decoded->entries;
    const auto is_hidden = [&filter = filter](const Entry& entry) {
      return !filter.Matches(entry.key);
    };
    if (std::erase_if(entries, is_hidden) == 0) continue;
    *block = entries.empty() ? Slice() : EncodeBlock(entries, kStoredCodec);
  }
  for (BlockRun& run : runs) std::erase_if(run.blocks, std::mem_fn(&Slice::empty));
  return {};
}

}  // namespace rpstore::storage
