#include "format/column/encode_kernels.h"

#ifdef __x86_64__

#include <algorithm>
#include <cstring>

#include "format/byte_coding.h"
#include "format/column/avx2.h"
#include "format/column/decimal.h"
#include "format/column/decode_kernels.h"
#include "format/column/integer_column.h"

namespace rpstore::format {
namespace {

constexpr std::size_t kVectorBytes = sizeof(__m256i);

RP_AVX2 inline std::uint64_t MatchSeparators(const char* text) {
  const __m256i bytes = LoadVector(text);
  __m256i matches = _mm256_setzero_si256();
#pragma GCC unroll 4
  for (const char separator : kFieldSeparators)
    matches |= _mm256_cmpeq_epi8(bytes, _mm256_set1_epi8(separator));
  return static_cast<std::uint32_t>(_mm256_movemask_epi8(matches));
}

// Steps of two vectors make the trip count, and thus its branch, the same for most cells.
RP_AVX2 void CountSeparators(Cells cells, std::uint8_t* counts) {
  constexpr std::size_t kStepBytes = 2 * kVectorBytes;
  static_assert(kStepBytes <= kCellPaddingBytes);
  for (std::string_view cell : cells) {
    for (int count = 0;; cell.remove_prefix(kStepBytes)) {
      const std::uint64_t matches =
          MatchSeparators(cell.data()) | MatchSeparators(cell.data() + kVectorBytes) << 32;
      if (cell.size() < kStepBytes) {
        *counts++ = count + __builtin_popcountll(matches & ((std::uint64_t{1} << cell.size()) - 1));
        break;
      }
      count += __builtin_popcountll(matches);
    }
  }
}

RP_AVX2 ByteBounds FindByteBounds(Cells cells) {
  static_assert(kCellPaddingBytes == 2 * kVectorBytes);
  __m256i least[2] = {_mm256_set1_epi8(-1), _mm256_set1_epi8(-1)};
  __m256i greatest[2] = {};
  std::size_t min_size = SIZE_MAX;
  std::size_t max_size = 0;
  for (const std::string_view cell : cells) {
    min_size = std::min(min_size, cell.size());
    max_size = std::max(max_size, cell.size());
#pragma GCC unroll 2
    for (std::size_t index = 0; index < 2; ++index) {
      const __m256i bytes = LoadVector(cell.data() + index * kVectorBytes);
      least[index] = _mm256_min_epu8(least[index], bytes);
      greatest[index] = _mm256_max_epu8(greatest[index], bytes);
    }
  }
  ByteBounds bounds{.min_size = min_size, .max_size = max_size};
  std::memcpy(bounds.least.data(), least, sizeof(least));
  std::memcpy(bounds.greatest.data(), greatest, sizeof(greatest));
  return bounds;
}

RP_AVX2 void ParseNumbers(Cells cells, unsigned digit_count, std::uint64_t* values) {
  const __m128i shift = _mm_cvtsi32_si128(static_cast<int>(8 * (8 - digit_count)));
  for (; cells.size() >= kLaneCount; cells = cells.subspan(kLaneCount), values += kLaneCount) {
    const __m256i text = _mm256_setr_epi64x(
        LoadInteger<std::int64_t>(cells[0].data()), LoadInteger<std::int64_t>(cells[1].data()),
        LoadInteger<std::int64_t>(cells[2].data()), LoadInteger<std::int64_t>(cells[3].data()));
    const __m256i digits = _mm256_sll_epi64(text & _mm256_set1_epi8(0x0F), shift);
    const __m256i pairs = _mm256_maddubs_epi16(digits, _mm256_set1_epi16(1 << 8 | 10));
    const __m256i halves = _mm256_madd_epi16(pairs, _mm256_set1_epi32(1 << 16 | 100));
    const __m256i numbers = _mm256_add_epi64(_mm256_mul_epu32(halves, _mm256_set1_epi64x(10000)),
                                             _mm256_srli_epi64(halves, 32));
    std::memcpy(values, &numbers, sizeof(numbers));
  }
  for (const std::string_view cell : cells)
    *values++ = ParseDigits(LoadInteger<std::uint64_t>(cell.data()), digit_count);
}

// AVX2 has no 64-bit minimum, but nearly all columns fit 32 bits.
RP_AVX2 IntegerBounds FindIntegerBounds(std::span<const std::uint64_t> values) {
  if (values.size() < kLaneCount || values.front() > UINT32_MAX)
    return kPortableEncodeKernels.find_integer_bounds(values);
  __m256i least = LoadVector(values.last(kLaneCount).data());
  __m256i greatest = least;
  for (std::size_t index = 0; index + kLaneCount < values.size(); index += kLaneCount) {
    least = _mm256_min_epu32(least, LoadVector(&values[index]));
    greatest = _mm256_max_epu32(greatest, LoadVector(&values[index]));
  }
  const std::uint64_t minimum = std::min({least[0], least[1], least[2], least[3]});
  const std::uint64_t maximum = std::max({greatest[0], greatest[1], greatest[2], greatest[3]});
  if (maximum > UINT32_MAX) return kPortableEncodeKernels.find_integer_bounds(values);
  return {minimum, maximum};
}

// Maps symbols to codes with one byte shuffle for each high nibble that occurs in the alphabet.
class SymbolCodes {
 public:
  explicit SymbolCodes(std::string_view alphabet) {
    unsigned nibble_bits = 0;
    for (std::size_t code = 0; code < alphabet.size(); ++code) {
      const auto symbol = static_cast<std::uint8_t>(alphabet[code]);
      incremented_codes_[symbol] = code + 1;
      nibble_bits |= 1 << (symbol / kShuffleSize);
    }
    for (; nibble_bits != 0; nibble_bits &= nibble_bits - 1)
      first_symbols_[shuffle_count_++] = std::countr_zero(nibble_bits) * kShuffleSize;
  }

