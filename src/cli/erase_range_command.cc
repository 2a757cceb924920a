// The erase-range command.

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <future>
#include <iostream>
#include <set>

#include "base/error.h"
#include "base/key_range.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/owned_regions.h"
#include "cli/range_flags.h"
#include "client/deadline_writes.h"
#include "client/scan/route_filter.h"
#include "transfer/bulk_writer.h"
#include "transfer/record_output.h"

namespace rpstore {
namespace {

// A range erasure takes constant time per group, so only a dry run counts further than this.
constexpr std::uint64_t kMaxCountedRecords = 1'000'000;
constexpr std::size_t kMaxListedRoutes = 10;

struct EraseRangeArguments {
  ScanQuery query;
  Base64Bounds base64_bounds;
  SlotMaskOption slot_mask;
  GroupOption group;
  bool dry_run = false;
  bool yes = false;
  bool skips_count = false;
};

Status ValidateBounds(const ScanQuery& query) {
  if (query.from == "" || query.to == "") {
    return {StatusCode::kInvalidArgument, "--from-base64 and --to-base64 must encode a key"};
  }
  if (query.from_route.has_value() != query.to_route.has_value()) {
    return {StatusCode::kInvalidArgument, "--from-route and --to-route require each other"};
  }
  if (!query.routes.empty() || query.from_route || query.prefix || (query.from && query.to))
    return Status::Ok();
  return {StatusCode::kInvalidArgument,
          "--route, --from-route and --to-route, --prefix, or both --from and --to are required"};
}

// Returns the count, the first and last key, and the routes of the records that `options` selects.
Result<std::string> DescribeRecords(Client& client, const ScanOptions& options) {
  std::string first_key;
  std::string last_key;
  std::set<std::string> routes;
  const ScanEnd end = client.ScanStream(options, [&](const ScanResult& batch) {
    for (const Record& record : batch.records) {
      if (first_key.empty()) first_key = record.key;
      last_key = record.key;
      if (routes.size() > kMaxListedRoutes) continue;
      if (const auto parts = DecodeKey(record.key)) routes.insert(QuoteText(parts->route));
    }
    return true;
  });
  if (!end.status.ok()) return MakeError(end.status.AddContext("nothing was erased"));
  const std::uint64_t count = end.stats.records;
  if (count == 0) return "0 records";
  const bool is_truncated = count == options.limit;
  std::string text = is_truncated
                         ? fmt::format("at least {} records, from {}", count, QuoteText(first_key))
                         : fmt::format("{} record{}, from {} to {}", count, count == 1 ? "" : "s",
                                       QuoteText(first_key), QuoteText(last_key));
  if (routes.empty()) return text;
  return fmt::format("{}, of the route{} {}{}", text, routes.size() == 1 ? "" : "s",
                     fmt::join(routes, ", "),
                     is_truncated || routes.size() > kMaxListedRoutes ? " and possibly more" : "");
}

Status ConfirmErasure(const std::string& description) {
  // The question must reach the terminal even if standard error is logged.
  const int terminal = isatty(STDERR_FILENO) == 1 ? STDERR_FILENO : STDIN_FILENO;
  if (dprintf(terminal, "Erase %s? This cannot be undone. [y/N] ", description.c_str()) < 0) {
    return {StatusCode::kInvalidArgument,
            "nothing was erased: cannot ask for confirmation on the terminal; pass --yes"};
  }
  std::string answer;
  std::getline(std::cin, answer);
  answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(answer));
  if (answer == "y" || answer == "yes") return Status::Ok();
  return {StatusCode::kInvalidArgument, "nothing was erased: the erasure was not confirmed"};
}

Status MakePartialErasureStatus(const Status& error) {
  return MakeStatus(StatusCode::kOutcomeUnknown, "only some of the records are erased: {}",
                    error.ToString());
}

// Erases key by key: any range between two times can contain a key without a time, which may be
// written after the scan.
Status EraseScannedRecords(Client& client, const ScanOptions& options) {
  BulkWriter writer(client, Mutation::Kind::kErase,
                    [](std::string_view, std::uint64_t, const Status& error) { return error; });
  bool has_erased = false;
  Status status;
  const ScanEnd end = client.ScanStream(options, [&](const ScanResult& batch) {
    for (const Record& record : batch.records) {
      // The first key is erased as a range, for which the cluster requires the role admin.
      status = has_erased
                   ? writer.Add(std::string(record.key), "")
                   : client.EraseRange(std::string(record.key), KeyRange::ForKey(record.key).high);
      if (!status.ok()) return false;
      has_erased = true;
    }
    return true;
  });
  if (status.ok()) status = writer.Flush();
  if (status.ok()) status = end.status;
  return status.ok() || !has_erased ? status : MakePartialErasureStatus(status);
}

// Returns ranges that hold the keys that `options` selects, and no other. Requires that it has no
// times.
Result<std::vector<KeyRange>> ListSelectedRanges(Client& client, ScanOptions options) {
  const KeyRange bounds{options.from, options.to.value_or(GetEndKey())};
  if (!options.routes || bounds.empty()) return std::vector{bounds};
  const Result<client::RouteFilter> filter = client::RouteFilter::Create(*options.routes);
  if (!filter) return MakeError(filter.error());
  std::vector<KeyRange> ranges;
  if (filter->AreRangesExact()) {
    for (const KeyRange& range : filter->ranges()) {
      if (range.Overlaps(bounds)) ranges.push_back(range.Intersect(bounds));
    }
    return ranges;
  }
  // Keys without a route can lie between those of an interval, so each route is looked up.
  options.limit = 1;
  while (true) {
    const Result<ScanResult> result = client.Scan(options);
    if (!result) return MakeError(result.error().AddContext("nothing was erased"));
    if (result->records.empty()) return ranges;
    const KeyRange route_range = GetRouteRange(GetRoute(result->records[0].key));
    ranges.push_back(route_range.Intersect(bounds));
    options.from = route_range.high;
  }
}

Status EraseRegion(Client& client, KeyRegion region) {
  const auto status = std::make_shared<std::promise<Status>>();
  DeadlineWrites::EraseRangeAsync(
      client, std::move(region), BootTime::max(),
      [status](Status result) { status->set_value(std::move(result)); });
  return status->get_future().get();
}

// Returns the parts of `ranges` in `slots`, and in `group` unless that is zero.
Result<std::vector<KeyRegion>> SelectRegions(Client& client, const std::vector<KeyRange>& ranges,
                                             SlotMask slots, GroupId group) {
  std::vector<KeyRegion> regions;
  for (const KeyRange& range : ranges) {
    const KeyRegion region{range, slots};
    const auto parts = group == GroupId{} || region.empty()
                           ? Result<std::vector<KeyRegion>>(std::vector{region})
                           : ListOwnedRegions(client, group, region);
    if (!parts) return MakeError(parts.error().AddContext("nothing was erased"));
    if (parts->size() != 1 || !parts->front().Covers(region)) {
      PrintDiagnostic(fmt::format("Keeping the keys of {} that other groups than {:016x} own",
                                  region.ToString(), ToInteger(group)));
    }
    regions.insert(regions.end(), parts->begin(), parts->end());
  }
  return regions;
}

Status EraseSelectedRanges(Client& client, const ScanOptions& options, SlotMask slots,
                           GroupId group) {
  const auto regions = ListSelectedRanges(client, options).and_then([&](const auto& ranges) {
    return SelectRegions(client, ranges, slots, group);
  });
  if (!regions) return regions.error();
  bool has_erased = false;
  for (const KeyRegion& region : *regions) {
    const Status status = EraseRegion(client, region);
    if (!status.ok()) return has_erased ? MakePartialErasureStatus(status) : status;
    has_erased = true;
  }
  return Status::Ok();
}

Status RunEraseRange(Client& client, EraseRangeArguments arguments) {
  RP_RETURN_IF_ERROR(arguments.base64_bounds.Decode(arguments.query.from, arguments.query.to));
  RP_RETURN_IF_ERROR(ValidateBounds(arguments.query));
  if (arguments.skips_count && arguments.dry_run) {
    return {StatusCode::kInvalidArgument, "--no-count cannot be combined with --dry-run"};
  }
  const Result<ResolvedScanQuery> resolved = ResolveScanQuery(
      arguments.query, std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now()));
  if (!resolved) return resolved.error();
  const Result<SlotMask> slots = arguments.slot_mask.Decode();
  if (!slots) return slots.error();
  const Result<GroupId> group = arguments.group.Decode();
  if (!group) return group.error();
  if ((!slots->IsAll() || *group != GroupId{}) &&
      (!arguments.skips_count || resolved->options.require_time)) {
    return {StatusCode::kInvalidArgument,
            "--slot-mask and --group require --no-count, and cannot be combined with --since or "
            "--until"};
  }
  if (!resolved->time_range_description.empty()) {
    PrintDiagnostic(fmt::format("Selecting {}", resolved->time_range_description));
  }
  const ScanOptions& options = resolved->options;
  ScanOptions count_options = options;
  if (!arguments.dry_run) count_options.limit = kMaxCountedRecords;
  const Result<std::string> description =
      arguments.skips_count ? Result<std::string>("all selected records, without counting them")
                            : DescribeRecords(client, count_options);
  if (!description) return description.error();
  if (arguments.dry_run) return WriteStandardOutput(fmt::format("Would erase {}\n", *description));
  if (!arguments.yes && isatty(STDIN_FILENO) == 1) {
    RP_RETURN_IF_ERROR(ConfirmErasure(*description));
  }
  RP_RETURN_IF_ERROR(options.require_time ? EraseScannedRecords(client, options)
                                          : EraseSelectedRanges(client, options, *slots, *group));
  return WriteChangeSummary(fmt::format("Erased {}\n", *description));
}

const CommandRegistration kRegistration([](Command& root) {
  Command command = root.AddSubcommand("erase-range", "Erase the records of a range");
  const auto arguments = std::make_shared<EraseRangeArguments>();
  AddRangeOptions(command, arguments->query);
  arguments->base64_bounds.AddTo(command);
  arguments->slot_mask.AddTo(command);
  arguments->group.AddTo(command, "Only keys that the group with this id owns now");
  command.AddFlag("--dry-run", &arguments->dry_run, "Describe the records, and erase nothing");
  command.AddFlag("--yes", &arguments->yes, "Do not ask for confirmation on a terminal");
  command.AddFlag("--no-count", &arguments->skips_count,
                  "Do not read the records first, so that a damaged range can be erased");
  SetClientAction(command,
                  [arguments](Client& client) { return RunEraseRange(client, *arguments); });
});

}  // namespace
}  // namespace rpstore
