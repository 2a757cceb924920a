#include "storage/expiry.h"

#include "format/block_builder.h"
#include "storage/table_contents.h"

namespace rpstore::storage {
namespace {

constexpr std::size_t kMaxInlineFilteredBlocks = 8;

}  // namespace

Timestamp GetKeyTime(std::string_view key) {
  const std::optional<DecodedKey> decoded = DecodeKey(key);
  return decoded ? decoded->time : Timestamp::max();
}

void ExpiryFilter::FilterEntries(std::vector<Entry>& entries) const {
  if (!is_active()) return;
  std::erase_if(entries, [this](const Entry& entry) { return IsExpired(entry.key); });
}

Status ExpiryFilter::FilterRuns(std::vector<BlockRun>& runs, IoMode mode) const {
  if (!is_active()) return {};
  std::vector<Slice*> candidates;
  for (BlockRun& run : runs) {
    for (Slice& block : run.blocks) {
      const auto header = ParseBlockHeader(block.view());
      if (!header) return header.error();
      if (MayHaveExpiredKeys(header->first_key, header->last_key)) candidates.push_back(&block);
    }
  }
  if (mode == IoMode::kCachedOnly && candidates.size() > kMaxInlineFilteredBlocks) {
    return {StatusCode::kUnavailable, "not filtered"};
  }
  for (Slice* block : candidates) {
    auto decoded = DecodeBlock(*block);
    if (!decoded) return decoded.error();
    std::vector<Entry>& entries = decoded->entries;
    const std::size_t entry_count = entries.size();
    FilterEntries(entries);
    if (entries.size() == entry_count) continue;
    *block = entries.empty() ? Slice() : EncodeBlock(entries, kStoredCodec);
  }
  for (BlockRun& run : runs) std::erase_if(run.blocks, std::mem_fn(&Slice::empty));
  return {};
}

// All codec keys between two keys of one route are on that route, in time order.
bool ExpiryFilter::MayHaveExpiredKeys(std::string_view first_key, std::string_view last_key) const {
  const std::optional<DecodedKey> first = DecodeKey(first_key);
  const std::optional<DecodedKey> last = DecodeKey(last_key);
  return !first || !last || first->route != last->route || first->time < cutoff_;
}

}  // namespace rpstore::storage
