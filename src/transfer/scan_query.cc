#include "transfer/scan_query.h"

#include <algorithm>
#include <array>

#include "base/error.h"
#include "transfer/record_input.h"
#include "transfer/time_parsing.h"

namespace rpstore {
namespace {

struct TimeBound {
  std::string key;
  std::string description;
};

// Returns whether `time_of_day` on `date`, which a clock change skips or repeats, lies beyond
// `anchor` in `direction` under the UTC offset from before or after the change.
bool MayBeBeyondAnchor(absl::CivilDay date, const std::string& time_of_day, Timestamp anchor,
                       int direction, absl::TimeZone zone) {
  return std::ranges::any_of(std::array{date - 1, date + 2}, [&](absl::CivilDay offset_date) {
    const int offset_seconds = zone.At(absl::FromCivil(offset_date, zone)).offset;
    const Result<Timestamp> time =
        ParseTimeOnDate(date, time_of_day, {.zone = absl::FixedTimeZone(offset_seconds)});
    return !time || (*time - anchor).count() * direction > 0;
  });
}

// Returns the occurrence of `time_of_day` that is nearest to `anchor`, after it if `direction` is 1
// and before it if `direction` is -1.
Result<Timestamp> FindOccurrence(const std::string& time_of_day, Timestamp anchor, int direction,
                                 const TimeParsingOptions& options) {
  // With a UTC offset of its own, `time_of_day` may belong to an adjacent date.
  const absl::CivilDay first_date = absl::ToCivilDay(ToAbslTime(anchor), *options.zone) - direction;
  for (absl::CivilDay date = first_date;; date += direction) {
    Result<Timestamp> time = ParseTimeOnDate(date, time_of_day, options);
    if (time ? (*time - anchor).count() * direction > 0
             : MayBeBeyondAnchor(date, time_of_day, anchor, direction, *options.zone)) {
      return time;
    }
  }
}

// A time of day takes its date from `other_text`, the opposite bound, if that has one. `direction`
// is 1 for the upper bound and -1 for the lower.
Result<Timestamp> ParseTimeBound(const std::string& text,
                                 const std::optional<std::string>& other_text, int direction,
                                 const TimeParsingOptions& options) {
  const TimeKind other_kind = ClassifyTime(other_text.value_or("now"));
  // "06:00" until "tomorrow 09:00" starts today.
  const bool has_anchor =
      other_kind == TimeKind::kDated || (other_kind == TimeKind::kTomorrow && direction > 0);
  if (options.format < TimeFormat::kUnixSeconds && ClassifyTime(text) == TimeKind::kTimeOfDay &&
      other_text && has_anchor) {
    const Result<Timestamp> anchor = ParseTimestamp(*other_text, options);
    if (anchor) return FindOccurrence(text, *anchor, direction, options);
  }
  return ParseTimestamp(text, options);
}

Result<TimeBound> EncodeTimeBound(const std::string& route, const Result<Timestamp>& time,
                                  absl::TimeZone zone) {
  if (!time) return MakeError(time.error());
  return EncodeKey(route, *time, "").map([&](std::string key) {
    return TimeBound{std::move(key), FormatTimestamp(*time, zone)};
  });
}

Result<ResolvedScanQuery> ResolveRouteQuery(const ScanQuery& query,
                                            const TimeParsingOptions& options) {
  const Result<std::string> parsed_route = ParseRoute(*query.route);
  if (!parsed_route) return MakeError(parsed_route.error());
  const std::string& route = *parsed_route;
  if (const auto key = EncodeKey(route, Timestamp{}, ""); !key) return MakeError(key.error());
  if (!query.since && !query.until) return ResolvedScanQuery{ScanOptions::ForPrefix(route + '/')};

  // A time starts with a digit.
  const Result<TimeBound> since =
      query.since ? EncodeTimeBound(route, ParseTimeBound(*query.since, query.until, -1, options),
                                    *options.zone)
                  : TimeBound{route + "/0", "its first record"};
  if (!since) return MakeError(since.error().AddContext("since"));
  const Result<TimeBound> until =
      query.until ? EncodeTimeBound(route, ParseTimeBound(*query.until, query.since, 1, options),
                                    *options.zone)
                  : TimeBound{route + "/:", "its end"};
  if (!until) return MakeError(until.error().AddContext("until"));
  if (since->key > until->key) {
    return MakeError(StatusCode::kInvalidArgument,
                     "since ({}) is after until ({}); to cross midnight, give a date or "
                     "\"yesterday 22:00\"",
                     since->description, until->description);
  }
  return ResolvedScanQuery{
      {since->key, until->key},
      fmt::format("route {} from {} until {}", route, since->description, until->description)};
}

}  // namespace

Result<ResolvedScanQuery> ResolveScanQuery(const ScanQuery& query, Timestamp now) {
  if (query.route && query.prefix) {
    return MakeError(StatusCode::kInvalidArgument, "route and prefix cannot be combined");
  }
  if (!query.route && (query.since || query.until)) {
    return MakeError(StatusCode::kInvalidArgument, "since and until require a route");
  }
  // A query without times does not depend on the environment variable TZ.
  const bool uses_zone = query.since || query.until || query.time_zone != "local";
  const Result<absl::TimeZone> zone = ParseTimeZone(uses_zone ? query.time_zone : "UTC");
  if (!zone) return MakeError(zone.error());
  const Result<TimeFormat> format = ParseTimeFormat(query.time_format);
  if (!format) return MakeError(format.error());
  Result<ResolvedScanQuery> resolved =
      query.route ? ResolveRouteQuery(query, {.format = *format,
                                              .zone = *zone,
                                              .now = now,
                                              .suggests_flags = query.suggests_flags})
                  : ResolvedScanQuery{ScanOptions::ForPrefix(query.prefix.value_or(""))};
  if (!resolved) return resolved;
  ScanOptions& options = resolved->options;
  if (query.from && *query.from > options.from) options.from = *query.from;
  if (query.to && (!options.to || *query.to < *options.to)) options.to = query.to;
  options.limit = query.limit;
  options.reverse = query.reverse;
  options.require_time = query.require_time || query.since || query.until;
  return resolved;
}

}  // namespace rpstore
