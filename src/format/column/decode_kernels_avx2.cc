#include "format/column/decode_kernels.h"

#ifdef __x86_64__

#include "format/column/avx2.h"
#include "format/column/decimal.h"
#include "format/column/integer_column.h"

namespace rpstore::format {
namespace {

RP_AVX2 inline __m256i LoadHalves(const void* low, const void* high) {
  return _mm256_set_m128i(LoadHalf(high), LoadHalf(low));
}

RP_AVX2 inline __m256i BroadcastHalf(const void* source) {
  return _mm256_broadcastsi128_si256(LoadHalf(source));
}

RP_AVX2 inline void StoreHalf(__m128i half, void* output) {
  _mm_storeu_si128(static_cast<__m128i*>(output), half);
}

RP_AVX2 inline void StoreVector(__m256i vector, void* output) {
  _mm256_storeu_si256(static_cast<__m256i*>(output), vector);
}

// Each pair of a batch is loaded from its first byte. The tables move each integer to its lane.
struct IntegerLayout {
  std::array<std::uint8_t, 8 * kPackedBatchSize> byte_indexes;
  std::array<std::uint64_t, kPackedBatchSize> shifts;
};

alignas(64) constexpr auto kIntegerLayouts = [] {
  std::array<IntegerLayout, kMaxIntegerBits + 1> layouts{};
  for (std::size_t width = 0; width < layouts.size(); ++width) {
    for (std::size_t index = 0; index < kPackedBatchSize; ++index) {
      const std::size_t first_byte = index * width / 8 - index / 2 * 2 * width / 8;
      for (std::size_t byte = 0; byte < 8; ++byte)
        layouts[width].byte_indexes[8 * index + byte] = first_byte + byte;
      layouts[width].shifts[index] = index * width % 8;
    }
  }
  return layouts;
}();

RP_AVX2 void UnpackIntegers(const char* packed, unsigned width, std::uint64_t base,
                            std::uint64_t range, std::span<std::uint64_t> values) {
  const IntegerLayout& layout = kIntegerLayouts[width];
  const __m256i byte_indexes[] = {LoadVector(&layout.byte_indexes[0]),
                                  LoadVector(&layout.byte_indexes[8 * kLaneCount])};
  const __m256i shifts[] = {LoadVector(&layout.shifts[0]), LoadVector(&layout.shifts[kLaneCount])};
  const __m256i mask = _mm256_set1_epi64x((std::int64_t{1} << width) - 1);
  const __m256i bases = _mm256_set1_epi64x(static_cast<std::int64_t>(base));
  const __m256i ranges = _mm256_set1_epi64x(static_cast<std::int64_t>(range));
  for (std::size_t start = 0; start < values.size(); start += kPackedBatchSize, packed += width) {
#pragma GCC unroll 2
    for (std::size_t half = 0; half < 2; ++half) {
      const __m256i bytes =
          LoadHalves(packed + 2 * half * width / 4, packed + (2 * half + 1) * width / 4);
      const __m256i offsets =
          _mm256_srlv_epi64(_mm256_shuffle_epi8(bytes, byte_indexes[half]), shifts[half]) & mask;
      const __m256i is_excessive = _mm256_cmpgt_epi64(offsets, ranges);
      StoreVector(bases + _mm256_blendv_epi8(offsets, ranges, is_excessive),
                  &values[start + half * kLaneCount]);
    }
  }
}

// Each 16-bit lane gets the two bytes that hold a pair of codes, and a multiplication moves the
// pair to its top.
RP_AVX2 void UnpackSymbols(const char* packed, unsigned width, const Alphabet& alphabet,
                           std::span<char> symbols) {
  std::array<std::uint16_t, 8> pair_bytes;
  std::array<std::uint16_t, 8> pair_factors;
  for (std::size_t pair = 0; pair < pair_bytes.size(); ++pair) {
    const std::size_t first_bit = 2 * width * pair;
    pair_bytes[pair] = first_bit / 8 * 0x0101 + 0x0100;
    pair_factors[pair] = 1 << (16 - 2 * width - first_bit % 8);
  }
  const __m256i byte_indexes = BroadcastHalf(pair_bytes.data());
  const __m256i factors = BroadcastHalf(pair_factors.data());
  const __m256i first_factor = _mm256_set1_epi16(static_cast<std::int16_t>(1 << 2 * width));
  const __m256i second_factor = _mm256_set1_epi16(static_cast<std::int16_t>(256 << width));
  const __m256i mask = _mm256_set1_epi8(static_cast<char>((1 << width) - 1));
  const __m256i tables[] = {BroadcastHalf(&alphabet[0]), BroadcastHalf(&alphabet[16]),
                            BroadcastHalf(&alphabet[32]), BroadcastHalf(&alphabet[48])};
  for (std::size_t start = 0; start < symbols.size(); start += 32, packed += 4 * width) {
    const __m256i pairs = _mm256_mullo_epi16(
        _mm256_shuffle_epi8(LoadHalves(packed, packed + 2 * width), byte_indexes), factors);
    const __m256i first_codes = _mm256_mulhi_epu16(pairs, first_factor) & _mm256_set1_epi16(0xFF);
    const __m256i second_codes = _mm256_mulhi_epu16(pairs, second_factor) & _mm256_set1_epi16(-256);
    const __m256i codes = (first_codes | second_codes) & mask;
    __m256i text = _mm256_shuffle_epi8(tables[0], codes);
    if (width > 4) {
      // A blend tests the top bit of each byte.
      const __m256i fifth_bits = _mm256_slli_epi16(codes, 3);
      const __m256i low =
          _mm256_blendv_epi8(text, _mm256_shuffle_epi8(tables[1], codes), fifth_bits);
      const __m256i high = _mm256_blendv_epi8(_mm256_shuffle_epi8(tables[2], codes),
                                              _mm256_shuffle_epi8(tables[3], codes), fifth_bits);
      text = _mm256_blendv_epi8(low, high, _mm256_slli_epi16(codes, 2));
    }
    StoreVector(text, &symbols[start]);
  }
}

// Each of these halves the groups of digits in every lane, and puts the high half first. A division
// is a multiplication by a scaled reciprocal that is exact for the possible dividends. Padding
// lanes hold arbitrary values, on which the signed `operator-` of a vector would overflow.
RP_AVX2 inline __m256i SplitIntoQuads(__m256i numbers) {
  const __m256i high =
      _mm256_srli_epi64(_mm256_mul_epu32(numbers, _mm256_set1_epi64x(109'951'163)), 40);
  const __m256i low = _mm256_sub_epi64(numbers, _mm256_mul_epu32(high, _mm256_set1_epi64x(10'000)));
  return high | _mm256_slli_epi64(low, 32);
}

RP_AVX2 inline __m256i SplitIntoPairs(__m256i quads) {
  const __m256i high = _mm256_srli_epi16(_mm256_mulhi_epu16(quads, _mm256_set1_epi16(5243)), 3);
  const __m256i low = _mm256_sub_epi32(quads, _mm256_madd_epi16(high, _mm256_set1_epi16(100)));
  return high | _mm256_slli_epi32(low, 16);
}

RP_AVX2 inline __m256i SplitIntoDigits(__m256i pairs) {
  const __m256i high = _mm256_mulhi_epu16(pairs, _mm256_set1_epi16(6554));
  const __m256i low = _mm256_sub_epi16(pairs, _mm256_maddubs_epi16(high, _mm256_set1_epi16(10)));
  return high | _mm256_slli_epi16(low, 8);
}

template <std::size_t kMaxDigits>
RP_AVX2 void FormatDigitsOfWidth(std::span<std::uint64_t> values, const char* prefetched) {
  for (std::size_t start = 0; start < values.size(); start += kLaneCount) {
    PrefetchForLaterUse(prefetched + start * (kCacheLineBytes / kValuesPerPrefetch));
    __m256i groups = _mm256_slli_epi64(LoadVector(&values[start]), 64 - 8 * kMaxDigits);
    if constexpr (kMaxDigits > 4) groups = SplitIntoQuads(groups);
    if constexpr (kMaxDigits > 2) groups = SplitIntoPairs(groups);
    StoreVector(SplitIntoDigits(groups) | _mm256_set1_epi8('0'), &values[start]);
  }
}

void FormatDigits(std::span<std::uint64_t> values, std::size_t max_digits, const char* prefetched) {
  if (max_digits <= 2) return FormatDigitsOfWidth<2>(values, prefetched);
  if (max_digits <= 4) return FormatDigitsOfWidth<4>(values, prefetched);
  FormatDigitsOfWidth<8>(values, prefetched);
}

RP_AVX2 void WriteMixedChunks(const RowStep& step, std::size_t first_row,
                              std::span<char* const> cursors) {
  const std::size_t offset = step.output_offset;
  const std::uint64_t* const first_values = step.words[0].values + first_row;
  const std::uint64_t* const second_values = step.words[1].values + first_row;
  const __m256i byte_indexes = BroadcastHalf(step.byte_indexes.data());
  const __m256i constants = BroadcastHalf(step.constants.data());
  const std::size_t row_count = cursors.size() / kLaneCount * kLaneCount;
  for (std::size_t row = 0; row < row_count; row += kLaneCount) {
    const __m256i first_words = LoadVector(first_values + row);
    const __m256i second_words = LoadVector(second_values + row);
    const __m256i even_rows =
        _mm256_shuffle_epi8(_mm256_unpacklo_epi64(first_words, second_words), byte_indexes) |
        constants;
    const __m256i odd_rows =
        _mm256_shuffle_epi8(_mm256_unpackhi_epi64(first_words, second_words), byte_indexes) |
        constants;
    StoreHalf(_mm256_castsi256_si128(even_rows), cursors[row] + offset);
    StoreHalf(_mm256_castsi256_si128(odd_rows), cursors[row + 1] + offset);
    StoreHalf(_mm256_extracti128_si256(even_rows, 1), cursors[row + 2] + offset);
    StoreHalf(_mm256_extracti128_si256(odd_rows, 1), cursors[row + 3] + offset);
  }
  if (row_count == cursors.size()) return;
  _mm256_zeroupper();  // GCC may omit it before a tail call, which slows all later SSE code.
  kPortableKernels.write_mixed_chunks(step, first_row + row_count, cursors.subspan(row_count));
}

constexpr DecodeKernels kAvx2Kernels = {UnpackIntegers, UnpackSymbols, FormatDigits,
                                        WriteMixedChunks};

}  // namespace

const DecodeKernels* FindAvx2Kernels() {
  __builtin_cpu_init();
  return __builtin_cpu_supports("avx2") ? &kAvx2Kernels : nullptr;
}

}  // namespace rpstore::format

#else

const rpstore::format::DecodeKernels* rpstore::format::FindAvx2Kernels() { return nullptr; }

#endif
