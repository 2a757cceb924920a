#include "format/block_list.h"

#include "base/error.h"
#include "format/block_builder.h"
#include "format/byte_coding.h"
#include "rpstore/limits.h"

namespace rpstore {
namespace {

Status ValidateEntries(const BlockHeader& header, std::span<const Entry> entries) {
  for (const Entry& entry : entries) {
    if (entry.tombstone) return {StatusCode::kInvalidArgument, "an entry is a tombstone"};
    if (entry.key.empty() || entry.key.size() > kMaxKeyBytes) return ValidateKey(entry.key);
    if (entry.value.size() > kMaxValueBytes) return ValidateValue(entry.value);
  }
  if (header.tombstone_count != 0 || header.raw_bytes != CountRawBytes(entries)) {
    return {StatusCode::kInvalidArgument, "the header's counts differ from those of the payload"};
  }
  return Status::Ok();
}

// Decoding one block at a time keeps the output in the processor's cache.
Status ValidateBlock(const ListedBlock& listed) {
  DecodedEntries output;
  const auto entries = VerifyBlock(listed.block).and_then([&](const BlockHeader& header) {
    return DecodeVerifiedBlock(header, {}, output);
  });
  return entries ? ValidateEntries(listed.header, *entries) : entries.error();
}

}  // namespace

std::string EncodeBlockList(std::span<const Entry> entries) {
  std::string list;
  for (const Slice& block : EncodeBlocks(entries, {.codec = BlockCodec::kColumns})) {
    format::AppendSizedBytes(list, block.view());
  }
  return list;
}

Result<ListedBlocks> ParseBlockList(std::string_view list) {
  constexpr std::size_t kUsualBlockCount = 16;
  ListedBlocks blocks;
  blocks.reserve(kUsualBlockCount);
  format::ByteReader reader(list);
  do {
    const std::string_view start = reader.remaining();
    const std::string_view block = reader.ReadSizedBytes();
    const Result<BlockHeader> header = ParseBlockHeader(block);
    if (!header) {
      return MakeError(StatusCode::kInvalidArgument, "block {} of a block list: {}", blocks.size(),
                       header.error().message());
    }
    if (blocks.size() == kMaxBlockListRecords ||
        (!blocks.empty() && header->first_key <= blocks.back().header.last_key)) {
      return MakeError(
          StatusCode::kInvalidArgument,
          "block {} of a block list is out of order or exceeds the limit of {} records",
          blocks.size(), kMaxBlockListRecords);
    }
    blocks.push_back({start.substr(0, start.size() - reader.remaining().size()), block, *header});
  } while (!reader.remaining().empty());
  return blocks;
}

Status ValidateBlockList(std::span<const ListedBlock> blocks) {
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (const Status status = ValidateBlock(blocks[index]); !status.ok()) {
      return MakeStatus(StatusCode::kInvalidArgument, "block {} of a block list: {}", index,
                        status.message());
    }
  }
  return Status::Ok();
}

void VisitListedRecords(std::span<const ListedBlock> blocks, const DecodeOptions& options,
                        absl::FunctionRef<void(const Entry&)> visit) {
  for (const ListedBlock& listed : blocks) {
    DecodedEntries decoded;
    const std::span<const Entry> entries =
        DecodeVerifiedBlock(listed.header, options, decoded).value();
    for (const Entry& entry : entries) visit(entry);
  }
}

std::string_view GetListBytes(std::span<const ListedBlock> blocks) {
  return {blocks.front().element.begin(), blocks.back().element.end()};
}

KeyRange GetListBounds(std::span<const ListedBlock> blocks) {
  return {std::string(blocks.front().header.first_key),
          KeyRange::ForKey(blocks.back().header.last_key).high};
}

std::size_t CountListRecords(std::span<const ListedBlock> blocks) {
  std::size_t record_count = 0;
  for (const ListedBlock& listed : blocks) record_count += listed.header.entry_count;
  return record_count;
}

std::size_t CountListRawBytes(std::span<const ListedBlock> blocks) {
  std::size_t raw_bytes = 0;
  for (const ListedBlock& listed : blocks) raw_bytes += listed.header.raw_bytes;
  return raw_bytes;
}

BlockRun ConvertListToRun(std::span<const ListedBlock> blocks, const Slice& buffer) {
  BlockRun run{GetListBounds(blocks)};
  for (const ListedBlock& listed : blocks) {
    run.blocks.push_back(
        buffer.GetSubslice(listed.block.data() - buffer.data(), listed.block.size()));
  }
  return run;
}

}  // namespace rpstore
