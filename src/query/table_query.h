#pragma once

#include <absl/time/time.h>

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "rpstore/types.h"

namespace rpstore::query {

// Bounds the named columns of a query, and the members that become columns without being named.
inline constexpr std::size_t kMaxColumns = 1024;
inline constexpr std::size_t kMaxDiscoveredMembers = 256;

// The validated part of QueryOptions that turns the records of a scan into a table.
class TableQuery {
 public:
  // The arguments are those of QueryOptions. Errors are kInvalidArgument.
  static Result<TableQuery> Create(std::vector<std::string> columns,
                                   std::vector<std::string> group_by,
                                   std::optional<std::chrono::microseconds> interval,
                                   absl::TimeZone zone);

  // The columns to read from each record, which for groups include the time of an interval. Empty
  // for all columns.
  const std::vector<std::string>& columns() const { return columns_; }
  bool has_groups() const { return has_groups_; }
  const std::optional<std::chrono::microseconds>& interval() const { return interval_; }
  absl::TimeZone zone() const { return zone_; }

  // Sets `scan.members`, so that the scan returns no member that the columns do not show.
  void SetProjection(ScanOptions& scan) const;

 private:
  std::vector<std::string> columns_;
  bool has_groups_ = false;
  std::optional<std::chrono::microseconds> interval_;
  absl::TimeZone zone_;
};

}  // namespace rpstore::query
