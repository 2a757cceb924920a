#include "transfer/scan_query.h"

#include "base/error.h"
#include "transfer/time_parsing.h"

namespace rpstore {
namespace {

struct TimeBound {
  std::string key;
  std::string description;
};

Result<TimeBound> ResolveTimeBound(const std::string& route, const std::string& text,
                                   const TimeParsingOptions& options) {
  const Result<Timestamp> time = ParseTimestamp(text, options);
  if (!time) return MakeError(time.error());
  return EncodeKey(route, *time, "").map([&](std::string key) {
    return TimeBound{std::move(key), FormatTimestamp(*time, *options.zone)};
  });
}

Result<ResolvedScanQuery> ResolveRouteQuery(const ScanQuery& query,
                                            const TimeParsingOptions& options) {
  const std::string& route = *query.route;
  if (const auto key = EncodeKey(route, Timestamp{}, ""); !key) return MakeError(key.error());
  const ScanOptions whole_route = ScanOptions::ForPrefix(route + '/');
  if (!query.since && !query.until) return ResolvedScanQuery{whole_route};

  const Result<TimeBound> since = query.since ? ResolveTimeBound(route, *query.since, options)
                                              : TimeBound{whole_route.from, "its first record"};
  if (!since) return MakeError(since.error().AddContext("since"));
  const Result<TimeBound> until = query.until ? ResolveTimeBound(route, *query.until, options)
                                              : TimeBound{*whole_route.to, "its end"};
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
  const Result<absl::TimeZone> zone = ParseTimeZone(query.time_zone);
  if (!zone) return MakeError(zone.error());
  const Result<TimeFormat> format = ParseTimeFormat(query.time_format);
  if (!format) return MakeError(format.error());
  Result<ResolvedScanQuery> resolved =
      query.route ? ResolveRouteQuery(query, {.format = *format, .zone = *zone, .now = now})
                  : ResolvedScanQuery{ScanOptions::ForPrefix(query.prefix.value_or(""))};
  if (!resolved) return resolved;
  ScanOptions& options = resolved->options;
  if (query.from && *query.from > options.from) options.from = *query.from;
  if (query.to && (!options.to || *query.to < *options.to)) options.to = query.to;
  options.limit = query.limit;
  options.reverse = query.reverse;
  return resolved;
}

}  // namespace rpstore
