#include "query/table_query.h"

#include <absl/algorithm/container.h>

#include <set>
#include <utility>

#include "base/error.h"
#include "base/utf8.h"
#include "query/naming.h"

namespace rpstore::query {
namespace {

using Kind = ColumnSource::Kind;

constexpr std::chrono::years kMaxInterval{100};

Status ValidateNames(const std::vector<std::string>& names) {
  if (names.size() > kMaxColumns) {
    return MakeStatus(StatusCode::kInvalidArgument, "the query has {} columns; the limit is {}",
                      names.size(), kMaxColumns);
  }
  std::set<std::pair<Kind, std::string>> sources;
  for (const std::string& name : names) {
    if (name.empty() || !IsValidUtf8(name) || name.find('\0') != std::string::npos) {
      return {StatusCode::kInvalidArgument,
              "a column name is empty, is not UTF-8 or has a null byte"};
    }
    ColumnSource source = ResolveColumnName(name);
    if (!sources.emplace(source.kind, std::move(source.member)).second) {
      return MakeStatus(StatusCode::kInvalidArgument, "column \"{}\" is repeated", name);
    }
  }
  return Status::Ok();
}

}  // namespace

Result<TableQuery> TableQuery::Create(std::vector<std::string> columns,
                                      std::vector<std::string> group_by,
                                      std::optional<std::chrono::microseconds> interval,
                                      absl::TimeZone zone) {
  TableQuery query;
  query.has_groups_ = !group_by.empty() || interval;
  if (query.has_groups_ && !columns.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "columns cannot be combined with groups or an interval");
  }
  if (columns.size() == 1 && columns.front() == "all") columns.clear();
  if (interval && (interval->count() <= 0 || *interval > kMaxInterval)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "interval must be from 1 microsecond to {} years", kMaxInterval.count());
  }
  if (absl::c_linear_search(group_by, "count")) {
    return MakeError(StatusCode::kInvalidArgument,
                     "groups have a column \"count\" already; write the member as value.count");
  }
  if (interval && !absl::c_linear_search(group_by, "time")) group_by.emplace_back("time");
  query.columns_ = std::move(query.has_groups_ ? group_by : columns);
  query.interval_ = interval;
  query.zone_ = zone;
  if (Status status = ValidateNames(query.columns_); !status.ok()) return MakeError(status);
  return query;
}

void TableQuery::SetProjection(ScanOptions& scan) const {
  scan.members.reset();
  if (columns_.empty() || absl::c_linear_search(columns_, "value")) return;
  scan.members.emplace();
  for (const std::string& name : columns_) {
    ColumnSource source = ResolveColumnName(name);
    const bool may_show_member =
        source.IsKeyPart() && !scan.require_time && !(interval_ && source.kind == Kind::kTime);
    if (source.kind == Kind::kMember || may_show_member)
      scan.members->push_back(std::move(source.member));
  }
}

}  // namespace rpstore::query
