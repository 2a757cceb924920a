#pragma once

#include <span>
#include <vector>

#include "format/block.h"
#include "format/block_header.h"

namespace rpstore {

// In this file `entries` must have strictly ascending keys, and a tombstone an empty value. All
// functions are thread-safe.

struct BlockOptions {
  BlockCodec codec = BlockCodec::kLz4;
  std::size_t block_bytes = std::size_t{32} << 10;  // Target raw size; at most 1 MiB.
};

// Encodes one block of at least one entry, within the limits in block_header.h. Entries that
// `codec` does not shrink are stored with kNone, and too few or too many for kColumns with kLz4.
Slice EncodeBlock(std::span<const Entry> entries, BlockCodec codec);

// Divides `entries` into consecutive groups of about `block_bytes` raw bytes each.
std::vector<std::span<const Entry>> DivideIntoBlocks(std::span<const Entry> entries,
                                                     std::size_t block_bytes);

// Encodes any number of entries as the blocks of one run.
std::vector<Slice> EncodeBlocks(std::span<const Entry> entries, const BlockOptions& options = {});

// Returns the sum of the key and value sizes.
std::size_t CountRawBytes(std::span<const Entry> entries);

}  // namespace rpstore
