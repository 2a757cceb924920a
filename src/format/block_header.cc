#include "format/block_header.h"

#include "base/checksum.h"
#include "base/error.h"
#include "format/byte_coding.h"

namespace rpstore {
namespace {

constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);
constexpr std::size_t kMaxFixedFieldBytes = 32;

}  // namespace

Result<BlockHeader> ParseBlockHeader(std::string_view block) {
  format::ByteReader reader(block);
  reader.ReadBytes(kChecksumBytes);
  const std::uint8_t version = reader.ReadByte();
  if (version != kBlockFormatVersion) {
    return MakeError(StatusCode::kCorruption, "block has format version {}, expected {}", version,
                     kBlockFormatVersion);
  }
  BlockHeader header;
  header.codec = static_cast<BlockCodec>(reader.ReadByte());
  const std::uint64_t entry_count = reader.ReadVarint();
  const std::uint64_t tombstone_count = reader.ReadVarint();
  const std::uint64_t raw_bytes = reader.ReadVarint();
  header.first_key = reader.ReadSizedBytes();
  header.last_key = entry_count == 1 ? header.first_key : reader.ReadSizedBytes();
  header.payload = reader.remaining();
  if (reader.failed() || entry_count == 0 || entry_count > kMaxBlockEntries ||
      tombstone_count > entry_count || raw_bytes > kMaxBlockRawBytes ||
      header.first_key > header.last_key) {
    return MakeError(StatusCode::kCorruption, "block of {} bytes has a malformed header",
                     block.size());
  }
  header.entry_count = static_cast<std::uint32_t>(entry_count);
  header.tombstone_count = static_cast<std::uint32_t>(tombstone_count);
  header.raw_bytes = static_cast<std::uint32_t>(raw_bytes);
  return header;
}

Result<BlockHeader> VerifyBlock(std::string_view block) {
  if (block.size() < kChecksumBytes || format::LoadInteger<std::uint64_t>(block.data()) !=
                                           ComputeChecksum(block.substr(kChecksumBytes))) {
    return MakeError(StatusCode::kCorruption, "checksum mismatch in a block of {} bytes",
                     block.size());
  }
  return ParseBlockHeader(block);
}

std::string SerializeBlock(const BlockHeader& header) {
  std::string block;
  block.reserve(kMaxFixedFieldBytes + header.first_key.size() + header.last_key.size() +
                header.payload.size());
  block.resize(kChecksumBytes);
  block.push_back(static_cast<char>(kBlockFormatVersion));
  block.push_back(static_cast<char>(header.codec));
  format::AppendVarint(block, header.entry_count);
  format::AppendVarint(block, header.tombstone_count);
  format::AppendVarint(block, header.raw_bytes);
  format::AppendSizedBytes(block, header.first_key);
  if (header.entry_count != 1) format::AppendSizedBytes(block, header.last_key);
  block.append(header.payload);
  const std::uint64_t checksum = ComputeChecksum(std::string_view(block).substr(kChecksumBytes));
  std::memcpy(block.data(), &checksum, kChecksumBytes);
  return block;
}

}  // namespace rpstore
