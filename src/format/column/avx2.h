#pragma once

#include <immintrin.h>

#include <cstddef>

// Only the marked functions use AVX2. A compiler flag for a whole file would also apply to the
// inline functions of its headers, which the linker shares with all other files.
#define RP_AVX2 [[gnu::target("avx2")]]

namespace rpstore::format {

inline constexpr std::size_t kLaneCount = 4;  // Of 64 bits.

RP_AVX2 inline __m128i LoadHalf(const void* source) {
  return _mm_loadu_si128(static_cast<const __m128i*>(source));
}

RP_AVX2 inline __m256i LoadVector(const void* source) {
  return _mm256_loadu_si256(static_cast<const __m256i*>(source));
}

}  // namespace rpstore::format
