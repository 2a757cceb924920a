// Parses arbitrary text as a time in each format. An accepted time must survive being printed, as
// in the query of the next HTTP page.

#include "base/error.h"
#include "transfer/time_parsing.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using rpstore::TimeFormat;
  const std::string text(data, data + size);
  const absl::TimeZone zone = absl::FixedTimeZone(3600);
  const rpstore::Timestamp now = std::chrono::sys_days(std::chrono::year(2027) / 1 / 8);
  for (const TimeFormat format : {TimeFormat::kAuto, TimeFormat::kDayFirst,
                                  TimeFormat::kUnixSeconds, TimeFormat::kSpreadsheetDays}) {
    for (const auto& bound_time : {std::optional<rpstore::Timestamp>(), std::optional(now)}) {
      const auto time = rpstore::ParseTimestamp(text, {format, zone, bound_time});
      if (!time || !rpstore::EncodeKey("R", *time, "")) continue;
      const std::string printed = rpstore::FormatTimestamp(*time, absl::UTCTimeZone());
      RP_CHECK(rpstore::ParseTimestamp(printed, {.zone = zone, .now = now}) == *time);
    }
  }
  return 0;
}
