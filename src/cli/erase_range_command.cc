// The erase-range command.

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <functional>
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

// The count, the first and last key, and the routes of some records.
class RecordSummary {
 public:
  // Keys must ascend.
  void AddKey(std::string_view key) {
    if (count_++ == 0) first_key_ = key;
    last_key_ = key;
    if (routes_.size() > kMaxListedRoutes) return;
    if (const auto parts = DecodeKey(key)) routes_.insert(QuoteText(parts->route));
  }

  // `limit` is that of the scan that supplied the keys.
  std::string Format(std::optional<std::uint64_t> limit) const {
    if (count_ == 0) return "0 records";
    const bool is_truncated = count_ == limit;
    std::string text =
        is_truncated ? fmt::format("at least {} records, from {}", count_, QuoteText(first_key_))
                     : fmt::format("{} record{}, from {} to {}", count_, count_ == 1 ? "" : "s",
                                   QuoteText(first_key_), QuoteText(last_key_));
    if (routes_.empty()) return text;
    return fmt::format(
        "{}, of the route{} {}{}", text, routes_.size() == 1 ? "" : "s", fmt::join(routes_, ", "),
        is_truncated || routes_.size() > kMaxListedRoutes ? " and possibly more" : "");
  }

 private:
  std::uint64_t count_ = 0;
  std::string first_key_;
  std::string last_key_;
  std::set<std::string> routes_;
};

Result<std::string> DescribeRecords(Client& client, const ScanOptions& options) {
  RecordSummary summary;
  const ScanEnd end = client.ScanStream(options, [&](const ScanResult& batch) {
    for (const Record& record : batch.records) summary.AddKey(record.key);
    return true;
  });
  if (!end.status.ok()) return MakeError(end.status.AddContext("nothing was erased"));
  return summary.Format(options.limit);
}

Status AskForConfirmation(const std::string& question) {
  // The question must reach the terminal even if standard error is logged.
  const int terminal = isatty(STDERR_FILENO) == 1 ? STDERR_FILENO : STDIN_FILENO;
  if (dprintf(terminal, "%s This cannot be undone. [y/N] ", question.c_str()) < 0) {
    return {StatusCode::kInvalidArgument,
            "nothing was erased: cannot ask for confirmation on the terminal; pass --yes"};
  }
  std::string answer;
  std::getline(std::cin, answer);
  answer = absl::AsciiStrToLower(absl::StripAsciiWhitespace(answer));
  if (answer == "y" || answer == "yes") return Status::Ok();
  return {StatusCode::kInvalidArgument, "nothing was erased: the erasure was not confirmed"};
}

// Returns the description of the records after the last answer. Records may be written while a
// question waits, and for as long as the range is in use, so a second one also covers those.
Result<std::string> ConfirmErasure(const std::string& description,
                                   const std::function<Result<std::string>()>& describe) {
  if (Status status = AskForConfirmation(fmt::format("Erase {}?", description)); !status.ok())
    return MakeError(std::move(status));
  Result<std::string> current = describe();
  if (!current || *current == description) return current;
  const Status status = AskForConfirmation(fmt::format(
      "The range has changed. Erase {}, and any that are written until you answer?", *current));
  return status.ok() ? describe() : MakeError(status);
}

Status MakePartialErasureStatus(const Status& error) {
  return MakeStatus(StatusCode::kOutcomeUnknown, "only some of the records are erased: {}",
                    error.ToString());
}

// Erases key by key: any range between two times can contain a key without a time, which may be
// written after the scan.
Status EraseScannedRecords(Client& client, const ScanOptions& options, RecordSummary& erased) {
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
      erased.AddKey(record.key);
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
  const auto describe = [&]() -> Result<std::string> {
    if (arguments.skips_count) return "all selected records, without counting them";
    return DescribeRecords(client, count_options);
  };
  Result<std::string> description = describe();
  if (description && !arguments.dry_run && !arguments.yes && isatty(STDIN_FILENO) == 1)
    description = ConfirmErasure(*description, describe);
  if (!description) return description.error();
  if (arguments.dry_run) return WriteStandardOutput(fmt::format("Would erase {}\n", *description));
  if (options.require_time) {
    RecordSummary erased;
    RP_RETURN_IF_ERROR(EraseScannedRecords(client, options, erased));
    return WriteChangeSummary(fmt::format("Erased {}\n", erased.Format(std::nullopt)));
  }
  RP_RETURN_IF_ERROR(EraseSelectedRanges(client, options, *slots, *group));
  return WriteChangeSummary(fmt::format("Erased {}{}\n", *description,
                                        arguments.skips_count ? "" : ", as counted just before"));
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