  // The code of a missing symbol is -1.
  RP_AVX2 __m256i LookUpCodes(__m256i symbols) const {
    __m256i codes = _mm256_setzero_si256();
    for (const std::uint8_t first : std::span(first_symbols_).first(shuffle_count_)) {
      // The saturating addition sets the top bit for other nibbles, and the shuffle then yields 0.
      const __m256i indexes = _mm256_adds_epu8(symbols ^ _mm256_set1_epi8(static_cast<char>(first)),
                                               _mm256_set1_epi8(0x70));
      codes |= _mm256_shuffle_epi8(
          _mm256_broadcastsi128_si256(LoadHalf(&incremented_codes_[first])), indexes);
    }
    return _mm256_sub_epi8(codes, _mm256_set1_epi8(1));
  }

 private:
  static constexpr std::size_t kShuffleSize = 16;

  std::array<std::uint8_t, 256> incremented_codes_{};
  std::array<std::uint8_t, 256 / kShuffleSize> first_symbols_{};
  std::size_t shuffle_count_ = 0;
};

RP_AVX2 bool PackSymbols(std::string_view symbols, std::string_view alphabet, unsigned width,
                         char* packed) {
  if (symbols.size() < kVectorBytes)
    return kPortableEncodeKernels.pack_symbols(symbols, alphabet, width, packed);
  const SymbolCodes table(alphabet);
  const __m256i pair_factors = _mm256_set1_epi16(static_cast<std::int16_t>(1 << (8 + width) | 1));
  const __m256i quad_factors = _mm256_set1_epi32(1 << (16 + 2 * width) | 1);
  const __m128i quad_shift = _mm_cvtsi32_si128(static_cast<int>(4 * width));
  __m256i all_codes = _mm256_setzero_si256();
  for (std::size_t step_offset = 0; step_offset < symbols.size(); step_offset += kVectorBytes) {
    // The last vector may overlap the previous one.
    const std::size_t offset = std::min(step_offset, symbols.size() - kVectorBytes);
    const __m256i codes = table.LookUpCodes(LoadVector(&symbols[offset]));
    all_codes |= codes;
    const __m256i quads =
        _mm256_madd_epi16(_mm256_maddubs_epi16(codes, pair_factors), quad_factors);
    const __m256i batches = (quads & _mm256_set1_epi64x(UINT32_MAX)) |
                            _mm256_sll_epi64(_mm256_srli_epi64(quads, 32), quad_shift);
    char* const output = packed + offset / kPackedBatchSize * width;
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      const std::int64_t bits = batches[lane];
      std::memcpy(output + lane * width, &bits, sizeof(bits));
    }
  }
  return _mm256_movemask_epi8(all_codes) == 0;
}

constexpr EncodeKernels kAvx2EncodeKernels = {CountSeparators, FindByteBounds, ParseNumbers,
                                              FindIntegerBounds, PackSymbols};

}  // namespace

const EncodeKernels* FindAvx2EncodeKernels() {
  return FindAvx2Kernels() != nullptr ? &kAvx2EncodeKernels : nullptr;
}

}  // namespace rpstore::format

#else

const rpstore::format::EncodeKernels* rpstore::format::FindAvx2EncodeKernels() { return nullptr; }

#endif
