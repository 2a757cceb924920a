#include "format/column/encode_kernels.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "format/byte_coding.h"
#include "format/column/decimal.h"
#include "format/column/integer_column.h"

namespace rpstore::format {
namespace {

using Bytes = std::uint8_t __attribute__((vector_size(16)));

std::uint8_t CountCellSeparators(std::string_view cell) {
  constexpr Bytes kOffsets = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  Bytes counts = {};  // They wrap around.
  const auto match_separators = [&cell] {
    const auto text = LoadInteger<Bytes>(cell.data());
    Bytes matches = {};
#pragma GCC unroll 4
    for (const std::uint8_t separator : kFieldSeparators)
      matches |= std::bit_cast<Bytes>(text == separator);
    return matches;
  };
  for (; cell.size() >= sizeof(Bytes); cell.remove_prefix(sizeof(Bytes)))
    counts -= match_separators();
  counts -=
      match_separators() & std::bit_cast<Bytes>(kOffsets < static_cast<std::uint8_t>(cell.size()));
  std::uint8_t count = 0;
  for (const std::uint8_t part : std::bit_cast<std::array<std::uint8_t, sizeof(Bytes)>>(counts))
    count += part;
  return count;
}

void CountSeparators(Cells cells, std::uint8_t* counts) {
  std::ranges::transform(cells, counts, CountCellSeparators);
}

ByteBounds FindByteBounds(Cells cells) {
  constexpr std::size_t kVectorCount = kCellPaddingBytes / sizeof(Bytes);
  Bytes least[kVectorCount];
  Bytes greatest[kVectorCount] = {};
  std::memset(least, 0xFF, sizeof(least));
  std::size_t min_size = SIZE_MAX;
  std::size_t max_size = 0;
  for (const std::string_view cell : cells) {
    min_size = std::min(min_size, cell.size());
    max_size = std::max(max_size, cell.size());
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      const auto bytes = LoadInteger<Bytes>(cell.data() + index * sizeof(Bytes));
      least[index] = bytes < least[index] ? bytes : least[index];
      greatest[index] = bytes > greatest[index] ? bytes : greatest[index];
    }
  }
  ByteBounds bounds{.min_size = min_size, .max_size = max_size};
  std::memcpy(bounds.least.data(), least, sizeof(least));
  std::memcpy(bounds.greatest.data(), greatest, sizeof(greatest));
  return bounds;
}

void ParseNumbers(Cells cells, unsigned digit_count, std::uint64_t* values) {
  std::ranges::transform(cells, values, [digit_count](std::string_view cell) {
    return ParseDigits(LoadInteger<std::uint64_t>(cell.data()), digit_count);
  });
}

IntegerBounds FindIntegerBounds(std::span<const std::uint64_t> values) {
  IntegerBounds bounds{values.front(), values.front()};
  for (const std::uint64_t value : values) {
    bounds.minimum = std::min(bounds.minimum, value);
    bounds.maximum = std::max(bounds.maximum, value);
  }
  return bounds;
}

template <std::size_t kWidth>
bool PackSymbolsOfWidth(std::string_view symbols, std::string_view alphabet, char* packed) {
  // The code of a missing symbol sets the top bit of its batch, wherever it is shifted to.
  std::array<std::uint64_t, 256> codes;
  codes.fill(~std::uint64_t{0});
  for (std::size_t code = 0; code < alphabet.size(); ++code) {
    codes[static_cast<std::uint8_t>(alphabet[code])] = code;
  }
  std::uint64_t all_bits = 0;
  for (; !symbols.empty(); symbols.remove_prefix(kPackedBatchSize), packed += kWidth) {
    std::uint64_t bits = 0;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kPackedBatchSize; ++index) {
      bits |= codes[static_cast<std::uint8_t>(symbols[index])] << (index * kWidth);
    }
    std::memcpy(packed, &bits, sizeof(bits));
    all_bits |= bits;
  }
  return all_bits >> 63 == 0;
}

bool PackSymbols(std::string_view symbols, std::string_view alphabet, unsigned width,
                 char* packed) {
  static constexpr std::array kPackers = {
      PackSymbolsOfWidth<0>, PackSymbolsOfWidth<1>, PackSymbolsOfWidth<2>, PackSymbolsOfWidth<3>,
      PackSymbolsOfWidth<4>, PackSymbolsOfWidth<5>, PackSymbolsOfWidth<6>};
  return kPackers[width](symbols, alphabet, packed);
}

}  // namespace

const EncodeKernels kPortableEncodeKernels = {CountSeparators, FindByteBounds, ParseNumbers,
                                              FindIntegerBounds, PackSymbols};

const EncodeKernels& GetEncodeKernels() {
  static const EncodeKernels* const kAvx2Kernels = FindAvx2EncodeKernels();
  return kAvx2Kernels != nullptr ? *kAvx2Kernels : kPortableEncodeKernels;
}

}  // namespace rpstore::format
