#include "format/column/decode_kernels.h"

#include <algorithm>
#include <utility>

#include "format/byte_coding.h"
#include "format/column/decimal.h"
#include "format/column/integer_column.h"

namespace rpstore::format {
namespace {

// With a constant width, every offset and shift of a batch is a constant too.
template <std::size_t kWidth>
void UnpackIntegersOfWidth(const char* packed, std::uint64_t base, std::uint64_t range,
                           std::span<std::uint64_t> values) {
  constexpr std::uint64_t kMask = (std::uint64_t{1} << kWidth) - 1;
  for (std::size_t start = 0; start < values.size(); start += kPackedBatchSize, packed += kWidth) {
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kPackedBatchSize; ++index) {
      const auto word = LoadInteger<std::uint64_t>(packed + index * kWidth / 8);
      values[start + index] = base + std::min(range, word >> (index * kWidth % 8) & kMask);
    }
  }
}

void UnpackIntegers(const char* packed, unsigned width, std::uint64_t base, std::uint64_t range,
                    std::span<std::uint64_t> values) {
  static constexpr auto kUnpackers = []<std::size_t... kWidths>(std::index_sequence<kWidths...>) {
    return std::array{UnpackIntegersOfWidth<kWidths>...};
  }
  (std::make_index_sequence<kMaxIntegerBits + 1>());
  kUnpackers[width](packed, base, range, values);
}

// Expands each kWidth bytes of `packed` into eight symbols, two at a time.
template <std::size_t kWidth>
void UnpackSymbolsOfWidth(const char* packed, const Alphabet& alphabet, std::span<char> symbols) {
  constexpr std::size_t kCodeCount = std::size_t{1} << kWidth;
  std::array<std::uint16_t, kCodeCount * kCodeCount> pairs;
  for (std::size_t second = 0; second < kCodeCount; ++second) {
    const std::uint16_t high_byte = alphabet[second] << 8;
    for (std::size_t first = 0; first < kCodeCount; ++first) {
      pairs[second * kCodeCount + first] = alphabet[first] | high_byte;
    }
  }
  for (char* output = symbols.data(); output != symbols.data() + symbols.size();
       output += 8, packed += kWidth) {
    const auto codes = LoadInteger<std::uint64_t>(packed);
#pragma GCC unroll 4
    for (std::size_t index = 0; index < 8; index += 2) {
      std::memcpy(output + index, &pairs[(codes >> (index * kWidth)) % pairs.size()], 2);
    }
  }
}

void UnpackSymbols(const char* packed, unsigned width, const Alphabet& alphabet,
                   std::span<char> symbols) {
  static constexpr std::array kUnpackers = {UnpackSymbolsOfWidth<0>, UnpackSymbolsOfWidth<1>,
                                            UnpackSymbolsOfWidth<2>, UnpackSymbolsOfWidth<3>,
                                            UnpackSymbolsOfWidth<4>, UnpackSymbolsOfWidth<5>,
                                            UnpackSymbolsOfWidth<6>};
  kUnpackers[width](packed, alphabet, symbols);
}

void FormatDigits(std::span<std::uint64_t> values, std::size_t /*max_digits*/,
                  const char* prefetched) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    PrefetchForLaterUse(prefetched + index * (kCacheLineBytes / kValuesPerPrefetch));
    values[index] = FormatEightDigits(values[index]);
  }
}

// Each part overwrites the surplus of the previous one.
void WriteMixedChunks(const RowStep& step, std::size_t first_row, std::span<char* const> cursors) {
  const std::size_t offset = step.output_offset;
  const auto constants = LoadInteger<std::array<char, kChunkBytes>>(step.constants.data());
  for (char* const cursor : cursors) std::memcpy(cursor + offset, &constants, sizeof(constants));
  for (const RowStep::Word word : step.words) {
    if (word.size == 0) break;
    const std::size_t end = word.position + word.size;
    const auto next_constants = LoadInteger<std::uint64_t>(&step.constants[end]);
    const std::uint64_t* value = word.values + first_row;
    for (char* const cursor : cursors) {
      const std::uint64_t bytes = *value++ >> (8 * word.first_byte);
      std::memcpy(cursor + offset + word.position, &bytes, sizeof(bytes));
      std::memcpy(cursor + offset + end, &next_constants, sizeof(next_constants));
    }
  }
}

}  // namespace

const DecodeKernels kPortableKernels = {UnpackIntegers, UnpackSymbols, FormatDigits,
                                        WriteMixedChunks};

const std::vector<const DecodeKernels*>& ListSupportedKernels() {
  // Never destroyed, because other threads may still decode during exit.
  static const auto* const supported = [] {
    auto* const kernels = new std::vector{&kPortableKernels};
    if (const DecodeKernels* avx2_kernels = FindAvx2Kernels()) kernels->push_back(avx2_kernels);
    return kernels;
  }();
  return *supported;
}

}  // namespace rpstore::format
