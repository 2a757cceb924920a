#include "transfer/scan_query.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "base/units.h"
#include "client/scan/route_filter.h"
#include "query/cell_time.h"
#include "query/operand.h"
#include "transfer/record_input.h"
#include "transfer/time_parsing.h"

namespace rpstore {
namespace {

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
  if (MayBeTimeRange(text)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "time \"{:.80}\" may be two times of day; give them as since and until, or "
                     "write a time with a UTC offset as 06:00:00-05:00",
                     text);
  }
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

// Returns nullopt unless `query` has routes.
Result<std::optional<RouteSelection>> ParseRoutes(const ScanQuery& query) {
  std::vector<std::string> routes = query.routes;
  RouteInterval interval{query.from_route.value_or(""), query.to_route};
  std::vector<std::string*> texts = {&interval.from};
  if (interval.to) texts.push_back(&*interval.to);
  for (std::string& route : routes) texts.push_back(&route);
  for (std::string* text : texts) {
    Result<std::string> route = ParseRoute(*text);
    if (!route) return MakeError(route.error());
    *text = std::move(*route);
  }
  if (!query.from_route && !query.to_route) {
    if (routes.empty()) return std::nullopt;
    return RouteSelection{std::move(routes)};
  }
  if (!routes.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a list of routes and a route interval cannot be combined");
  }
  if ((query.from_route && interval.from.empty()) || interval.to == "") {
    return MakeError(StatusCode::kInvalidArgument, "a bound of the route interval is empty");
  }
  return RouteSelection{std::move(interval)};
}

std::string DescribeRoutes(const std::vector<std::string>& routes) {
  return fmt::format("route{} {}", routes.size() == 1 ? "" : "s", fmt::join(routes, ", "));
}

std::string DescribeRoutes(const RouteInterval& interval) {
  return fmt::format("routes [{}, {})", interval.from, interval.to.value_or(""));
}

// Sets the times of `selection`, and returns their description.
Result<std::string> ResolveTimes(const ScanQuery& query, const TimeParsingOptions& options,
                                 RouteSelection& selection) {
  if (!query.since && !query.until) return "";
  if (query.since) {
    const Result<Timestamp> since = ParseTimeBound(*query.since, query.until, -1, options);
    if (!since) return MakeError(since.error().AddContext("since"));
    selection.since = *since;
  }
  if (query.until) {
    const Result<Timestamp> until = ParseTimeBound(*query.until, query.since, 1, options);
    if (!until) return MakeError(until.error().AddContext("until"));
    selection.until = *until;
  }
  const auto& [routes, since, until] = selection;
  const std::string since_text =
      since ? FormatTimestamp(*since, *options.zone) : "its first record";
  const std::string until_text = until ? FormatTimestamp(*until, *options.zone) : "its end";
  if (since && until && *since > *until) {
    return MakeError(StatusCode::kInvalidArgument,
                     "since ({}) is after until ({}); to cross midnight, give a date or "
                     "\"yesterday 22:00\"",
                     since_text, until_text);
  }
  return fmt::format("{} from {} until {}",
                     std::visit([](const auto& value) { return DescribeRoutes(value); }, routes),
                     since_text, until_text);
}

Result<ResolvedScanQuery> ResolveRouteQuery(const ScanQuery& query, RouteSelection selection,
                                            const TimeParsingOptions& options) {
  Result<std::string> description = ResolveTimes(query, options, selection);
  if (!description) return MakeError(description.error());
  const Result<client::RouteFilter> filter = client::RouteFilter::Create(selection);
  if (!filter) return MakeError(filter.error());
  KeyRange bounds = filter->GetBounds();
  ScanOptions scan{.from = std::move(bounds.low), .routes = std::move(selection)};
  if (bounds.high != GetEndKey()) scan.to = std::move(bounds.high);
  return ResolvedScanQuery{std::move(scan), std::move(*description)};
}

// A time needs its date, since "time>=06:00" would read as a filter by the time of day. It keeps
// its local time, with which a member without a UTC offset is compared.
Result<Condition> ResolveCondition(const std::string& text, TimeParsingOptions options) {
  Result<Condition> condition = ParseCondition(text);
  if (!condition || condition->column != "time") return condition;
  options.now.reset();
  for (std::string& value : condition->values) {
    const Result<Timestamp> time = ParseTimestamp(value, options);
    if (!time) return MakeError(time.error().AddContext("the condition on time"));
    absl::TimeZone zone = *options.zone;
    if (const auto stated = query::ParseIsoTime(value); stated && stated->instant == *time)
      zone = absl::FixedTimeZone(
          static_cast<int>((stated->local_time - *time) / std::chrono::seconds(1)));
    value = FormatTimestamp(*time, zone);
  }
  return condition;
}

Result<std::vector<std::string>> ParseNames(const std::optional<std::string>& text) {
  if (!text) return {};
  return query::ParseOperandList(*text).map_error([&](const Status& error) {
    return MakeStatus(error.code(), "the list of columns \"{}\" {}", *text, error.message());
  });
}

Result<std::optional<std::chrono::microseconds>> ParseInterval(
    const std::optional<std::string>& text) {
  if (!text) return std::nullopt;
  const Result<std::chrono::nanoseconds> duration = ParseDuration(*text);
  if (duration && text->find('y') == std::string::npos)
    return std::chrono::round<std::chrono::microseconds>(*duration);
  return MakeError(StatusCode::kInvalidArgument,
                   "interval \"{}\" is not a fixed length such as 15m, 1h30m, 1d or 2w; months and "
                   "years have none",
                   *text);
}

Status ResolveOutput(const ScanQuery& query, absl::TimeZone zone, ResolvedScanQuery& resolved) {
  const bool has_groups = query.group_by || query.interval;
  if (has_groups && (query.counts_only || query.columns)) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "{} cannot be combined with groups or an interval",
                      query.counts_only ? "count" : "columns");
  }
  if (query.counts_only) resolved.options.members.emplace();
  if (query.counts_only || (!has_groups && !query.columns)) return Status::Ok();
  const auto interval = ParseInterval(query.interval);
  if (!interval) return interval.error();
  Result<std::vector<std::string>> names = ParseNames(has_groups ? query.group_by : query.columns);
  if (!names) return names.error();
  Result<query::TableQuery> table =
      has_groups ? query::TableQuery::Create({}, std::move(*names), *interval, zone)
                 : query::TableQuery::Create(std::move(*names), {}, std::nullopt, zone);
  if (!table) return table.error();
  table->SetProjection(resolved.options);
  resolved.table = std::move(*table);
  return Status::Ok();
}

}  // namespace

