#include "query/decimal_number.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "format/column/decimal.h"

namespace rpstore::query {
namespace {

constexpr std::int64_t kMaxExponent = 999'999'999'999'999;

bool ConsumeByte(std::string_view& text, char byte) {
  if (!text.starts_with(byte)) return false;
  text.remove_prefix(1);
  return true;
}

// Returns 1 or -1.
int ConsumeSign(std::string_view& text) {
  return !ConsumeByte(text, '+') && ConsumeByte(text, '-') ? -1 : 1;
}

std::string_view ConsumeDigits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, absl::ascii_isdigit));
  text.remove_prefix(digits.size());
  return digits;
}

// Returns how many there were.
std::size_t ConsumeZeros(std::string_view& text) {
  std::size_t count = 0;
  while (ConsumeByte(text, '0')) ++count;
  return count;
}

std::optional<std::int64_t> ConsumeExponent(std::string_view& text) {
  if (!ConsumeByte(text, 'e') && !ConsumeByte(text, 'E')) return 0;
  const int sign = ConsumeSign(text);
  const std::string_view digits = ConsumeDigits(text);
  if (digits.empty()) return std::nullopt;
  std::int64_t exponent = 0;
  for (const char digit : digits) exponent = std::min(exponent * 10 + (digit - '0'), kMaxExponent);
  return sign * exponent;
}

}  // namespace

std::optional<DecimalNumber> DecimalNumber::Parse(std::string_view text) {
  DecimalNumber number;
  number.sign_ = ConsumeSign(text);
  number.head_ = ConsumeDigits(text);
  if (ConsumeByte(text, '.')) number.tail_ = ConsumeDigits(text);
  if (number.head_.empty() && number.tail_.empty()) return std::nullopt;
  const std::optional<std::int64_t> exponent = ConsumeExponent(text);
  if (!exponent || !text.empty()) return std::nullopt;
  ConsumeZeros(number.head_);
  number.exponent_ = *exponent + std::ssize(number.head_);
  if (number.head_.empty()) {
    number.exponent_ -= static_cast<std::int64_t>(ConsumeZeros(number.tail_));
    if (number.tail_.empty()) return DecimalNumber();
  }
  return number;
}

std::uint64_t DecimalNumber::ClampToInteger() const {
  constexpr std::int64_t kMaxDigits = 18;
  if (sign_ <= 0) return 0;
  if (exponent_ > kMaxDigits) return format::kPowersOfTen[kMaxDigits];
  std::uint64_t integer = 0;
  for (std::int64_t index = 0; index < exponent_; ++index)
    integer = integer * 10 + (GetDigit(index) - '0');
  return integer;
}

std::weak_ordering DecimalNumber::operator<=>(const DecimalNumber& other) const {
  if (sign_ != other.sign_) return sign_ <=> other.sign_;
  return sign_ < 0 ? other.CompareMagnitude(*this) : CompareMagnitude(other);
}

std::weak_ordering DecimalNumber::CompareMagnitude(const DecimalNumber& other) const {
  if (exponent_ != other.exponent_) return exponent_ <=> other.exponent_;
  const std::size_t digit_count =
      std::max(head_.size() + tail_.size(), other.head_.size() + other.tail_.size());
  for (std::size_t index = 0; index < digit_count; ++index) {
    if (GetDigit(index) != other.GetDigit(index)) return GetDigit(index) <=> other.GetDigit(index);
  }
  return std::weak_ordering::equivalent;
}

char DecimalNumber::GetDigit(std::size_t index) const {
  if (index < head_.size()) return head_[index];
  index -= head_.size();
  return index < tail_.size() ? tail_[index] : '0';
}

}  // namespace rpstore::query
