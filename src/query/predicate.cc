#include "query/predicate.h"

#include <absl/time/time.h>

#include <algorithm>
#include <cstring>

#include "base/error.h"
#include "query/cell_time.h"

namespace rpstore::query {
namespace {

// With more, searching a value for each text takes longer than parsing it.
constexpr std::size_t kMaxSearchedTexts = 3;

Result<IsoTime> ParseTimeConstant(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the condition on time has the value \"{}\"; expected RFC 3339, such as "
                     "2027-01-08T06:00:00Z, or the column value.time for a member",
                     text);
  }
  const Timestamp instant(std::chrono::microseconds(absl::ToUnixMicros(time)));
  return IsoTime{ParseIsoTime(text).value_or(IsoTime{instant}).local_time, instant};
}

// A CSV file may have spaces beside its commas.
std::string_view TrimSpaces(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

bool ContainsText(std::string_view value, std::string_view text) {
  return !value.empty() && memmem(value.data(), value.size(), text.data(), text.size()) != nullptr;
}

}  // namespace

Result<Predicate> Predicate::Create(const Condition& condition) {
  if (condition.comparison > Comparison::kGreaterOrEqual) {
    return MakeError(StatusCode::kInvalidArgument, "the condition on \"{}\" has comparison {}",
                     condition.column, static_cast<int>(condition.comparison));
  }
  const bool takes_list = condition.comparison <= Comparison::kNotEqual;
  if (condition.values.empty() || (condition.values.size() > 1 && !takes_list)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the condition on \"{}\" has {} values; expected {}", condition.column,
                     condition.values.size(), takes_list ? "at least one" : "one");
  }
  Predicate predicate;
  predicate.source_ = ResolveColumnName(condition.column);
  predicate.comparison_ = condition.comparison;
  predicate.texts_ = condition.values;
  std::ranges::sort(predicate.texts_);
  for (const std::string& text : predicate.texts_) {
    if (const auto number = DecimalNumber::Parse(TrimSpaces(text)))
      predicate.numbers_.push_back(*number);
    if (predicate.source_.kind != ColumnSource::Kind::kTime) continue;
    const Result<IsoTime> time = ParseTimeConstant(text);
    if (!time) return MakeError(time.error());
    predicate.times_.push_back(time->instant.value_or(time->local_time));
    predicate.local_times_.push_back(time->local_time);
  }
  std::ranges::sort(predicate.numbers_);
  std::ranges::sort(predicate.times_);
  std::ranges::sort(predicate.local_times_);
  predicate.DescribeIntegers();
  return predicate;
}

void Predicate::DescribeIntegers() {
  for (const DecimalNumber& number : numbers_) {
    const std::uint64_t floor = number.ClampToInteger();
    const std::string text = std::to_string(floor);
    if (DecimalNumber::Parse(text) == number) integers_.push_back(floor);
    if (!IsNumericOrdering()) continue;
    const bool matches_floor = MatchesCell({JsonType::kNumber, text});
    integer_range_ = comparison_ <= Comparison::kLessOrEqual
                         ? IntegerRange{0, matches_floor ? floor + 1 : floor}
                         : IntegerRange{matches_floor ? floor : floor + 1, UINT64_MAX};
  }
}

template <typename Constants, typename Cell>
bool Predicate::Compare(const Cell& cell, const Constants& constants) const {
  switch (comparison_) {
    case Comparison::kEqual:
      return std::binary_search(constants.begin(), constants.end(), cell);
    case Comparison::kNotEqual:
      return !std::binary_search(constants.begin(), constants.end(), cell);
    case Comparison::kLess:
      return cell < constants.front();
    case Comparison::kLessOrEqual:
      return cell <= constants.front();
    case Comparison::kGreater:
      return cell > constants.front();
    case Comparison::kGreaterOrEqual:
      return cell >= constants.front();
  }
  return false;
}

bool Predicate::MatchesCell(const JsonValue& cell) const {
  if (cell.type == JsonType::kNull) return false;
  if (!times_.empty()) return MatchesTimeMember(cell.text);
  if (cell.type == JsonType::kNumber) {
    if (numbers_.empty()) return comparison_ == Comparison::kNotEqual;
    const std::optional<DecimalNumber> number = DecimalNumber::Parse(cell.text);
    return number && Compare(*number, numbers_);
  }
  // An import from CSV stores numbers as strings, and "999" must not exceed 1000.
  if (IsNumericOrdering()) {
    const std::string_view text = TrimSpaces(cell.text);
    if (text.empty()) return false;
    if (const auto number = DecimalNumber::Parse(text)) return Compare(*number, numbers_);
  }
  return Compare(cell.text, texts_);
}

bool Predicate::MatchesTimeMember(std::string_view text) const {
  const std::optional<IsoTime> time = ParseIsoTime(text);
  if (!time) return comparison_ == Comparison::kNotEqual;
  return time->instant ? Compare(*time->instant, times_) : Compare(time->local_time, local_times_);
}

bool Predicate::IsMisreadByPreviousRelease() const {
  const auto is_new_number = [](const std::string& text) {
    return DecimalNumber::Parse(TrimSpaces(text)) && text.find_first_of("+. ") != std::string::npos;
  };
  return !times_.empty() || IsNumericOrdering() || std::ranges::any_of(texts_, is_new_number);
}

std::optional<bool> Predicate::MatchesKey(std::string_view key) const {
  using Kind = ColumnSource::Kind;
  if (source_.kind == Kind::kKey) return MatchesCell({JsonType::kString, key});
  const std::optional<DecodedKey> parts = source_.IsKeyPart() ? DecodeKey(key) : std::nullopt;
  if (!parts) return std::nullopt;
  if (source_.kind == Kind::kTime) return Compare(parts->time, times_);
  return MatchesCell({JsonType::kString, source_.kind == Kind::kRoute ? parts->route : parts->id});
}

bool Predicate::MayMatchMemberOf(std::string_view value) const {
  if (comparison_ != Comparison::kEqual || !numbers_.empty() || !times_.empty() ||
      texts_.size() > kMaxSearchedTexts) {
    return true;
  }
  return std::ranges::any_of(texts_, [value](auto& text) { return ContainsText(value, text); }) ||
         value.find('\\') != std::string_view::npos;
}

}  // namespace rpstore::query
