#include "transfer/time_parsing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

#include "base/error.h"
#include "base/units.h"

namespace rpstore {
namespace {

constexpr std::string_view kMonthNames[] = {"january",   "february", "march",    "april",
                                            "may",       "june",     "july",     "august",
                                            "september", "october",  "november", "december"};
constexpr std::string_view kWeekdayNames[] = {"monday", "tuesday",  "wednesday", "thursday",
                                              "friday", "saturday", "sunday"};
// In the order of TimeFormat.
constexpr std::string_view kFormatNames[] = {"auto",    "dmy",     "mdy",  "unix",
                                             "unix-ms", "unix-us", "excel"};
constexpr int kFirstTwoDigitYear = 1969;  // As in POSIX strptime.

tl::unexpected<Status> MakeTimeError(std::string reason) {
  return MakeError({StatusCode::kInvalidArgument, std::move(reason)});
}

tl::unexpected<Status> MakeSyntaxError() {
  return MakeTimeError("is not a valid time such as 2027-01-08T06:00:00Z or 2027-01-08 06:00");
}

// Consumes lower-case text from the left.
struct Scanner {
  bool ConsumePrefix(std::string_view prefix) {
    if (!text.starts_with(prefix)) return false;
    text.remove_prefix(prefix.size());
    return true;
  }

  template <typename Predicate>
  std::string_view ConsumeWhile(Predicate predicate) {
    const std::string_view span =
        text.substr(0, std::find_if_not(text.begin(), text.end(), predicate) - text.begin());
    text.remove_prefix(span.size());
    return span;
  }
  std::string_view ConsumeAnyOf(std::string_view characters) {
    return ConsumeWhile([&](char next) { return characters.find(next) != std::string_view::npos; });
  }
  std::string_view ConsumeDigits() { return ConsumeWhile(absl::ascii_isdigit); }

  // Consumes one of `names` or an abbreviation, and returns its number from 1, or else 0.
  int ConsumeName(std::span<const std::string_view> names) {
    const std::string_view word = Scanner{text}.ConsumeWhile(absl::ascii_isalpha);
    for (std::size_t index = 0; word.size() >= 3 && index < names.size(); ++index) {
      if (names[index].starts_with(word) && ConsumePrefix(word)) return static_cast<int>(index) + 1;
    }
    return 0;
  }

