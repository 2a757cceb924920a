#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/key_range.h"
#include "base/key_route.h"
#include "base/time_filter.h"
#include "client/scan/scan_order.h"
#include "rpstore/types.h"

namespace rpstore::client {

// The keys that a RouteSelection selects. Routes sort by name, but their keys sort by the name and
// '/', so the keys of "R17-B" precede those of "R17". See journal/bugs/route-order.md.
class RouteFilter {
 public:
  // Returns kInvalidArgument for an invalid route or time, or for bounds in the wrong order.
  static Result<RouteFilter> Create(const RouteSelection& selection);

  // Ascending, disjoint and not empty. They hold every selected key, and no key of another route.
  const std::vector<KeyRange>& ranges() const { return ranges_; }
  // Returns the smallest range that covers ranges(), or an empty one.
  KeyRange GetBounds() const;
  // Whether every key of ranges() is selected.
  bool AreRangesExact() const { return !is_interval_ && !has_time_bound_; }

  // Set if ranges() include other times than the selected ones. It matches every selected key.
  std::optional<TimeFilter> GetTimeFilter() const {
    return is_interval_ && has_time_bound_ ? std::optional(times_) : std::nullopt;
  }

  bool Contains(std::string_view key) const;
  // Like Contains, for a key that is known to lie in ranges().
  bool MatchesKeyInRanges(std::string_view key) const;

  // Keys of one route that all lie inside, or all outside, the selected times.
  struct TimeSpan {
    std::string end;
    bool is_selected = false;
  };
  // Returns the span from the bound `start` on, in `order`, if ranges() may include other times.
  std::optional<TimeSpan> FindTimeSpan(std::string_view start, ScanOrder order) const;

 private:
  RouteFilter() = default;

  Status SetTimeBounds(std::optional<Timestamp> since, std::optional<Timestamp> until);
  Status AddRoutes(const std::vector<std::string>& routes);
  Status AddRoutes(const RouteInterval& interval);
  void AddRange(KeyRange range);

  std::vector<KeyRange> ranges_;
  KeyRange suffixes_;  // Of the selected keys, from the '/' after the route on.
  TimeFilter times_;
  bool is_interval_ = false;
  bool has_time_bound_ = false;
};

}  // namespace rpstore::client
