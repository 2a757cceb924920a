#pragma once

#include <span>
#include <string>

#include "format/block.h"
#include "format/block_header.h"

// The payload of the codecs kNone, kLz4 and kZstd: entry lengths, prefix-encoded keys and values,
// as three sections that are compressed together. See docs/reference/disk-format.md.
namespace rpstore::format {

std::string EncodeRowPayload(std::span<const Entry> entries, BlockCodec codec);

// Appends the entries of `header.payload` to `output`. Returns false if the payload is malformed
// or its keys do not ascend.
bool DecodeRowPayload(const BlockHeader& header, DecodedEntries& output);

}  // namespace rpstore::format
