#include "query/cell_time.h"

#include <absl/strings/ascii.h>
#include <fmt/compile.h>

#include <algorithm>
#include <cstdlib>

namespace rpstore::query {
namespace {

namespace chrono = std::chrono;

constexpr std::string_view kZeroTime = "0000-00-00T00:00:00.000000";
constexpr std::size_t kDateBytes = std::string_view("0000-00-00").size();
constexpr std::size_t kMinuteBytes = std::string_view("0000-00-00T00:00").size();
constexpr std::size_t kSecondsBytes = std::string_view("00.000000").size();
constexpr std::size_t kOffsetBytes = std::string_view("+00:00").size();

absl::Time ToAbslTime(Timestamp time) {
  return absl::FromUnixMicros(time.time_since_epoch().count());
}

Timestamp ToTimestamp(absl::Time time) {
  return Timestamp(chrono::microseconds(absl::ToUnixMicros(time)));
}

// Writes kMinuteBytes, or one more in the year 10000.
char* WriteMinute(Timestamp time, char* output) {
  const auto midnight = chrono::floor<chrono::days>(time);
  const chrono::year_month_day date(midnight);
  const chrono::hh_mm_ss time_of_day(time - midnight);
  return fmt::format_to(output, FMT_COMPILE("{:04}-{:02}-{:02}T{:02}:{:02}"),
                        static_cast<int>(date.year()), static_cast<unsigned>(date.month()),
                        static_cast<unsigned>(date.day()), time_of_day.hours().count(),
                        time_of_day.minutes().count());
}

// Writes the kSecondsBytes of a time within a minute.
void WriteSeconds(chrono::microseconds time, char* output) {
  const auto write_pair = [output](std::size_t offset, std::uint32_t number) {
    output[offset] = static_cast<char>('0' + number / 10);
    output[offset + 1] = static_cast<char>('0' + number % 10);
  };
  const auto count = static_cast<std::uint32_t>(time.count());
  write_pair(0, count / 1'000'000);
  output[2] = '.';
  write_pair(3, count / 10'000 % 100);
  write_pair(5, count / 100 % 100);
  write_pair(7, count % 100);
}

// Removes a final "Z" or "+01:00" from `text`, which has at least kMinuteBytes.
std::optional<chrono::minutes> ConsumeUtcOffset(std::string_view& text) {
  if (text.ends_with('Z')) {
    text.remove_suffix(1);
    return chrono::minutes(0);
  }
  const std::string_view offset = text.substr(text.size() - kOffsetBytes);
  const auto is_digit = [&](int index) { return absl::ascii_isdigit(offset[index]); };
  if ((offset[0] != '+' && offset[0] != '-') || offset[3] != ':' ||
      !std::ranges::all_of(std::array{1, 2, 4, 5}, is_digit)) {
    return std::nullopt;
  }
  text.remove_suffix(kOffsetBytes);
  const auto read_pair = [&](int index) {
    return (offset[index] - '0') * 10 + (offset[index + 1] - '0');
  };
  return chrono::minutes((read_pair(1) * 60 + read_pair(4)) * (offset[0] == '-' ? -1 : 1));
}

}  // namespace

std::string_view TimeFormatter::FormatTime(Timestamp time) {
  if (time < minute_ || time - minute_ >= chrono::minutes(1)) {
    minute_ = chrono::floor<chrono::minutes>(time);
    // RFC 3339 has no seconds in an offset, as a local mean time has.
    const int offset_minutes = zone_.At(ToAbslTime(time)).offset / 60;
    const char* const end =
        fmt::format_to(WriteMinute(minute_ + chrono::minutes(offset_minutes), text_.data()),
                       FMT_COMPILE(":00.000000{}{:02}:{:02}"), offset_minutes < 0 ? '-' : '+',
                       std::abs(offset_minutes) / 60, std::abs(offset_minutes) % 60);
    size_ = end - text_.data();
  }
  WriteSeconds(time - minute_, &text_[size_ - kOffsetBytes - kSecondsBytes]);
  return {text_.data(), size_};
}

bool TimeFormatter::IsSameTime(std::string_view text, Timestamp time) {
  if (text.size() < kMinuteBytes) return false;
  std::array<char, kZeroTime.size() + 1> buffer{};
  std::string_view expected(buffer.data(), kZeroTime.size());
  if (const std::optional<chrono::minutes> offset = ConsumeUtcOffset(text)) {
    char* const minute_end = WriteMinute(time + *offset, buffer.data());
    *minute_end = ':';
    WriteSeconds(time - chrono::floor<chrono::minutes>(time), minute_end + 1);
  } else {
    expected = FormatTime(time).substr(0, kZeroTime.size());
  }
  if (text.size() < kMinuteBytes || text.size() > expected.size()) return false;
  const std::string_view time_of_day = text.substr(kDateBytes + 1);
  return text.substr(0, kDateBytes) == expected.substr(0, kDateBytes) &&
         (text[kDateBytes] == 'T' || text[kDateBytes] == ' ') &&
         expected.substr(kDateBytes + 1).starts_with(time_of_day) &&
         expected.substr(text.size()) == kZeroTime.substr(text.size());
}

Timestamp IntervalGrid::FindIntervalStart(Timestamp time) {
  if (time >= cached_from_ && time < cached_to_) return cached_start_;
  constexpr Timestamp kMonday = chrono::sys_days(chrono::year(2001) / 1 / 1);
  const Timestamp local_time = time + chrono::seconds(zone_.At(ToAbslTime(time)).offset);
  const chrono::microseconds elapsed = ((local_time - kMonday) % length_ + length_) % length_;
  const auto local_start = chrono::floor<chrono::seconds>(local_time - elapsed);
  const chrono::microseconds fraction = local_time - elapsed - local_start;
  // A clock change may have skipped the start, or repeated it.
  const absl::TimeZone::TimeInfo start =
      zone_.At(absl::ToCivilSecond(ToAbslTime(local_start), absl::UTCTimeZone()));
  if (start.kind == absl::TimeZone::TimeInfo::SKIPPED) {
    cached_start_ = ToTimestamp(start.trans);
  } else {
    const Timestamp later_start = ToTimestamp(start.post) + fraction;
    cached_start_ = later_start <= time ? later_start : ToTimestamp(start.pre) + fraction;
  }
  // An offset changes only at a whole second.
  const Timestamp second = chrono::floor<chrono::seconds>(time);
  cached_from_ = std::max(second, time - elapsed);
  cached_to_ = std::min(second + chrono::seconds(1), time - elapsed + length_);
  return cached_start_;
}

}  // namespace rpstore::query