  std::string_view text;
};

// Requires at most 9 digits.
int ParseDigits(std::string_view digits) {
  int value = 0;
  for (const char digit : digits) value = value * 10 + (digit - '0');
  return value;
}

struct DateField {
  int value = 0;
  std::size_t digit_count = 0;  // 0 for the name of a month.
};

std::optional<DateField> ConsumeDateField(Scanner& scanner) {
  if (const int month = scanner.ConsumeName(kMonthNames)) return DateField{month};
  const std::string_view digits = scanner.ConsumeDigits();
  if (digits.empty() || digits.size() > 4) return std::nullopt;
  for (const std::string_view ordinal_suffix : {"st", "nd", "rd", "th"}) {
    scanner.ConsumePrefix(ordinal_suffix);
  }
  return DateField{ParseDigits(digits), digits.size()};
}

Result<absl::CivilDay> MakeDate(DateField year, DateField month, DateField day) {
  if (year.digit_count == 2) year.value += year.value + 1900 < kFirstTwoDigitYear ? 2000 : 1900;
  const absl::CivilDay date(year.value, month.value, day.value);
  if ((year.digit_count != 2 && year.digit_count != 4) || day.digit_count == 0) {
    return MakeSyntaxError();
  }
  if (date.month() == month.value && date.day() == day.value) return date;
  return MakeTimeError(
      fmt::format("has day {} of month {}, which does not exist", day.value, month.value));
}

Result<absl::CivilDay> ConsumeDate(Scanner& scanner, TimeFormat format) {
  if (const std::string_view digits = Scanner(scanner).ConsumeDigits(); digits.size() == 8) {
    scanner.ConsumeDigits();
    return MakeDate({ParseDigits(digits.substr(0, 4)), 4}, {ParseDigits(digits.substr(4, 2)), 2},
                    {ParseDigits(digits.substr(6)), 2});
  }
  std::array<DateField, 3> fields;
  for (DateField& field : fields) {
    if (&field != fields.data()) scanner.ConsumeAnyOf("-/., ");
    const std::optional<DateField> consumed = ConsumeDateField(scanner);
    if (!consumed) return MakeSyntaxError();
    field = *consumed;
  }
  const auto [first, second, third] = fields;
  if (first.digit_count == 4) return MakeDate(first, second, third);
  if (first.digit_count == 0) return MakeDate(third, first, second);
  if (second.digit_count == 0) return MakeDate(third, second, first);
  if (format == TimeFormat::kAuto) {
    const bool has_one_order = first.value > 12 || second.value > 12 || first.value == second.value;
    if (!has_one_order || third.digit_count != 4) {
      return MakeTimeError("has an ambiguous date; pass --time-format dmy or --time-format mdy");
    }
    format = first.value > 12 ? TimeFormat::kDayFirst : TimeFormat::kMonthFirst;
  }
  return format == TimeFormat::kDayFirst ? MakeDate(third, second, first)
                                         : MakeDate(third, first, second);
}

// Consumes "H", "H:MM", "H:MM:SS", "HHMM" or "HHMMSS" into `fields`, and returns their number, or
// 0.
std::size_t ConsumeClockFields(Scanner& scanner, std::array<int, 3>& fields) {
  std::string_view digits = scanner.ConsumeDigits();
  std::size_t field_count = 0;
  if (digits.size() == 4 || digits.size() == 6) {
    for (; !digits.empty(); digits.remove_prefix(2)) {
      fields[field_count++] = ParseDigits(digits.substr(0, 2));
    }
  } else if (digits.size() == 1 || digits.size() == 2) {
    fields[field_count++] = ParseDigits(digits);
    const std::string_view separator = scanner.text.starts_with('.') ? "." : ":";
    while (field_count < fields.size() && scanner.ConsumePrefix(separator)) {
      digits = scanner.ConsumeDigits();
      if (digits.size() != 2) return 0;
      fields[field_count++] = ParseDigits(digits);
    }
  }
  return fields[1] < 60 && fields[2] < 60 ? field_count : 0;
}

// Returns the wall-clock reading as a duration from 00:00, up to 24:00.
std::optional<absl::Duration> ConsumeTimeOfDay(Scanner& scanner) {
  std::array<int, 3> fields{};
  const std::size_t field_count = ConsumeClockFields(scanner, fields);
  if (field_count == 0) return std::nullopt;
  std::string microseconds;
  if (field_count == 3 && (scanner.ConsumePrefix(".") || scanner.ConsumePrefix(","))) {
    microseconds = scanner.ConsumeDigits();
  }
  microseconds.resize(6, '0');
  scanner.ConsumeAnyOf(" ");
  const bool is_afternoon = scanner.ConsumePrefix("pm") || scanner.ConsumePrefix("p.m.");
  if (is_afternoon || scanner.ConsumePrefix("am") || scanner.ConsumePrefix("a.m.")) {
    if (fields[0] < 1 || fields[0] > 12) return std::nullopt;
    fields[0] = fields[0] % 12 + (is_afternoon ? 12 : 0);
    scanner.ConsumeAnyOf(" ");
  } else if (field_count == 1) {
    return std::nullopt;
  }
  const absl::Duration time = absl::Hours(fields[0]) + absl::Minutes(fields[1]) +
                              absl::Seconds(fields[2]) +
                              absl::Microseconds(ParseDigits(microseconds));
  return time <= absl::Hours(24) ? std::optional(time) : std::nullopt;
}

// Parses all of `text` as "z", "utc", "gmt", an offset, or one of the names and an offset.
std::optional<absl::Duration> ParseUtcOffset(std::string_view text) {
  Scanner scanner{text};
  const bool has_name =
      scanner.ConsumePrefix("z") || scanner.ConsumePrefix("utc") || scanner.ConsumePrefix("gmt");
  if (has_name && scanner.text.empty()) return absl::ZeroDuration();
  const bool is_negative = scanner.ConsumePrefix("-");
  std::array<int, 3> fields{};
  if ((!is_negative && !scanner.ConsumePrefix("+")) || ConsumeClockFields(scanner, fields) == 0 ||
      fields[0] > 14 || !scanner.text.empty()) {
    return std::nullopt;
  }
  const absl::Duration offset =
      absl::Hours(fields[0]) + absl::Minutes(fields[1]) + absl::Seconds(fields[2]);
  return is_negative ? -offset : offset;
}

Result<absl::Time> ResolveLocalTime(absl::CivilDay date, absl::Duration time_of_day,
                                    const std::optional<absl::TimeZone>& zone) {
  if (!zone) {
    return MakeTimeError("has no time zone; pass --time-zone, such as UTC, local or Europe/Berlin");
  }
  absl::Duration fraction;
  const absl::TimeZone::TimeInfo time = zone->At(
      absl::CivilSecond(date) + absl::IDivDuration(time_of_day, absl::Seconds(1), &fraction));
  if (time.kind == absl::TimeZone::TimeInfo::UNIQUE) return time.pre + fraction;
  return MakeTimeError(fmt::format(
      "is {} by a clock change in {}; add its UTC offset, or pass the offset as --time-zone",
      time.kind == absl::TimeZone::TimeInfo::SKIPPED ? "skipped" : "repeated", zone->name()));
}

absl::Time ToAbslTime(Timestamp time) {
  return absl::FromUnixMicros(time.time_since_epoch().count());
}

// Consumes "today", "yesterday" or "tomorrow", or nothing if only a time of day follows.
std::optional<absl::CivilDay> ConsumeRelativeDate(Scanner& scanner,
                                                  const TimeParsingOptions& options) {
  if (!options.now || !options.zone) return std::nullopt;
  const absl::CivilDay today = absl::ToCivilDay(ToAbslTime(*options.now), *options.zone);
  if (scanner.ConsumePrefix("today")) return today;
  if (scanner.ConsumePrefix("yesterday")) return today - 1;
  if (scanner.ConsumePrefix("tomorrow")) return today + 1;
  // "08.01.27" and "270108" are more likely dates than times.
  const bool could_be_date =
      scanner.text.size() > 5 &&
      scanner.text.find_first_not_of("0123456789.-") == std::string_view::npos;
  if (could_be_date) return std::nullopt;
  Scanner rest = scanner;
  if (ConsumeTimeOfDay(rest) && (rest.text.empty() || ParseUtcOffset(rest.text))) return today;
  return std::nullopt;
}

Result<absl::Time> ParseCalendarTime(std::string_view text, const TimeParsingOptions& options) {
  Scanner scanner{text};
  std::optional<absl::CivilDay> date = ConsumeRelativeDate(scanner, options);
  if (!date) {
    if (scanner.ConsumeName(kWeekdayNames) != 0) scanner.ConsumeAnyOf("., ");
    const Result<absl::CivilDay> parsed = ConsumeDate(scanner, options.format);
    if (!parsed) return MakeError(parsed.error());
    date = *parsed;
  }
  if (scanner.text.empty()) return ResolveLocalTime(*date, absl::ZeroDuration(), options.zone);
  if (!scanner.ConsumePrefix("t") && !scanner.ConsumePrefix(" at ")) scanner.ConsumeAnyOf(", ");
  const std::optional<absl::Duration> time_of_day = ConsumeTimeOfDay(scanner);
  if (!time_of_day) return MakeSyntaxError();
  if (scanner.text.empty()) return ResolveLocalTime(*date, *time_of_day, options.zone);
  const std::optional<absl::Duration> offset = ParseUtcOffset(scanner.text);
  if (!offset) return MakeTimeError("ends in text that is not Z, UTC or an offset such as +01:00");
  return absl::FromCivil(*date, absl::UTCTimeZone()) + *time_of_day - *offset;
}

bool IsDecimalNumber(std::string_view text) {
  Scanner scanner{text};
  if (scanner.ConsumeDigits().empty()) return false;
  if (scanner.ConsumePrefix(".") || scanner.ConsumePrefix(",")) scanner.ConsumeDigits();
  return scanner.text.empty();
}

Result<absl::Time> ParseNumericTime(std::string text, const TimeParsingOptions& options) {
  constexpr double kMaxSpreadsheetDays = 2958466;  // The year 10000.
  if (!IsDecimalNumber(text)) return MakeTimeError("is not a number, which --time-format requires");
  std::replace(text.begin(), text.end(), ',', '.');
  if (options.format == TimeFormat::kSpreadsheetDays) {
    double days = 0;
    if (!absl::SimpleAtod(text, &days) || days >= kMaxSpreadsheetDays) return MakeSyntaxError();
    // Spreadsheets resolve milliseconds; further digits are rounding error.
    return ResolveLocalTime(absl::CivilDay(1899, 12, 30),
                            absl::Milliseconds(std::llround(days * 86'400'000)), options.zone);
  }
  text += options.format == TimeFormat::kUnixSeconds        ? "s"
          : options.format == TimeFormat::kUnixMilliseconds ? "ms"
                                                            : "us";
  absl::Duration since_epoch;
  if (!absl::ParseDuration(text, &since_epoch)) return MakeSyntaxError();
  return absl::UnixEpoch() + since_epoch;
}

Result<absl::Time> ParseNormalizedTime(const std::string& text, const TimeParsingOptions& options) {
  if (text.empty()) return MakeTimeError("is empty");
  if (options.format >= TimeFormat::kUnixSeconds) return ParseNumericTime(text, options);
  if (options.now && text == "now") return ToAbslTime(*options.now);
  if (constexpr std::string_view kSuffix = " ago"; options.now && text.ends_with(kSuffix)) {
    const auto age = ParseDuration(text.substr(0, text.size() - kSuffix.size()));
    if (!age) return MakeTimeError("is not a relative time such as \"90m ago\"");
    return ToAbslTime(*options.now) - absl::FromChrono(*age);
  }
  Result<absl::Time> time = ParseCalendarTime(text, options);
  if (time || options.now || !IsDecimalNumber(text)) return time;
  return MakeTimeError("is a number; pass --time-format unix, unix-ms, unix-us or excel");
}

}  // namespace

Result<TimeFormat> ParseTimeFormat(std::string_view name) {
  const auto* match = std::find(std::begin(kFormatNames), std::end(kFormatNames), name);
  if (match != std::end(kFormatNames)) return static_cast<TimeFormat>(match - kFormatNames);
  return MakeError(StatusCode::kInvalidArgument,
                   "time format \"{}\" is not auto, dmy, mdy, unix, unix-ms, unix-us or excel",
                   name);
}

Result<absl::TimeZone> ParseTimeZone(const std::string& name) {
  const std::string lower_name = absl::AsciiStrToLower(name);
  if (lower_name == "local") return absl::LocalTimeZone();
  if (const std::optional<absl::Duration> offset = ParseUtcOffset(lower_name)) {
    return absl::FixedTimeZone(static_cast<int>(absl::ToInt64Seconds(*offset)));
  }
  // LoadTimeZone would also open any file path.
  const bool is_zone_name = !name.empty() && absl::ascii_isalpha(name.front()) &&
                            name.find_first_of(".:") == std::string::npos;
  if (absl::TimeZone zone; is_zone_name && absl::LoadTimeZone(name, &zone)) return zone;
  return MakeError(StatusCode::kInvalidArgument,
                   "unknown time zone \"{}\"; use UTC, local, an offset such as +02:00 or a name "
                   "such as Europe/Berlin",
                   name);
}

Result<Timestamp> ParseTimestamp(std::string_view text, const TimeParsingOptions& options) {
  std::string normalized(text);
  absl::StrReplaceAll({{"\u00a0", " "}, {"\u202f", " "}}, &normalized);  // No-break spaces.
  absl::RemoveExtraAsciiWhitespace(&normalized);
  absl::AsciiStrToLower(&normalized);
  const Result<absl::Time> time = ParseNormalizedTime(normalized, options);
  if (!time) {
    return MakeError(StatusCode::kInvalidArgument, "time \"{:.80}\" {}", text,
                     time.error().message());
  }
  return Timestamp(std::chrono::microseconds(absl::ToUnixMicros(*time)));
}

std::string FormatTimestamp(Timestamp time, absl::TimeZone zone) {
  return absl::FormatTime(absl::RFC3339_full, ToAbslTime(time), zone);
}

}  // namespace rpstore
