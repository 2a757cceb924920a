#pragma once

#include <span>
#include <string>
#include <string_view>

#include "format/block_header.h"

namespace rpstore::format {

// Appends `input`, compressed with `codec` (kNone, kLz4 or kZstd), to `output`. Thread-safe.
void AppendCompressed(BlockCodec codec, std::string_view input, std::string& output);

// Returns whether untrusted `input` decompressed to exactly the size of `output`. Thread-safe.
bool DecompressBytes(BlockCodec codec, std::string_view input, std::span<char> output);

}  // namespace rpstore::format
