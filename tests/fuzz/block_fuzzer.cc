// Decodes arbitrary bytes as a block. Whatever is accepted must agree with its header.

#include "base/error.h"
#include "format/block_builder.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const rpstore::Slice block(std::string(data, data + size));
  if (const auto decoded = rpstore::DecodeBlock(block)) {
    const rpstore::BlockHeader header = rpstore::ParseBlockHeader(block.view()).value();
    const std::vector<rpstore::Entry>& entries = decoded->entries;
    RP_CHECK(entries.size() == header.entry_count);
    RP_CHECK(rpstore::CountRawBytes(entries) == header.raw_bytes);
    const rpstore::Slice encoded = rpstore::EncodeBlock(entries, rpstore::BlockCodec::kNone);
    RP_CHECK(rpstore::DecodeBlock(encoded).value().entries == entries);
  }
  return 0;
}
