#pragma once

#include <array>
#include <bit>
#include <cstdint>

// Conversions of eight decimal digits at once. A word holds the digits in memory order, so its
// lowest byte is the most significant digit.
namespace rpstore::format {

inline constexpr std::uint64_t kEightDigitLimit = 100'000'000;
inline constexpr std::uint64_t kEachByte = 0x0101010101010101;
inline constexpr std::uint64_t kAsciiZeros = kEachByte * '0';

// Returns how many of the first bytes of `text` are ASCII digits.
inline unsigned CountLeadingDigits(std::uint64_t text) {
  const std::uint64_t digits = text ^ kAsciiZeros;
  // Adding 118 sets the top bit of every byte above 9. A carry only affects later bytes.
  return std::countr_zero((digits | (digits + kEachByte * 118)) & (kEachByte * 0x80)) / 8;
}

// Returns the value of the first `digit_count` (1 to 8) bytes of `text`, which are ASCII digits.
inline std::uint64_t ParseDigits(std::uint64_t text, unsigned digit_count) {
  std::uint64_t value = (text ^ kAsciiZeros) << (8 * (8 - digit_count));
  value = value * (10 << 8 | 1) >> 8 & 0x00FF00FF00FF00FF;
  value = value * (100 << 16 | 1) >> 16 & 0x0000FFFF0000FFFF;
  return value * (std::uint64_t{10000} << 32 | 1) >> 32;
}

inline constexpr auto kPowersOfTen = [] {
  std::array<std::uint64_t, 20> powers{1};
  for (std::size_t exponent = 1; exponent < powers.size(); ++exponent) {
    powers[exponent] = powers[exponent - 1] * 10;
  }
  return powers;
}();

// The ASCII digits of 0000 to 9999.
inline constexpr auto kFourDigitTable = [] {
  std::array<std::uint32_t, 10000> table{};
  for (std::uint32_t value = 0; value < table.size(); ++value) {
    table[value] = static_cast<std::uint32_t>(kAsciiZeros) | value / 1000 | value / 100 % 10 << 8 |
                   value / 10 % 10 << 16 | value % 10 << 24;
  }
  return table;
}();

// Requires value < kEightDigitLimit.
inline std::uint64_t FormatEightDigits(std::uint32_t value) {
  return kFourDigitTable[value / 10000] | std::uint64_t{kFourDigitTable[value % 10000]} << 32;
}

// Returns the number of digits of `value` without leading zeros, which is 0 for 0.
inline std::uint64_t CountDigits(std::uint64_t value) {
  const std::uint64_t estimate = std::bit_width(value | 1) * 1233 >> 12;  // 1233/4096 is log10(2).
  return estimate + (value >= kPowersOfTen[estimate] ? 1 : 0);
}

}  // namespace rpstore::format
