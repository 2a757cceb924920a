#include "format/block.h"

#include <algorithm>

#include "base/buffer_pool.h"
#include "base/error.h"
#include "format/column/column_layout.h"
#include "format/column/decode_kernels.h"
#include "format/row_layout.h"

namespace rpstore {

char* DecodedEntries::AllocateBuffer(std::size_t size_bytes) {
  std::shared_ptr<char[]> buffer = AllocatePooledBuffer(size_bytes);
  char* const start = buffer.get();
  allocated_bytes += size_bytes;
  buffers.emplace_back(std::move(buffer));
  return start;
}

std::size_t CountEntriesBelow(std::span<const Entry> entries, std::string_view key) {
  return std::partition_point(entries.begin(), entries.end(),
                              [key](const Entry& entry) { return entry.key < key; }) -
         entries.begin();
}

std::span<const Entry> ClipEntries(std::span<const Entry> entries, const KeyRange& range) {
  entries = entries.first(CountEntriesBelow(entries, range.high));
  return entries.subspan(CountEntriesBelow(entries, range.low));
}

Result<std::span<const Entry>> DecodeVerifiedBlock(const BlockHeader& header, DecodeOptions options,
                                                   DecodedEntries& output) {
  if (options.range != nullptr && options.range->low <= header.first_key &&
      header.last_key < options.range->high) {
    options.range = nullptr;
  }
  const std::size_t first_index = output.entries.size();
  const bool is_decoded = header.codec == BlockCodec::kColumns
                              ? format::DecodeColumnPayload(
                                    header, options, *format::ListSupportedKernels().back(), output)
                              : format::DecodeRowPayload(header, output);
  const auto entries = std::span<const Entry>(output.entries).subspan(first_index);
  if (!is_decoded || entries.front().key != header.first_key ||
      entries.back().key != header.last_key) {
    return MakeError(StatusCode::kCorruption,
                     "block of {} entries with codec {} has a malformed payload",
                     header.entry_count, static_cast<int>(header.codec));
  }
  return options.range == nullptr ? entries : ClipEntries(entries, *options.range);
}

Result<DecodedEntries> DecodeBlock(const Slice& block, const DecodeOptions& options) {
  DecodedEntries decoded;
  const auto entries = VerifyBlock(block.view()).and_then([&](const BlockHeader& header) {
    return DecodeVerifiedBlock(header, options, decoded);
  });
  if (!entries) return MakeError(entries.error());
  return decoded;
}

}  // namespace rpstore
