#include "query/json_members.h"

#include <absl/strings/ascii.h>

#include <bit>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <iterator>

#include "format/byte_coding.h"
#include "format/column/decimal.h"

namespace rpstore::query {
namespace {

namespace utf = boost::locale::utf;
using Utf8 = utf::utf_traits<char>;
using format::kEachByte;

// Returns the first quote, backslash, control character or byte above ASCII, or `end`.
inline const char* SkipPlainAscii(const char* position, const char* end) {
  for (; end - position >= 8; position += 8) {
    const auto word = format::LoadInteger<std::uint64_t>(position);
    // A borrow only affects bytes after the first match.
    const std::uint64_t matches =
        (word | (word - kEachByte * ' ') | ((word ^ kEachByte * '"') - kEachByte) |
         ((word ^ kEachByte * '\\') - kEachByte)) &
        kEachByte * 0x80;
    if (matches != 0) return position + std::countr_zero(matches) / 8;
  }
  while (position != end && static_cast<signed char>(*position) >= ' ' && *position != '"' &&
         *position != '\\') {
    ++position;
  }
  return position;
}

// Returns the first quote, backslash, control character or invalid UTF-8 sequence, or `end`.
const char* SkipPlainText(const char* position, const char* end) {
  while ((position = SkipPlainAscii(position, end)) != end && !absl::ascii_isascii(*position)) {
    const char* next = position;
    if (!utf::is_valid_codepoint(Utf8::decode(next, end))) break;
    position = next;
  }
  return position;
}

// Returns nullptr if there is no digit.
inline const char* SkipDigits(const char* position, const char* end) {
  const char* const start = position;
  if (end - position >= 8)
    position += format::CountLeadingDigits(format::LoadInteger<std::uint64_t>(position));
  while (position != end && absl::ascii_isdigit(*position)) ++position;
  return position == start ? nullptr : position;
}

constexpr std::size_t kCodeUnitBytes = 6;

// Parses the "\uXXXX" at the start of `text`.
std::optional<char16_t> ParseCodeUnit(std::string_view text) {
  if (text.size() < kCodeUnitBytes || !text.starts_with("\\u")) return std::nullopt;
  std::uint16_t unit = 0;
  const char* const end = text.data() + kCodeUnitBytes;
  if (std::from_chars(text.data() + 2, end, unit, 16).ptr != end) return std::nullopt;
  return unit;
}

}  // namespace

bool IsPlainJsonText(std::string_view text) {
  const char* const end = text.data() + text.size();
  return SkipPlainText(text.data(), end) == end;
}

void JsonMemberReader::SetInput(std::string_view text) {
  begin_ = text.data();
  end_ = begin_ + text.size();
  member_count_ = 0;
  unescaped_.clear();
}

inline const char* JsonMemberReader::SkipWhitespace(const char* position) const {
  while (position != end_ && *position <= ' ' &&
         (*position == ' ' || *position == '\n' || *position == '\t' || *position == '\r')) {
    ++position;
  }
  return position;
}

inline const char* JsonMemberReader::ParseString(const char* position, std::string_view& content) {
  const char* const start = position + 1;
  position = SkipPlainAscii(start, end_);
  if (!IsAt(position, '"')) [[unlikely]]
    return ParseStringTail(start, position, content);
  content = {start, position};
  return position + 1;
}

const char* JsonMemberReader::ParseStringTail(const char* start, const char* position,
                                              std::string_view& content) {
  position = SkipPlainText(position, end_);
  content = {start, position};
  if (IsAt(position, '\\')) {
    // No string grows when it is unescaped, so earlier results are never moved.
    if (unescaped_.empty()) unescaped_.reserve(end_ - begin_);
    const std::size_t offset = unescaped_.size();
    unescaped_ += content;
    while (IsAt(position, '\\')) {
      start = ParseEscape(position);
      if (start == nullptr) return nullptr;
      position = SkipPlainText(start, end_);
      unescaped_.append(start, position);
    }
    content = std::string_view(unescaped_).substr(offset);
  }
  return IsAt(position, '"') ? position + 1 : nullptr;
}

const char* JsonMemberReader::ParseEscape(const char* position) {
  constexpr std::string_view kEscapeLetters = "\"\\/bfnrt";
  constexpr std::string_view kEscapedBytes = "\"\\/\b\f\n\r\t";
  if (end_ - position < 2) return nullptr;
  if (const std::size_t index = kEscapeLetters.find(position[1]); index != std::string_view::npos) {
    unescaped_ += kEscapedBytes[index];
    return position + 2;
  }
  const std::optional<char16_t> first = ParseCodeUnit({position, end_});
  if (!first) return nullptr;
  const char16_t units[] = {*first, ParseCodeUnit({position + kCodeUnitBytes, end_}).value_or(0)};
  const char16_t* next_unit = units;
  const utf::code_point code_point = utf::utf_traits<char16_t>::decode(next_unit, std::end(units));
  if (!utf::is_valid_codepoint(code_point)) {
    // JSON allows an unpaired surrogate, but UTF-8 cannot encode it, so it keeps its escape.
    unescaped_.append(position, kCodeUnitBytes);
    return position + kCodeUnitBytes;
  }
  Utf8::encode(code_point, std::back_inserter(unescaped_));
  return position + kCodeUnitBytes * (next_unit - units);
}

inline const char* JsonMemberReader::ParseNumber(const char* position) const {
  if (*position == '-') ++position;
  position = IsAt(position, '0') ? position + 1 : SkipDigits(position, end_);
  if (position != nullptr && IsAt(position, '.')) position = SkipDigits(position + 1, end_);
  if (position == nullptr || (!IsAt(position, 'e') && !IsAt(position, 'E'))) return position;
  ++position;
  if (IsAt(position, '+') || IsAt(position, '-')) ++position;
  return SkipDigits(position, end_);
}

inline const char* JsonMemberReader::ParseLiteral(const char* position,
                                                  std::string_view literal) const {
  return std::string_view(position, end_).starts_with(literal) ? position + literal.size()
                                                               : nullptr;
}

inline const char* JsonMemberReader::ParseName(const char* position, std::string_view& name) {
  if (!IsAt(position, '"') || (position = ParseString(position, name)) == nullptr) return nullptr;
  position = SkipWhitespace(position);
  return IsAt(position, ':') ? SkipWhitespace(position + 1) : nullptr;
}

// `depth` is the number of containers around the value.
[[gnu::always_inline]] inline const char* JsonMemberReader::ParseValue(const char* position,
                                                                       std::size_t depth,
                                                                       JsonValue& value) {
  if (position == nullptr || position == end_) return nullptr;
  const char* next = nullptr;
  if (*position == '"') {
    value.type = JsonType::kString;
    return ParseString(position, value.text);
  }
  if (*position <= '9') {
    value.type = JsonType::kNumber;
    next = ParseNumber(position);
  } else if (*position == '{' || *position == '[') {
    value.type = *position == '{' ? JsonType::kObject : JsonType::kArray;
    next = ParseContainer(position, depth + 1);
  } else {
    value.type = *position == 'n' ? JsonType::kNull : JsonType::kBoolean;
    next = ParseLiteral(position, *position == 'n' ? "null" : *position == 't' ? "true" : "false");
  }
  if (next != nullptr) value.text = {position, next};
  return next;
}

// NOLINTNEXTLINE(misc-no-recursion): kMaxJsonDepth bounds it.
const char* JsonMemberReader::ParseContainer(const char* position, std::size_t depth) {
  if (depth > kMaxJsonDepth) return nullptr;
  const bool is_object = *position == '{';
  const char closing_bracket = is_object ? '}' : ']';
  position = SkipWhitespace(position + 1);
  if (IsAt(position, closing_bracket)) return position + 1;
  while (true) {
    JsonValue ignored;
    if (is_object) position = ParseName(position, ignored.text);
    position = ParseValue(position, depth, ignored);
    if (position == nullptr) return nullptr;
    position = SkipWhitespace(position);
    if (!IsAt(position, ',')) return IsAt(position, closing_bracket) ? position + 1 : nullptr;
    position = SkipWhitespace(position + 1);
  }
}

const char* JsonMemberReader::ParseMembers(const char* position) {
  position = SkipWhitespace(position + 1);
  if (IsAt(position, '}')) return position + 1;
  for (std::size_t index = 0; index < kMaxJsonMembers; ++index) {
    if (index == members_.size()) members_.emplace_back();
    JsonMember& member = members_[index];
    const char* const value_start = ParseName(position, member.name);
    const char* const value_end = ParseValue(value_start, /*depth=*/1, member.value);
    if (value_end == nullptr) return nullptr;
    member.source = {position, value_end};
    member.value_offset = value_start - position;
    position = SkipWhitespace(value_end);
    if (!IsAt(position, ',')) {
      member_count_ = index + 1;
      return IsAt(position, '}') ? position + 1 : nullptr;
    }
    position = SkipWhitespace(position + 1);
  }
  return nullptr;
}

bool JsonMemberReader::ReadObject(std::string_view text) {
  SetInput(text);
  const char* position = SkipWhitespace(begin_);
  position = IsAt(position, '{') ? ParseMembers(position) : nullptr;
  if (position != nullptr && SkipWhitespace(position) == end_) return true;
  member_count_ = 0;
  return false;
}

std::optional<JsonValue> JsonMemberReader::ReadValue(std::string_view text) {
  SetInput(text);
  JsonValue value;
  // A value has the same depth limit as in an object.
  if (text.empty() || ParseValue(begin_, /*depth=*/1, value) != end_) return std::nullopt;
  return value;
}

const JsonMember* JsonMemberReader::FindMember(std::string_view name) const {
  for (std::size_t index = member_count_; index-- > 0;) {
    if (members_[index].name == name) return &members_[index];
  }
  return nullptr;
}

}  // namespace rpstore::query
