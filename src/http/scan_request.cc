#include "http/scan_request.h"

#include <absl/strings/numbers.h>

#include "base/error.h"
#include "base/units.h"

namespace rpstore {
namespace {

constexpr std::chrono::minutes kMaxTimeout{5};

}  // namespace

Status ResolveScanRequest(HttpRequest& request, bool counts_only, ResolvedScanQuery& result) {
  Fields& fields = request.parameters;
  fields.emplace("time_zone", "UTC");
  ScanQuery query{.from = FindField(fields, "from"),
                  .to = FindField(fields, "to"),
                  .prefix = FindField(fields, "prefix"),
                  .routes = request.lists["route"],
                  .from_route = FindField(fields, "from_route"),
                  .to_route = FindField(fields, "to_route"),
                  .since = FindField(fields, "since"),
                  .until = FindField(fields, "until"),
                  .time_zone = fields.at("time_zone"),
                  .suggests_flags = false,
                  .where = request.lists["where"],
                  .columns = FindField(fields, "columns"),
                  .group_by = FindField(fields, "group_by"),
                  .interval = FindField(fields, "interval"),
                  .counts_only = counts_only};
  if (fields.contains("limit") && !absl::SimpleAtoi(fields.at("limit"), &query.limit.emplace())) {
    return MakeStatus(StatusCode::kInvalidArgument, "limit \"{}\" is not a non-negative integer",
                      fields.at("limit"));
  }
  RP_RETURN_IF_ERROR(ParseBoolean(fields, "reverse", query.reverse));
  RP_RETURN_IF_ERROR(ParseBoolean(fields, "require_time", query.require_time));
  const auto now = std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now());
  Result<ResolvedScanQuery> resolved = ResolveScanQuery(query, now);
  if (!resolved) return resolved.error();
  result = std::move(*resolved);
  if (!fields.contains("timeout")) return Status::Ok();
  const Result<std::chrono::nanoseconds> timeout = ParseDuration(fields.at("timeout"));
  if (!timeout || timeout->count() == 0 || *timeout > kMaxTimeout) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "timeout \"{}\" is not a duration from 1ms to {}, such as 500ms or 10s",
                      fields.at("timeout"), FormatDuration(kMaxTimeout));
  }
  result.options.timeout = std::chrono::ceil<std::chrono::milliseconds>(*timeout);
  return Status::Ok();
}

}  // namespace rpstore
