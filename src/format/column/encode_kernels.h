#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "format/column/field_writer.h"

// The inner loops of the column encoder, once for each instruction set. All implementations produce
// the same results. See journal/vector-encoder.md.
namespace rpstore::format {

inline constexpr std::string_view kFieldSeparators = ",;|\t";

// The least and greatest byte at each of the first offsets of some cells, and likewise their sizes.
// Beyond the shortest cell, the bytes include those of its padding.
struct ByteBounds {
  std::array<std::uint8_t, kCellPaddingBytes> least{};
  std::array<std::uint8_t, kCellPaddingBytes> greatest{};
  std::size_t min_size = 0;
  std::size_t max_size = 0;

  bool operator==(const ByteBounds&) const = default;
};

struct IntegerBounds {
  std::uint64_t minimum = 0;
  std::uint64_t maximum = 0;

  bool operator==(const IntegerBounds&) const = default;
};

// Each requires at least one cell or value.
struct EncodeKernels {
  // Sets each of `counts` to the number of kFieldSeparators in its cell, modulo 256.
  void (*count_separators)(Cells cells, std::uint8_t* counts);
  ByteBounds (*find_byte_bounds)(Cells cells);
  // Sets each of `values` to the number in the first `digit_count` (1 to 8) bytes of its cell.
  void (*parse_numbers)(Cells cells, unsigned digit_count, std::uint64_t* values);
  // Requires values below 2^63.
  IntegerBounds (*find_integer_bounds)(std::span<const std::uint64_t> values);
  // Writes the index in `alphabet` of each of `symbols` in `width` (0 to 6) bits, or returns false
  // if one is missing. The size of `symbols` is a multiple of kPackedBatchSize, and 8 accessible
  // bytes must follow the output.
  bool (*pack_symbols)(std::string_view symbols, std::string_view alphabet, unsigned width,
                       char* packed);
};

extern const EncodeKernels kPortableEncodeKernels;
// Returns nullptr if this processor lacks AVX2.
const EncodeKernels* FindAvx2EncodeKernels();
// Returns the fastest kernels that this processor can run.
const EncodeKernels& GetEncodeKernels();

}  // namespace rpstore::format
