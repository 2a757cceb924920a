#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string_view>

namespace rpstore::query {

// A number in decimal notation, compared exactly: a double would confuse long identifiers. It
// points into the text that it was parsed from.
class DecimalNumber {
 public:
  // Accepts a JSON number, also with leading zeros or as in +5, .5 and 5. An exponent saturates at
  // 15 digits.
  static std::optional<DecimalNumber> Parse(std::string_view text);

  // Returns the number rounded down and clamped to the range from 0 to 10^18.
  std::uint64_t ClampToInteger() const;

  std::weak_ordering operator<=>(const DecimalNumber& other) const;
  bool operator==(const DecimalNumber& other) const { return std::is_eq(*this <=> other); }

 private:
  std::weak_ordering CompareMagnitude(const DecimalNumber& other) const;
  char GetDigit(std::size_t index) const;

  // The number is sign_ * 0.DIGITS * 10^exponent_. DIGITS is `head_` followed by `tail_`, and
  // starts with a digit other than 0 unless sign_ is 0.
  int sign_ = 0;
  std::int64_t exponent_ = 0;
  std::string_view head_;
  std::string_view tail_;
};

}  // namespace rpstore::query
