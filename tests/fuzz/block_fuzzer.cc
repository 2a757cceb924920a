// Decodes arbitrary bytes as a block. Whatever is accepted must agree with its header, and all
// instruction sets must give the same result.

#include "base/error.h"
#include "format/block_builder.h"
#include "support/kernel_comparison.h"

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
  if (const auto header = rpstore::ParseBlockHeader(block.view())) {
    const rpstore::KeyRange inner{std::string(header->first_key) + '\0',
                                  std::string(header->last_key)};
    const auto part = rpstore::DecodeBlock(block, {.range = &inner});
    RP_CHECK(!part || rpstore::CountRawBytes(part->entries) <= header->raw_bytes);
    RP_CHECK(rpstore::DoKernelsAgree(*header, {}));
    RP_CHECK(rpstore::DoKernelsAgree(*header, {.range = &inner}));
  }
  return 0;
}
