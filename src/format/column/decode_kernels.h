#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "format/column/column_layout.h"
#include "format/column/row_program.h"

// The inner loops of the column decoder, once for each instruction set. They validate nothing, and
// all implementations produce the same results. See journal/vector-decoder.md.
namespace rpstore::format {

// This many accessible bytes must follow every byte sequence that a kernel reads or writes.
inline constexpr std::size_t kKernelPaddingBytes = 64;

inline constexpr std::size_t kValuesPerPrefetch = 4;

using Alphabet = std::array<std::uint8_t, kMaxAlphabetSize>;

// Loads into the L2 cache only, which leaves the L1 cache to the columns.
inline void PrefetchForLaterUse(const char* address) { __builtin_prefetch(address, 0, 2); }

struct DecodeKernels {
  // Sets each of `values` to base + min(range, the next `width` bits of `packed`). The size of
  // `values` is a multiple of kPackedBatchSize.
  void (*unpack_integers)(const char* packed, unsigned width, std::uint64_t base,
                          std::uint64_t range, std::span<std::uint64_t> values);
  // Sets each of `symbols` to the element of `alphabet` that the next `width` bits select. The size
  // of `symbols` is a multiple of kPackedBatchSize.
  void (*unpack_symbols)(const char* packed, unsigned width, const Alphabet& alphabet,
                         std::span<char> symbols);
  // Replaces each of `values`, which have at most `max_digits` (1 to 8) digits, by its
  // FormatEightDigits. This loop leaves the memory bus idle, so it also prefetches a cache line
  // for every kValuesPerPrefetch values, starting at `prefetched`.
  void (*format_digits)(std::span<std::uint64_t> values, std::size_t max_digits,
                        const char* prefetched);
  // Runs a kMix `step` for the rows from `first_row` on, which have the given `cursors`.
  void (*write_mixed_chunks)(const RowStep& step, std::size_t first_row,
                             std::span<char* const> cursors);
};

extern const DecodeKernels kPortableKernels;
// Returns nullptr if this processor lacks AVX2.
const DecodeKernels* FindAvx2Kernels();

// Returns the kernels that this processor can run, the portable ones first and the fastest last.
const std::vector<const DecodeKernels*>& ListSupportedKernels();

}  // namespace rpstore::format
