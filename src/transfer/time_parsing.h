#pragma once

#include <absl/time/time.h>

#include <optional>
#include <string>
#include <string_view>

#include "rpstore/key_codec.h"

namespace rpstore {

// The values of --time-format. kAuto accepts every date that has only one reading.
enum class TimeFormat : std::uint8_t {
  kAuto,
  kDayFirst,
  kMonthFirst,
  kUnixSeconds,
  kUnixMilliseconds,
  kUnixMicroseconds,
  kSpreadsheetDays,  // Days since 1899-12-30, in local time.
};

struct TimeParsingOptions {
  TimeFormat format = TimeFormat::kAuto;
  // The zone of a time that states none. If not set, such a time is an error.
  std::optional<absl::TimeZone> zone;
  // If set, a time without a date means today, and "now", "today", "yesterday" and "2h ago" are
  // accepted.
  std::optional<Timestamp> now;
  bool suggests_flags = true;  // Whether an error may name a command-line option.
  // If set, with kAuto, a year that may be an evening time, as in "8 Jan 2030", must be near this
  // one. `now` implies that for every format.
  std::optional<absl::CivilYear> current_year;
};

// All functions return kInvalidArgument, naming the option that resolves an ambiguity.

// Accepts "auto", "dmy", "mdy", "unix", "unix-ms", "unix-us" and "excel".
Result<TimeFormat> ParseTimeFormat(std::string_view name);
// Accepts "local", "UTC", an offset such as "+02:00", or an IANA name such as "Europe/Berlin".
// "local" is an error if the environment variable TZ is neither a zone nor a fixed POSIX offset.
Result<absl::TimeZone> ParseTimeZone(const std::string& name);
// Parses ISO 8601 and the usual spreadsheet forms, such as "8 Jan 2027 6:00 AM".
Result<Timestamp> ParseTimestamp(std::string_view text, const TimeParsingOptions& options);
// Parses a date and a time of day that are in separate cells.
Result<Timestamp> ParseDateAndTime(std::string_view date_text, std::string_view time_text,
                                   const TimeParsingOptions& options);

enum class TimeKind : std::uint8_t {
  kTimeOfDay,  // Such as "09:00".
  kRelative,   // Such as "now" or "2h ago".
  kTomorrow,   // Such as "tomorrow 09:00".
  kDated,      // Any other text.
};
TimeKind ClassifyTime(std::string_view text);
// Returns whether `text` ends in a time with a UTC offset that also reads as two times of day, as
// "06:00-09:00" does. Seconds, or a T after the date, show that it is an offset.
bool MayBeTimeRange(std::string_view text);
// Parses `text`, a time of day, as a time on `date`.
Result<Timestamp> ParseTimeOnDate(absl::CivilDay date, std::string_view text,
                                  const TimeParsingOptions& options);

absl::Time ToAbslTime(Timestamp time);
// Returns RFC 3339 text with the offset of `zone`.
std::string FormatTimestamp(Timestamp time, absl::TimeZone zone);

}  // namespace rpstore
