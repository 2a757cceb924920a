#include "transfer/time_parsing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>
#include <span>

#include "base/error.h"
#include "base/time_zone.h"
#include "base/units.h"
#include "transfer/record_input.h"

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
// A number that is outside these years in one unit, and inside them in another, has the wrong unit.
constexpr int kFirstPlausibleYear = 1980;
constexpr int kLastPlausibleYear = 2199;
// "8 Jan 2000" is more likely 20:00 than a year that is older than this, or to come.
constexpr int kMaxAgeYears = 5;
constexpr absl::CivilDay kSpreadsheetEpoch(1899, 12, 30);
constexpr std::string_view kRelativeSuffix = " ago";

tl::unexpected<Status> MakeTimeError(std::string reason) {
  return MakeError({StatusCode::kInvalidArgument, std::move(reason)});
}

tl::unexpected<Status> MakeTimeError(const std::string& reason, std::string_view flags,
                                     const TimeParsingOptions& options) {
  return MakeTimeError(options.suggests_flags ? fmt::format("{}, or pass {}", reason, flags)
                                              : reason);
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

// Returns whether four digits are a year even if nothing else shows that.
bool IsCalendarYear(int year) { return year >= 1900 && year <= kLastPlausibleYear; }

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

// Returns the date of three fields in the order of the text.
Result<absl::CivilDay> ResolveDateFields(const std::array<DateField, 3>& fields,
                                         const TimeParsingOptions& options) {
  const auto [first, second, third] = fields;
  if (first.digit_count == 4) return MakeDate(first, second, third);
  if (first.digit_count == 0) return MakeDate(third, first, second);
  if (second.digit_count == 0) return MakeDate(third, second, first);
  TimeFormat format = options.format;
  if (format == TimeFormat::kAuto) {
    const bool has_one_order = first.value > 12 || second.value > 12 || first.value == second.value;
    if (!has_one_order || third.digit_count != 4) {
      return MakeTimeError("has an ambiguous date; write it as YYYY-MM-DD",
                           "--time-format dmy or --time-format mdy", options);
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

// Without `time_of_day`, returns the first instant of `date`, which is not always 00:00.
Result<absl::Time> ResolveLocalTime(absl::CivilDay date, std::optional<absl::Duration> time_of_day,
                                    const TimeParsingOptions& options) {
  if (!options.zone) {
    return MakeTimeError("has no time zone; add Z or an offset such as +01:00",
                         "--time-zone, such as UTC, local or Europe/Berlin", options);
  }
  if (!time_of_day) return absl::FromCivil(date, *options.zone);
  absl::Duration fraction;
  const absl::TimeZone::TimeInfo time = options.zone->At(
      absl::CivilSecond(date) + absl::IDivDuration(*time_of_day, absl::Seconds(1), &fraction));
  if (time.kind == absl::TimeZone::TimeInfo::UNIQUE) return time.pre + fraction;
  return MakeTimeError(
      fmt::format("is {} by a clock change in {}; add its UTC offset",
                  time.kind == absl::TimeZone::TimeInfo::SKIPPED ? "skipped" : "repeated",
                  options.zone->name()),
      "the offset as --time-zone", options);
}

// Without a colon, "am" or "pm", text such as "2026", "10.12" or "270108" may be a date.
bool IsTimeOfDay(std::string_view text) {
  Scanner scanner{text};
  if (!ConsumeTimeOfDay(scanner)) return false;
  const std::string_view clock_text = text.substr(0, text.size() - scanner.text.size());
  return clock_text.find_first_of(":m") != std::string_view::npos &&
         (scanner.text.empty() || ParseUtcOffset(scanner.text));
}

std::size_t GetYearIndex(const std::array<DateField, 3>& fields) {
  return fields[0].digit_count == 4 ? 0 : 2;
}

// Returns the year near which a year must lie if it may be an evening time, and `rest` follows.
std::optional<absl::CivilYear> GetReferenceYear(std::string_view rest,
                                                const TimeParsingOptions& options) {
  if (options.now) return absl::ToCivilYear(ToAbslTime(*options.now), absl::UTCTimeZone());
  // In "8 Jan 2015 0630" the last field is no year, but in "8 Jan 2030 2027" it may be.
  const std::string_view digits = Scanner{rest}.ConsumeDigits();
  const bool may_be_time =
      rest.empty() || (digits.size() == 4 && IsCalendarYear(ParseDigits(digits)));
  return may_be_time && options.format == TimeFormat::kAuto ? options.current_year : std::nullopt;
}

// Returns whether the field that `fields` and `separators` have as their year may instead be the
// time of day of a date without a year, as in "8 Jan 0630", "Jan 8 06" or "0630 Jan 8". `rest` is
// the text after the date.
bool MayYearBeTimeOfDay(const std::array<DateField, 3>& fields,
                        const std::array<std::string_view, 2>& separators, std::string_view rest,
                        const TimeParsingOptions& options) {
  const bool is_year_first = GetYearIndex(fields) == 0;
  const DateField year = fields[GetYearIndex(fields)];
  const bool is_set_apart =
      separators[0] != separators[1] || separators[0].find(' ') != std::string_view::npos;
  if (year.digit_count == 2) {
    const bool has_month_name = fields[0].digit_count == 0 || fields[1].digit_count == 0;
    const bool is_declared = options.format != TimeFormat::kAuto && has_month_name && !options.now;
    return is_set_apart && year.value <= 24 && !is_declared;
  }
  // "0675" and "2430" are mistyped or late times rather than years.
  if (year.value >= 3000 || (year.value % 100 >= 60 && IsCalendarYear(year.value))) return false;
  if (!is_set_apart) return !is_year_first && !IsCalendarYear(year.value);
  const std::optional<absl::CivilYear> reference_year = GetReferenceYear(rest, options);
  if (!reference_year) return year.value < kFirstPlausibleYear || year.value > kLastPlausibleYear;
  const absl::civil_year_t age = reference_year->year() - year.value;
  return age < -1 || age > kMaxAgeYears;
}

void ConsumeTimeSeparator(Scanner& scanner) {
  if (!scanner.ConsumePrefix("t") && !scanner.ConsumePrefix(" at ")) scanner.ConsumeAnyOf(", ");
}

// Consumes YYYYMMDD, which HHMM or HHMMSS may follow without a separator.
Result<absl::CivilDay> ConsumeCompactDate(Scanner& scanner) {
  const std::string_view digits = scanner.text.substr(0, 8);
  scanner.text.remove_prefix(digits.size());
  const int year = ParseDigits(digits.substr(0, 4));
  if (!IsCalendarYear(year)) return MakeSyntaxError();  // It may be MMDDHHMM or YYMMDDHH.
  return MakeDate({year, 4}, {ParseDigits(digits.substr(4, 2)), 2},
                  {ParseDigits(digits.substr(6, 2)), 2});
}

Result<absl::CivilDay> ConsumeSeparatedDate(Scanner& scanner, const TimeParsingOptions& options) {
  std::array<DateField, 3> fields;
  std::array<std::string_view, 2> separators;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    if (index > 0) separators[index - 1] = scanner.ConsumeAnyOf("-/., ");
    const std::optional<DateField> field = ConsumeDateField(scanner);
    if (!field) return MakeSyntaxError();
    fields[index] = *field;
  }
  if (scanner.text.starts_with(':')) {
    return MakeError({StatusCode::kInvalidArgument,
                      "has no year before its time of day; write the date as YYYY-MM-DD",
                      kAmbiguousInputCause});
  }
  Result<absl::CivilDay> date = ResolveDateFields(fields, options);
  Scanner rest = scanner;
  ConsumeTimeSeparator(rest);
  if (!date || !MayYearBeTimeOfDay(fields, separators, rest.text, options) ||
      IsTimeOfDay(rest.text))
    return date;
  const DateField year = fields[GetYearIndex(fields)];
  const bool can_be_declared =
      options.current_year &&
      !MayYearBeTimeOfDay(fields, separators, rest.text, {.format = TimeFormat::kDayFirst});
  // Skipping the line would store the similar ones whose time of day is a plausible year.
  return MakeError(
      {StatusCode::kInvalidArgument,
       fmt::format("has no year if {:0{}} is its time of day; write the date as YYYY-MM-DD{}",
                   year.value, year.digit_count,
                   can_be_declared ? ", or pass --time-format dmy or --time-format mdy" : ""),
       kAmbiguousInputCause});
}

Result<absl::CivilDay> ConsumeDate(Scanner& scanner, const TimeParsingOptions& options) {
  const int weekday = scanner.ConsumeName(kWeekdayNames);
  if (weekday != 0) scanner.ConsumeAnyOf("., ");
  const std::size_t digit_count = Scanner(scanner).ConsumeDigits().size();
  Result<absl::CivilDay> date = digit_count == 8 || digit_count == 12 || digit_count == 14
                                    ? ConsumeCompactDate(scanner)
                                    : ConsumeSeparatedDate(scanner, options);
  if (!date || weekday == 0) return date;
  const int actual_index = static_cast<int>(absl::GetWeekday(*date));  // Monday is 0.
  if (actual_index == weekday - 1) return date;
  return MakeTimeError(fmt::format("names a {}, but {} is a {}", kWeekdayNames[weekday - 1],
                                   absl::FormatCivilTime(*date), kWeekdayNames[actual_index]));
}

// Consumes "today", "yesterday" or "tomorrow", or nothing if only a time of day follows.
std::optional<absl::CivilDay> ConsumeRelativeDate(Scanner& scanner,
                                                  const TimeParsingOptions& options) {
  if (!options.now || !options.zone) return std::nullopt;
  const absl::CivilDay today = absl::ToCivilDay(ToAbslTime(*options.now), *options.zone);
  if (scanner.ConsumePrefix("yesterday")) return today - 1;
  if (scanner.ConsumePrefix("tomorrow")) return today + 1;
  if (scanner.ConsumePrefix("today") || IsTimeOfDay(scanner.text)) return today;
  return std::nullopt;
}

// `text` is a time of day with an optional UTC offset.
Result<absl::Time> ResolveTimeOfDay(absl::CivilDay date, std::string_view text,
                                    const TimeParsingOptions& options) {
  Scanner scanner{text};
  const std::optional<absl::Duration> time_of_day = ConsumeTimeOfDay(scanner);
  if (!time_of_day) return MakeTimeError("has no valid time of day such as 06:00 or 6:00:30 PM");
  if (scanner.text.empty()) return ResolveLocalTime(date, time_of_day, options);
  const std::optional<absl::Duration> offset = ParseUtcOffset(scanner.text);
  if (!offset) return MakeTimeError("ends in text that is not Z, UTC or an offset such as +01:00");
  return absl::FromCivil(date, absl::UTCTimeZone()) + *time_of_day - *offset;
}

// Turns "[fri] jan 8 06:00:00 [utc] 2027 [+0100]", as ctime, date and git print it, into
// "[fri] jan 8 2027 06:00:00 [utc] [+0100]". Returns nothing for other text.
std::optional<std::string> MoveYearBeforeTime(std::string_view text) {
  Scanner scanner{text};
  if (scanner.ConsumeName(kWeekdayNames) != 0) scanner.ConsumeAnyOf(" ");
  if (scanner.ConsumeName(kMonthNames) == 0 || !scanner.ConsumePrefix(" ") ||
      scanner.ConsumeDigits().empty() || !scanner.ConsumePrefix(" ")) {
    return std::nullopt;
  }
  const std::string_view date = text.substr(0, text.size() - scanner.text.size());
  std::vector<std::string> words = absl::StrSplit(std::string(scanner.text), ' ');
  const auto year = std::ranges::find_if(words, [](const std::string& word) {
    return word.size() == 4 && std::ranges::all_of(word, absl::ascii_isdigit) &&
           IsCalendarYear(ParseDigits(word));
  });
  if (year == words.end() || words.front().find(':') == std::string::npos) return std::nullopt;
  std::rotate(words.begin(), year, year + 1);
  return fmt::format("{}{}", date, absl::StrJoin(words, " "));
}

Result<absl::Time> ParseCalendarTime(std::string_view text, const TimeParsingOptions& options) {
  const std::optional<std::string> reordered_text = MoveYearBeforeTime(text);
  Scanner scanner{reordered_text ? *reordered_text : text};
  std::optional<absl::CivilDay> date = ConsumeRelativeDate(scanner, options);
  if (!date) {
    const Result<absl::CivilDay> parsed = ConsumeDate(scanner, options);
    if (!parsed && IsTimeOfDay(text)) {
      return MakeTimeError("has no date; add one", "--date-column", options);
    }
    if (!parsed) return MakeError(parsed.error());
    date = *parsed;
  }
  if (scanner.text.empty()) return ResolveLocalTime(*date, std::nullopt, options);
  ConsumeTimeSeparator(scanner);
  return ResolveTimeOfDay(*date, scanner.text, options);
}

bool IsDecimalNumber(std::string_view text) {
  Scanner scanner{text};
  if (scanner.ConsumeDigits().empty()) return false;
  if (scanner.ConsumePrefix(".") || scanner.ConsumePrefix(",")) scanner.ConsumeDigits();
  return scanner.text.empty();
}

// Parses a decimal number in the unit of `format`, which is a numeric one.
Result<absl::Duration> ParseNumericDuration(std::string text, TimeFormat format) {
  constexpr double kMaxSpreadsheetDays = 2958466;  // The year 10000.
  if (!IsDecimalNumber(text)) return MakeTimeError("is not a number, which --time-format requires");
  std::replace(text.begin(), text.end(), ',', '.');
  if (format == TimeFormat::kSpreadsheetDays) {
    double days = 0;
    if (!absl::SimpleAtod(text, &days) || days >= kMaxSpreadsheetDays) return MakeSyntaxError();
    // Spreadsheets resolve milliseconds; further digits are rounding error.
    return absl::Milliseconds(std::llround(days * 86'400'000));
  }
  text += format == TimeFormat::kUnixSeconds        ? "s"
          : format == TimeFormat::kUnixMilliseconds ? "ms"
                                                    : "us";
  absl::Duration duration;
  if (!absl::ParseDuration(text, &duration)) return MakeSyntaxError();
  return duration;
}

Result<absl::Time> ParseAbsoluteTime(const std::string& text, const TimeParsingOptions& options) {
  if (options.format < TimeFormat::kUnixSeconds) return ParseCalendarTime(text, options);
  const Result<absl::Duration> since_epoch = ParseNumericDuration(text, options.format);
  if (!since_epoch) return MakeError(since_epoch.error());
  if (options.format != TimeFormat::kSpreadsheetDays) return absl::UnixEpoch() + *since_epoch;
  absl::Duration time_of_day;
  const std::int64_t day_count = absl::IDivDuration(*since_epoch, absl::Hours(24), &time_of_day);
  if (day_count == 0) return MakeTimeError("has no date; add one", "--date-column", options);
  return ResolveLocalTime(
      kSpreadsheetEpoch + day_count,
      time_of_day == absl::ZeroDuration() ? std::nullopt : std::optional(time_of_day), options);
}

bool IsPlausible(const Result<absl::Time>& time) {
  if (!time) return false;
  const absl::civil_year_t year = absl::ToCivilYear(*time, absl::UTCTimeZone()).year();
  return year >= kFirstPlausibleYear && year <= kLastPlausibleYear;
}

// Returns advice if `digits` may be YYYYMMDDHH, which has as many digits as a Unix time.
std::string DescribeCompactHour(const std::string& digits) {
  if (digits.size() != 10) return "";
  const Result<absl::Time> time = ParseCalendarTime(digits + "00", {.zone = absl::UTCTimeZone()});
  if (!IsPlausible(time)) return "";
  return fmt::format(". If it means {}, write it with the minutes, as {}00",
                     absl::FormatTime("%Y-%m-%d %H:%M", *time, absl::UTCTimeZone()), digits);
}

// Digits can be a compact date or a count in one of four units, and a wrong choice is still a time.
Result<absl::Time> ParseNumber(const std::string& text, const TimeParsingOptions& options) {
  Result<absl::Time> time = ParseAbsoluteTime(text, options);
  if (IsPlausible(time)) return time;
  const bool is_calendar_format = options.format < TimeFormat::kUnixSeconds;
  for (const TimeFormat format :
       {TimeFormat::kAuto, TimeFormat::kUnixSeconds, TimeFormat::kUnixMilliseconds,
        TimeFormat::kUnixMicroseconds, TimeFormat::kSpreadsheetDays}) {
    const Result<absl::Time> alternative =
        ParseAbsoluteTime(text, {.format = format, .zone = absl::UTCTimeZone()});
    if (!IsPlausible(alternative)) continue;
    // The format is right, so the error is about the zone.
    if (format == (is_calendar_format ? TimeFormat::kAuto : options.format)) return time;
    if (!options.suggests_flags) break;
    return MakeTimeError(fmt::format(
        "does not fit the time format {}; with --time-format {} it is {}{}",
        kFormatNames[static_cast<int>(options.format)], kFormatNames[static_cast<int>(format)],
        absl::FormatTime("%Y-%m-%d %H:%M:%S", *alternative, absl::UTCTimeZone()),
        DescribeCompactHour(text)));
  }
  return is_calendar_format && text.size() != 8 ? MakeSyntaxError() : time;
}

Result<absl::Time> ParseNormalizedTime(const std::string& text, const TimeParsingOptions& options) {
  if (text.empty()) return MakeTimeError("is empty");
  if (options.now && text == "now") return ToAbslTime(*options.now);
  if (options.now && text.ends_with(kRelativeSuffix)) {
    const auto age = ParseDuration(text.substr(0, text.size() - kRelativeSuffix.size()));
    if (!age) return MakeTimeError("is not a relative time such as \"90m ago\"");
    return ToAbslTime(*options.now) - absl::FromChrono(*age);
  }
  return IsDecimalNumber(text) ? ParseNumber(text, options) : ParseAbsoluteTime(text, options);
}

// Spreadsheets and data frames write a date as its midnight, so that time of day is allowed.
Result<absl::CivilDay> ParseDateCell(const std::string& text, const TimeParsingOptions& options) {
  const Result<absl::Time> time =
      ParseNormalizedTime(text, {.format = options.format, .zone = absl::UTCTimeZone()});
  if (!time) return MakeError(time.error());
  const absl::CivilDay date = absl::ToCivilDay(*time, absl::UTCTimeZone());
  if (absl::FromCivil(date, absl::UTCTimeZone()) == *time) return date;
  return MakeTimeError("has a time of day, but is in the --date-column");
}

std::string NormalizeText(std::string_view text) {
  std::string normalized(text);
  absl::StrReplaceAll({{"\u00a0", " "}, {"\u202f", " "}}, &normalized);  // No-break spaces.
  absl::RemoveExtraAsciiWhitespace(&normalized);
  absl::AsciiStrToLower(&normalized);
  return normalized;
}

tl::unexpected<Status> AddInputText(const Status& error, std::string_view name,
                                    std::string_view text) {
  return MakeError(
      {error.code(), fmt::format("{} \"{:.80}\" {}", name, text, error.message()), error.cause()});
}

// Adds `text`, from which `time` was parsed, to an error.
Result<Timestamp> ToTimestamp(const Result<absl::Time>& time, std::string_view text) {
  if (time) return Timestamp(std::chrono::microseconds(absl::ToUnixMicros(*time)));
  return AddInputText(time.error(), "time", text);
}

absl::TimeZone MakeFixedZone(absl::Duration offset) {
  return absl::FixedTimeZone(static_cast<int>(absl::ToInt64Seconds(offset)));
}

// absl::LocalTimeZone returns UTC for every value of TZ that it cannot load.
Result<absl::TimeZone> LoadLocalZone() {
  const char* const variable = std::getenv("TZ");
  if (variable == nullptr) return absl::LocalTimeZone();
  const std::string name = variable[0] == ':' ? variable + 1 : variable;
  if (name.empty() || name == "localtime") return absl::LocalTimeZone();
  if (absl::TimeZone zone; absl::LoadTimeZone(name, &zone)) return zone;
  // POSIX: an abbreviation, and the offset west of Greenwich.
  Scanner scanner{name};
  if (scanner.ConsumeWhile(absl::ascii_isalpha).size() >= 3) {
    const bool has_sign = scanner.text.starts_with('+') || scanner.text.starts_with('-');
    const auto offset = ParseUtcOffset(fmt::format("{}{}", has_sign ? "" : "+", scanner.text));
    if (offset) return MakeFixedZone(-*offset);
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "unknown time zone \"{}\" in the environment variable TZ; use a name such as "
                   "Europe/Berlin",
                   variable);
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
  if (lower_name == "local") return LoadLocalZone();
  if (const std::optional<absl::Duration> offset = ParseUtcOffset(lower_name)) {
    return MakeFixedZone(*offset);
  }
  if (const std::optional<absl::TimeZone> zone = FindTimeZone(name)) return *zone;
  return MakeError(StatusCode::kInvalidArgument,
                   "unknown time zone \"{}\"; use UTC, local, an offset such as +02:00 or a name "
                   "such as Europe/Berlin",
                   name);
}

Result<Timestamp> ParseTimestamp(std::string_view text, const TimeParsingOptions& options) {
  // Letter case does not matter, except that "6M" usually means six months.
  if (options.now && text.find('M') != std::string_view::npos &&
      ClassifyTime(text) == TimeKind::kRelative) {
    return ToTimestamp(
        MakeTimeError("has the ambiguous unit M; write m for minutes, or days such as 180d"), text);
  }
  return ToTimestamp(ParseNormalizedTime(NormalizeText(text), options), text);
}

Result<Timestamp> ParseDateAndTime(std::string_view date_text, std::string_view time_text,
                                   const TimeParsingOptions& options) {
  const Result<absl::CivilDay> date = ParseDateCell(NormalizeText(date_text), options);
  if (date) return ParseTimeOnDate(*date, time_text, options);
  return AddInputText(date.error(), "date", date_text);
}

TimeKind ClassifyTime(std::string_view text) {
  const std::string normalized = NormalizeText(text);
  if (normalized == "now" || normalized.ends_with(kRelativeSuffix)) return TimeKind::kRelative;
  if (normalized.starts_with("tomorrow")) return TimeKind::kTomorrow;
  return IsTimeOfDay(normalized) ? TimeKind::kTimeOfDay : TimeKind::kDated;
}

bool MayBeTimeRange(std::string_view text) {
  const std::string normalized = NormalizeText(text);
  const std::size_t dash = normalized.rfind('-');
  if (dash == std::string::npos || !ParseUtcOffset(normalized.substr(dash))) return false;
  const std::string_view start = std::string_view(normalized).substr(0, dash);
  const std::string_view end = std::string_view(normalized).substr(dash);
  // The time of day may have a space before "am" or the dash, so it starts at any word.
  for (std::size_t offset = 0; offset < start.size(); ++offset) {
    Scanner scanner{start.substr(offset)};
    if ((offset > 0 && start[offset - 1] != ' ') || !ConsumeTimeOfDay(scanner) ||
        !scanner.text.empty()) {
      continue;
    }
    std::array<int, 3> fields{};
    Scanner start_clock{start.substr(offset)};
    Scanner end_clock{end.substr(1)};
    return ConsumeClockFields(start_clock, fields) < 3 ||
           ConsumeClockFields(end_clock, fields) == 3;
  }
  return false;
}

Result<Timestamp> ParseTimeOnDate(absl::CivilDay date, std::string_view text,
                                  const TimeParsingOptions& options) {
  const std::string normalized = NormalizeText(text);
  if (options.format == TimeFormat::kSpreadsheetDays) {
    // Every decimal number is a fraction of a day, or "00.10" and "23.50" would follow two rules.
    const std::size_t integer_size = normalized.find_first_of(".,");
    const Result<absl::Duration> time_of_day = ParseNumericDuration(normalized, options.format);
    if (time_of_day && *time_of_day < absl::Hours(24) &&
        (integer_size == 1 || integer_size == std::string::npos))
      return ToTimestamp(ResolveLocalTime(date, *time_of_day, options), text);
    if (time_of_day && integer_size != std::string::npos) {
      // Skipping the line would store "0.10" of the same column as 02:24.
      return ToTimestamp(
          MakeError({StatusCode::kInvalidArgument,
                     "is not a fraction of a day such as 0.25; write hours and minutes as 06:00",
                     kAmbiguousInputCause}),
          text);
    }
  }
  return ToTimestamp(ResolveTimeOfDay(date, normalized, options), text);
}

absl::Time ToAbslTime(Timestamp time) {
  return absl::FromUnixMicros(time.time_since_epoch().count());
}

std::string FormatTimestamp(Timestamp time, absl::TimeZone zone) {
  // RFC 3339 has four-digit years, and no seconds in an offset, as a local mean time has.
  const int offset_s = zone.At(ToAbslTime(time)).offset;
  if (offset_s % 60 != 0) zone = absl::FixedTimeZone(offset_s - offset_s % 60);
  return absl::FormatTime("%E4Y-%m-%d%ET%H:%M:%E*S%Ez", ToAbslTime(time), zone);
}

}  // namespace rpstore
