#include "format/block.h"

#include "base/error.h"
#include "format/block_header.h"
#include "format/buffer_pool.h"
#include "format/column/column_layout.h"
#include "format/row_layout.h"

namespace rpstore {

char* DecodedEntries::AllocateBuffer(std::size_t size_bytes) {
  std::shared_ptr<char[]> buffer = format::AllocateDecodeBuffer(size_bytes);
  char* const start = buffer.get();
  buffers.emplace_back(std::move(buffer));
  return start;
}

Status AppendDecodedBlock(const Slice& block, DecodedEntries& output) {
  const auto header = VerifyBlock(block.view());
  if (!header) return header.error();
  const std::size_t first_index = output.entries.size();
  if (first_index > 0 && output.entries.back().key >= header->first_key) {
    return MakeStatus(StatusCode::kCorruption, "the blocks of a run are not in ascending order");
  }
  const auto decode_payload = header->codec == BlockCodec::kColumns ? format::DecodeColumnPayload
                                                                    : format::DecodeRowPayload;
  if (!decode_payload(*header, output) || output.entries[first_index].key != header->first_key ||
      output.entries.back().key != header->last_key) {
    return MakeStatus(StatusCode::kCorruption,
                      "block of {} entries with codec {} has a malformed payload",
                      header->entry_count, static_cast<int>(header->codec));
  }
  return {};
}

Result<DecodedEntries> DecodeBlock(const Slice& block) {
  DecodedEntries decoded;
  if (Status status = AppendDecodedBlock(block, decoded); !status.ok()) {
    return MakeError(std::move(status));
  }
  return decoded;
}

}  // namespace rpstore
