#include "query/cell_time.h"

#include <absl/strings/ascii.h>
#include <fmt/compile.h>

#include <algorithm>
#include <cstdlib>

namespace rpstore::query {
namespace {

namespace chrono = std::chrono;

constexpr chrono::microseconds kTick{1};
constexpr std::string_view kZeroTime = "0000-00-00T00:00:00.000000";
constexpr std::size_t kYearBytes = 4;
constexpr std::size_t kBasicDateBytes = std::string_view("00000000").size();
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

std::optional<IsoTime> ParseIsoTime(std::string_view text) {
  std::string local_text(absl::StripAsciiWhitespace({text.data(), text.size()}));
  // This also excludes the "infinite-future" of Abseil.
  const std::size_t digit_count =
      std::ranges::find_if_not(local_text, absl::ascii_isdigit) - local_text.begin();
  const bool is_basic = digit_count == kBasicDateBytes;
  if (!is_basic && digit_count != kYearBytes) return std::nullopt;
  const std::size_t date_bytes = is_basic ? kBasicDateBytes : kDateBytes;
  if (local_text.size() > date_bytes && local_text[date_bytes] == ' ') local_text[date_bytes] = 'T';
  std::ranges::replace(local_text, ',', '.');
  const std::size_t offset_start =
      std::min(local_text.find_first_of("ZzU+-", date_bytes), local_text.size());
  const std::string offset_text = local_text.substr(offset_start);
  local_text.resize(offset_start);
  const std::string date_format = is_basic ? "%E4Y%m%d" : "%E4Y-%m-%d";
  absl::Time local_time;
  const auto matches_format = [&](const char* time_format) {
    return absl::ParseTime(date_format + time_format, local_text, &local_time, nullptr);
  };
  constexpr std::array kTimeFormats = {"%ET%H:%M:%E*S", "%ET%H:%M", "",
                                       "%ET%H%M%E*S",   "%ET%H%M",  "%ET%H"};
  if (!std::ranges::any_of(kTimeFormats, matches_format)) return std::nullopt;
  if (offset_text.empty()) return IsoTime{ToTimestamp(local_time)};
  absl::Time local_epoch = absl::UnixEpoch();
  if (offset_text != "UTC" && !absl::ParseTime("%Ez", offset_text, &local_epoch, nullptr))
    return std::nullopt;
  return IsoTime{ToTimestamp(local_time),
                 ToTimestamp(local_time + (local_epoch - absl::UnixEpoch()))};
}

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
  cached_start_ =
      length_ < chrono::days(1) ? FindShortIntervalStart(time) : FindLongIntervalStart(time);
  const Timestamp local_time = ToLocalTime(time);
  cached_from_ = cached_start_;
  // An offset changes only at a whole second.
  cached_to_ = std::min<Timestamp>(chrono::floor<chrono::seconds>(time) + chrono::seconds(1),
                                   time + (FloorLocalTime(local_time) + length_ - local_time));
  return cached_start_;
}

Timestamp IntervalGrid::ToLocalTime(Timestamp time) const {
  return time + chrono::seconds(zone_.At(ToAbslTime(time)).offset);
}

Timestamp IntervalGrid::FloorLocalTime(Timestamp local_time) const {
  constexpr Timestamp kMonday = chrono::sys_days(chrono::year(2001) / 1 / 1);
  return local_time - ((local_time - kMonday) % length_ + length_) % length_;
}

absl::TimeZone::TimeInfo IntervalGrid::FindOccurrences(Timestamp local_time) const {
  return zone_.At(absl::ToCivilSecond(ToAbslTime(local_time), absl::UTCTimeZone()));
}

// An interval starts whenever the clock shows a multiple of the length, or jumps across one.
Timestamp IntervalGrid::FindShortIntervalStart(Timestamp time) const {
  while (true) {
    const chrono::microseconds offset = ToLocalTime(time) - time;
    const Timestamp local_start = FloorLocalTime(time + offset);
    Timestamp earlier = local_start - offset;
    if (ToLocalTime(earlier) == local_start) return earlier;
    // Bisects for the transition, since Abseil lists none beyond 400 years from now.
    while (time - earlier > kTick) {
      const Timestamp middle = earlier + (time - earlier) / 2;
      (ToLocalTime(middle) - middle == offset ? time : earlier) = middle;
    }
    if (FloorLocalTime(ToLocalTime(earlier)) != local_start) return time;
    time = earlier;
  }
}

// An interval starts when the clock first reaches a multiple of the length.
Timestamp IntervalGrid::FindLongIntervalStart(Timestamp time) const {
  using TimeInfo = absl::TimeZone::TimeInfo;
  Timestamp latest_local_time = ToLocalTime(time);
  if (const TimeInfo current = FindOccurrences(latest_local_time);
      current.kind == TimeInfo::REPEATED && time >= ToTimestamp(current.trans)) {
    latest_local_time = ToLocalTime(ToTimestamp(current.trans) - kTick);
  }
  const Timestamp local_start = FloorLocalTime(latest_local_time);
  const TimeInfo start = FindOccurrences(local_start);
  if (start.kind == TimeInfo::SKIPPED) return ToTimestamp(start.trans);
  return ToTimestamp(start.pre) + (local_start - chrono::floor<chrono::seconds>(local_start));
}

}  // namespace rpstore::query
