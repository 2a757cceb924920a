#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "format/byte_coding.h"

// Bit-packed sequences of integers: offsets from the minimum, or differences between neighbors if
// those are smaller.
namespace rpstore::format {

inline constexpr int kMaxIntegerBits = 56;
// Decoding loads whole words, so this many readable bytes must follow the reader's input.
inline constexpr std::size_t kIntegerPaddingBytes = 8;

// `values` must be non-empty and below 2^kMaxIntegerBits. They are overwritten.
void AppendIntegers(std::span<std::uint64_t> values, std::string& output);

// Fills `values` from untrusted input. Returns false if it is malformed. On success every value is
// below `limit`.
bool ReadIntegers(ByteReader& reader, std::uint64_t limit, std::span<std::uint64_t> values);

}  // namespace rpstore::format
