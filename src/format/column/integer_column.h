#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "format/byte_coding.h"

// Bit-packed sequences of integers: offsets from the minimum, or differences between neighbors if
// those are smaller.
namespace rpstore::format {

struct DecodeKernels;

inline constexpr int kMaxIntegerBits = 56;
// This many unused bytes follow the columns of a block.
inline constexpr std::size_t kIntegerPaddingBytes = 8;

// Integers are packed and unpacked in batches of eight, which fill a whole number of bytes.
inline constexpr std::size_t kPackedBatchSize = 8;
constexpr std::size_t GetPaddedCount(std::size_t count) {
  return (count + kPackedBatchSize - 1) / kPackedBatchSize * kPackedBatchSize;
}

// `values` must be non-empty and below 2^kMaxIntegerBits. They are overwritten.
void AppendIntegers(std::span<std::uint64_t> values, std::string& output);

// The `count` rows from `first` on, of a column of `row_count` rows.
struct RowSelection {
  std::size_t row_count = 0;
  std::size_t first = 0;
  std::size_t count = 0;
};

// The selected values of a column, and bounds that all of them obey.
struct IntegerColumn {
  std::uint64_t* values = nullptr;
  std::uint64_t min = 0;
  std::uint64_t max = 0;
};

// Reads a column from untrusted input, which kKernelPaddingBytes must follow, into `values`, which
// must have room for GetPaddedCount(rows.row_count). Returns nothing if the column is malformed, or
// if its bounds reach `limit`.
std::optional<IntegerColumn> ReadIntegers(ByteReader& reader, std::uint64_t limit,
                                          RowSelection rows, const DecodeKernels& kernels,
                                          std::uint64_t* values);

// Returns at least kMaxIntegerBits bits of `packed`, from `first_bit` on.
inline std::uint64_t LoadBits(const char* packed, std::size_t first_bit) {
  return LoadInteger<std::uint64_t>(packed + first_bit / 8) >> first_bit % 8;
}

// A valid column that has not been unpacked.
struct PackedIntegers {
  // Requires !has_deltas.
  std::uint64_t GetOffsetValue(std::size_t index) const {
    const std::uint64_t mask = (std::uint64_t{1} << width) - 1;
    return min + std::min(max - min, LoadBits(packed, index * width) & mask);
  }

  std::string_view encoded;  // The input of ReadIntegers.
  const char* packed = nullptr;
  const std::uint64_t* unpacked = nullptr;  // For the user to set.
  std::uint64_t min = 0;
  std::uint64_t max = 0;
  std::uint32_t count = 0;
  std::uint8_t width = 0;
  bool has_deltas = false;
};

// Skips a column of `count` rows, and describes it in `column`. Fails where ReadIntegers does.
bool LocateIntegers(ByteReader& reader, std::uint64_t limit, std::size_t count,
                    PackedIntegers& column);

}  // namespace rpstore::format
