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
};

// All functions return kInvalidArgument, naming the option that resolves an ambiguity.

// Accepts "auto", "dmy", "mdy", "unix", "unix-ms", "unix-us" and "excel".
Result<TimeFormat> ParseTimeFormat(std::string_view name);
// Accepts "local", "UTC", an offset such as "+02:00", or an IANA name such as "Europe/Berlin".
Result<absl::TimeZone> ParseTimeZone(const std::string& name);
// Parses ISO 8601 and the usual spreadsheet forms, such as "8 Jan 2027 6:00 AM".
Result<Timestamp> ParseTimestamp(std::string_view text, const TimeParsingOptions& options);

// Returns RFC 3339 text with the offset of `zone`.
std::string FormatTimestamp(Timestamp time, absl::TimeZone zone);

}  // namespace rpstore
