#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "rpstore/status.h"

namespace rpstore {

inline constexpr std::uint8_t kBlockFormatVersion = 1;
// These bound the memory that decoding one block can allocate.
inline constexpr std::size_t kMaxBlockRawBytes = std::size_t{4} << 20;
inline constexpr std::size_t kMaxBlockEntries = std::size_t{1} << 16;

enum class BlockCodec : std::uint8_t { kNone, kLz4, kZstd, kColumns };

// The uncompressed part of a block. The views point into the block.
struct BlockHeader {
  BlockCodec codec = BlockCodec::kNone;
  std::uint32_t entry_count = 0;  // At least 1. Includes tombstones.
  std::uint32_t tombstone_count = 0;
  std::uint32_t raw_bytes = 0;  // The sum of all key and value sizes.
  std::string_view first_key;
  std::string_view last_key;
  std::string_view payload;
};

// Parses the header without computing the checksum. Returns kCorruption if it is malformed.
Result<BlockHeader> ParseBlockHeader(std::string_view block);
// Verifies the checksum of the whole block, then parses the header. Does not decompress.
Result<BlockHeader> VerifyBlock(std::string_view block);
// Returns the block that consists of `header`, its payload and their checksum.
std::string SerializeBlock(const BlockHeader& header);

}  // namespace rpstore
