#pragma once

#include <absl/time/time.h>

#include <array>
#include <chrono>
#include <optional>
#include <string_view>

#include "rpstore/key_codec.h"

// The times of a result in a time zone. Both classes are fastest for ascending or descending times.
namespace rpstore::query {

struct IsoTime {
  Timestamp local_time;              // The date and time of day, as if they were in UTC.
  std::optional<Timestamp> instant;  // Not set without a UTC offset.
};

// Parses a date such as 2027-01-08 or 20270108, with an optional time of day after "T" or a space,
// and then an optional UTC offset.
std::optional<IsoTime> ParseIsoTime(std::string_view text);

// Formats times as 2027-01-08T07:00:00.000000+01:00.
class TimeFormatter {
 public:
  explicit TimeFormatter(absl::TimeZone zone) : zone_(zone) {}

  // The result is valid until the next call.
  std::string_view FormatTime(Timestamp time);
  // Returns whether `text` is `time` in ISO 8601, with a UTC offset or else in the zone.
  bool IsSameTime(std::string_view text, Timestamp time);

 private:
  absl::TimeZone zone_;
  Timestamp minute_ = Timestamp::max();  // The start of the minute that `text_` is in.
  std::array<char, 40> text_{};
  std::size_t size_ = 0;
};

// Divides time into runs of instants by the clock of a zone, counted from a Monday's midnight. If
// the clock goes back, a repeated start begins another interval only if it is shorter than a day.
class IntervalGrid {
 public:
  // `length` must be positive.
  IntervalGrid(std::chrono::microseconds length, absl::TimeZone zone)
      : length_(length), zone_(zone) {}

  Timestamp FindIntervalStart(Timestamp time);

 private:
  Timestamp ToLocalTime(Timestamp time) const;
  Timestamp FloorLocalTime(Timestamp local_time) const;
  absl::TimeZone::TimeInfo FindOccurrences(Timestamp local_time) const;
  Timestamp FindShortIntervalStart(Timestamp time) const;
  Timestamp FindLongIntervalStart(Timestamp time) const;

  std::chrono::microseconds length_;
  absl::TimeZone zone_;
  // The times in [cached_from_, cached_to_) are in the interval from `cached_start_`.
  Timestamp cached_from_;
  Timestamp cached_to_;
  Timestamp cached_start_;
};

}  // namespace rpstore::query
