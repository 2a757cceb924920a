#include "client/scan/route_filter.h"

#include <algorithm>

#include "base/error.h"
#include "rpstore/limits.h"

namespace rpstore::client {
namespace {

// Returns the routes that precede the route `bound` although their keys follow it, in key order.
// Each is a prefix of `bound`, and is followed there by a byte below '/'.
std::vector<std::string_view> ListDisplacedRoutes(std::string_view bound) {
  std::vector<std::string_view> routes;
  for (std::size_t size = bound.size(); size-- > 1;) {
    if (static_cast<unsigned char>(bound[size]) < '/') routes.push_back(bound.substr(0, size));
  }
  return routes;
}

Status ValidateRouteBound(std::string_view bound) {
  if (bound.size() > kMaxKeyBytes) {
    return MakeStatus(StatusCode::kInvalidArgument, "a route bound has {} bytes; the limit is {}",
                      bound.size(), kMaxKeyBytes);
  }
  if (bound.find('/') == std::string_view::npos) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "route \"{}\" contains '/'", bound);
}

// Returns what follows the route in the scan bound for `time`.
Result<std::string> EncodeTimeSuffix(Timestamp time) {
  return EncodeKey("R", time, "").map([](const std::string& key) { return key.substr(1); });
}

}  // namespace

Result<RouteFilter> RouteFilter::Create(const RouteSelection& selection) {
  RouteFilter filter;
  Status status = filter.SetTimeBounds(selection.since, selection.until);
  if (status.ok()) {
    status =
        std::visit([&](const auto& routes) { return filter.AddRoutes(routes); }, selection.routes);
  }
  if (!status.ok()) return MakeError(std::move(status));
  return filter;
}

Status RouteFilter::SetTimeBounds(std::optional<Timestamp> since, std::optional<Timestamp> until) {
  has_time_bound_ = since || until;
  if (!has_time_bound_) {
    suffixes_ = GetRouteRange("");
    return Status::Ok();
  }
  // A time starts with a digit.
  Result<std::string> low = since ? EncodeTimeSuffix(*since) : "/0";
  if (!low) return low.error().AddContext("since");
  Result<std::string> high = until ? EncodeTimeSuffix(*until) : "/:";
  if (!high) return high.error().AddContext("until");
  if (*low > *high) {
    return MakeStatus(StatusCode::kInvalidArgument, "since ({}) is after until ({})",
                      low->substr(1, low->size() - 2), high->substr(1, high->size() - 2));
  }
  suffixes_ = {std::move(*low), std::move(*high)};
  times_ = {since.value_or(Timestamp::min()), until.value_or(Timestamp::max())};
  return Status::Ok();
}

Status RouteFilter::AddRoutes(const std::vector<std::string>& routes) {
  for (const std::string& route : routes) {
    if (const auto key = EncodeKey(route, Timestamp{}, ""); !key) return key.error();
    AddRange({route + suffixes_.low, route + suffixes_.high});
  }
  std::ranges::sort(ranges_, {}, &KeyRange::low);
  ranges_.erase(std::unique(ranges_.begin(), ranges_.end()), ranges_.end());
  return Status::Ok();
}

Status RouteFilter::AddRoutes(const RouteInterval& interval) {
  is_interval_ = true;
  const auto& [from, to] = interval;
  RP_RETURN_IF_ERROR(ValidateRouteBound(from));
  if (to) RP_RETURN_IF_ERROR(ValidateRouteBound(*to));
  if (to && from > *to) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "the first route (\"{}\") is after the end route (\"{}\"); routes compare as "
                      "bytes, so R10 precedes R9",
                      from, *to);
  }
  if (suffixes_.empty()) return Status::Ok();
  KeyRange rest{from, to.value_or(GetEndKey())};
  for (const std::string_view route : ListDisplacedRoutes(from)) {
    KeyRange excluded = GetRouteRange(route);
    AddRange({std::move(rest.low), std::min(excluded.low, rest.high)});
    rest.low = std::move(excluded.high);
  }
  AddRange(std::move(rest));
  if (!to) return Status::Ok();
  for (const std::string_view route : ListDisplacedRoutes(*to)) {
    if (route >= from) AddRange(GetRouteRange(route));
  }
  return Status::Ok();
}

void RouteFilter::AddRange(KeyRange range) {
  if (!range.empty()) ranges_.push_back(std::move(range));
}

KeyRange RouteFilter::GetBounds() const {
  return ranges_.empty() ? KeyRange{} : KeyRange{ranges_.front().low, ranges_.back().high};
}

bool RouteFilter::Contains(std::string_view key) const {
  const auto range = std::ranges::partition_point(
      ranges_, [key](const KeyRange& candidate) { return candidate.high <= key; });
  return range != ranges_.end() && range->low <= key && MatchesKeyInRanges(key);
}

bool RouteFilter::MatchesKeyInRanges(std::string_view key) const {
  if (is_interval_) {
    const std::size_t route_size = GetRoute(key).size();
    if (route_size == 0 || !suffixes_.Contains(key.substr(route_size))) return false;
  }
  return !has_time_bound_ || DecodeKey(key).has_value();
}

std::optional<RouteFilter::TimeSpan> RouteFilter::FindTimeSpan(std::string_view start,
                                                               ScanOrder order) const {
  if (!is_interval_ || !has_time_bound_) return std::nullopt;
  const std::string route(GetRoute(start));
  if (route.empty()) return std::nullopt;
  const KeyRange selected{route + suffixes_.low, route + suffixes_.high};
  for (const TimeSpan& span :
       {TimeSpan{order.GetStart(selected), false}, TimeSpan{order.GetEnd(selected), true},
        TimeSpan{order.GetEnd(GetRouteRange(route)), false}}) {
    if (!order.Precedes(start, span.end)) continue;
    return span.end.size() <= kMaxKeyBytes ? std::optional(span) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace rpstore::client
