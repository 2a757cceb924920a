#pragma once

#include <optional>
#include <string>
#include <vector>

#include "query/table_query.h"
#include "rpstore/key_codec.h"
#include "rpstore/types.h"

namespace rpstore {

// A scan as a user states it: by keys, by prefix, or by routes and time. `from` and `to` narrow a
// prefix or the routes, which is how a scan is resumed.
struct ScanQuery {
  std::optional<std::string> from;
  std::optional<std::string> to;
  std::optional<std::string> prefix;
  std::vector<std::string> routes;
  std::optional<std::string> from_route;
  std::optional<std::string> to_route;  // Exclusive.
  std::optional<std::string> since;
  std::optional<std::string> until;
  std::string time_zone = "local";
  std::string time_format = "auto";
  std::optional<std::uint64_t> limit;
  bool reverse = false;
  bool require_time = false;            // `since` and `until` imply it.
  bool suggests_flags = true;           // Whether an error may name a command-line option.
  std::vector<std::string> where;       // For ParseCondition.
  std::optional<std::string> columns;   // "all", or names with commas between them.
  std::optional<std::string> group_by;  // Names with commas between them.
  std::optional<std::string> interval;
  bool counts_only = false;  // `columns` then has no effect.
};

struct ResolvedScanQuery {
  // With several routes, `from` and `to` also enclose keys that `routes` does not select.
  ScanOptions options;
  // States the full times that `since` and `until` resolved to. Empty if neither is set.
  std::string time_range_description;
  std::optional<query::TableQuery> table;  // Not set for keys and values.
};

// A time of day takes its date from the other bound if that has one, and otherwise from `now`.
// Errors are kInvalidArgument.
Result<ResolvedScanQuery> ResolveScanQuery(const ScanQuery& query, Timestamp now);

}  // namespace rpstore