Result<ResolvedScanQuery> ResolveScanQuery(const ScanQuery& query, Timestamp now) {
  Result<std::optional<RouteSelection>> routes = ParseRoutes(query);
  if (!routes) return MakeError(routes.error());
  if (*routes && query.prefix) {
    return MakeError(StatusCode::kInvalidArgument, "route and prefix cannot be combined");
  }
  if (!*routes && (query.since || query.until)) {
    return MakeError(StatusCode::kInvalidArgument, "since and until require a route");
  }
  // A query without times does not depend on the environment variable TZ.
  const bool uses_zone = query.since || query.until || query.columns || query.group_by ||
                         query.interval || !query.where.empty() || query.time_zone != "local";
  const Result<absl::TimeZone> zone = ParseTimeZone(uses_zone ? query.time_zone : "UTC");
  if (!zone) return MakeError(zone.error());
  const Result<TimeFormat> format = ParseTimeFormat(query.time_format);
  if (!format) return MakeError(format.error());
  const TimeParsingOptions time_options{
      .format = *format, .zone = *zone, .now = now, .suggests_flags = query.suggests_flags};
  Result<ResolvedScanQuery> resolved =
      *routes ? ResolveRouteQuery(query, std::move(**routes), time_options)
              : ResolvedScanQuery{ScanOptions::ForPrefix(query.prefix.value_or(""))};
  if (!resolved) return resolved;
  ScanOptions& options = resolved->options;
  if (query.from && *query.from > options.from) options.from = *query.from;
  if (query.to && (!options.to || *query.to < *options.to)) options.to = query.to;
  options.limit = query.limit;
  options.reverse = query.reverse;
  options.require_time = query.require_time || query.since || query.until;
  for (const std::string& text : query.where) {
    Result<Condition> condition = ResolveCondition(text, time_options);
    if (!condition) return MakeError(condition.error());
    options.where.push_back(std::move(*condition));
  }
  if (Status status = ResolveOutput(query, *zone, *resolved); !status.ok())
    return MakeError(status);
  return resolved;
}

}  // namespace rpstore
