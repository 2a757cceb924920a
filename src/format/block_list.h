#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/block.h"

// A block list is the form in which a bulk write travels to its leader and through the log: one or
// more blocks with ascending keys and no tombstone, each preceded by its size as a varint.
namespace rpstore {

// The limits on all block lists of one request, which bound the cost of decoding it.
inline constexpr std::size_t kMaxBlockListRawBytes = std::size_t{4} << 20;
inline constexpr std::size_t kMaxBlockListRecords = std::size_t{1} << 15;

struct ListedBlock {
  std::string_view element;  // With its size, so adjacent elements form a block list.
  std::string_view block;
  BlockHeader header;
};

// Views into a block list. Never empty.
using ListedBlocks = std::vector<ListedBlock>;

// `entries` must not be empty, and must have ascending keys and no tombstone.
std::string EncodeBlockList(std::span<const Entry> entries);

// Parses the headers without verifying a checksum. Returns kInvalidArgument if one is malformed.
Result<ListedBlocks> ParseBlockList(std::string_view list);

// Verifies and decodes untrusted blocks. Returns kInvalidArgument unless all keys ascend, every key
// and value is within its limits, no entry is a tombstone, and each header describes its payload.
Status ValidateBlockList(std::span<const ListedBlock> blocks);
// Calls `visit` for each record of validated blocks, in order. A record is valid during its call.
void VisitListedRecords(std::span<const ListedBlock> blocks, const DecodeOptions& options,
                        absl::FunctionRef<void(const Entry&)> visit);

// These require adjacent elements of one list, at least one.
std::string_view GetListBytes(std::span<const ListedBlock> blocks);
// Returns the smallest range that contains every key.
KeyRange GetListBounds(std::span<const ListedBlock> blocks);
std::size_t CountListRecords(std::span<const ListedBlock> blocks);
std::size_t CountListRawBytes(std::span<const ListedBlock> blocks);
// Returns a run of the blocks, which lie in `buffer`.
BlockRun ConvertListToRun(std::span<const ListedBlock> blocks, const Slice& buffer);

}  // namespace rpstore
