#include "format/block_builder.h"

#include <algorithm>

#include "base/error.h"
#include "format/column/column_layout.h"
#include "format/row_layout.h"

namespace rpstore {

std::size_t CountRawBytes(std::span<const Entry> entries) {
  std::size_t raw_bytes = 0;
  for (const Entry& entry : entries) raw_bytes += entry.key.size() + entry.value.size();
  return raw_bytes;
}

Slice EncodeBlock(std::span<const Entry> entries, BlockCodec codec) {
  const std::size_t raw_bytes = CountRawBytes(entries);
  RP_CHECK(!entries.empty() && entries.size() <= kMaxBlockEntries);
  RP_CHECK(raw_bytes <= kMaxBlockRawBytes);
  if (codec == BlockCodec::kColumns &&
      (entries.size() < format::kMinColumnRows || entries.size() > format::kMaxColumnRows)) {
    codec = BlockCodec::kLz4;
  }
  std::string payload = codec == BlockCodec::kColumns ? format::EncodeColumnPayload(entries)
                                                      : format::EncodeRowPayload(entries, codec);
  if (codec != BlockCodec::kNone && payload.size() >= raw_bytes) {
    codec = BlockCodec::kNone;
    payload = format::EncodeRowPayload(entries, codec);
  }
  const auto tombstone_count = std::count_if(entries.begin(), entries.end(),
                                             [](const Entry& entry) { return entry.tombstone; });
  return Slice(SerializeBlock({.codec = codec,
                               .entry_count = static_cast<std::uint32_t>(entries.size()),
                               .tombstone_count = static_cast<std::uint32_t>(tombstone_count),
                               .raw_bytes = static_cast<std::uint32_t>(raw_bytes),
                               .first_key = entries.front().key,
                               .last_key = entries.back().key,
                               .payload = payload}));
}

std::vector<std::span<const Entry>> DivideIntoBlocks(std::span<const Entry> entries,
                                                     std::size_t block_bytes) {
  // Equal sizes avoid a small last block, which would compress badly.
  const std::size_t total_bytes = CountRawBytes(entries);
  const std::size_t block_count =
      std::max<std::size_t>(1, (total_bytes + block_bytes / 2) / block_bytes);
  const std::size_t target_bytes = total_bytes / block_count + 1;
  std::vector<std::span<const Entry>> groups;
  while (!entries.empty()) {
    const std::size_t max_count = std::min(entries.size(), format::kMaxColumnRows);
    std::size_t count = 0;
    for (std::size_t bytes = 0; count < max_count && bytes < target_bytes; ++count) {
      bytes += entries[count].key.size() + entries[count].value.size();
    }
    groups.push_back(entries.first(count));
    entries = entries.subspan(count);
  }
  return groups;
}

std::vector<Slice> EncodeBlocks(std::span<const Entry> entries, const BlockOptions& options) {
  std::vector<Slice> blocks;
  for (const auto group : DivideIntoBlocks(entries, options.block_bytes)) {
    blocks.push_back(EncodeBlock(group, options.codec));
  }
  return blocks;
}

}  // namespace rpstore
