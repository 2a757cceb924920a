#include "format/column/payload_sections.h"

#include "format/column/decode_kernels.h"
#include "format/column/integer_column.h"
#include "format/compression.h"

namespace rpstore::format {

std::optional<PayloadSections> ReadPayloadSections(const BlockHeader& header,
                                                   std::pmr::memory_resource& memory) {
  ByteReader payload(header.payload);
  std::string_view columns = payload.ReadSizedBytes();
  payload.ReadBytes(kIntegerPaddingBytes);
  const auto strings_codec = static_cast<BlockCodec>(payload.ReadByte());
  const std::uint64_t strings_size = payload.ReadVarint();
  if (payload.failed() || strings_size > header.raw_bytes || header.entry_count > kMaxColumnRows) {
    return std::nullopt;
  }
  const auto allocate_padded = [&memory](std::size_t size_bytes) {
    return static_cast<char*>(memory.allocate(size_bytes + kKernelPaddingBytes));
  };
  char* const strings = allocate_padded(strings_size);
  if (!DecompressBytes(strings_codec, payload.remaining(), {strings, strings_size}))
    return std::nullopt;
  // The strings usually follow the columns as their padding.
  if (kIntegerPaddingBytes + payload.remaining().size() < kKernelPaddingBytes) {
    char* const copy = allocate_padded(columns.size());
    columns = {copy, columns.copy(copy, columns.size())};
  }
  return PayloadSections{columns, {strings, strings_size}};
}

}  // namespace rpstore::format
