// The scan command.

#include <algorithm>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/absent_columns.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/range_flags.h"
#include "cli/scan_printer.h"
#include "client/client_workers.h"
#include "transfer/scan_query.h"
#include "transfer/time_parsing.h"

namespace rpstore {
namespace {

using Clock = std::chrono::steady_clock;

struct ScanArguments {
  ScanQuery query;
  Base64Bounds base64_bounds;
  std::string format = "table";
  bool stats = false;
};

bool HasSeveralRoutes(const ScanOptions& options) {
  if (!options.routes) return false;
  const auto* routes = std::get_if<std::vector<std::string>>(&options.routes->routes);
  return routes == nullptr || routes->size() > 1;
}

std::string FormatTimeOption(std::string_view name, std::optional<Timestamp> time) {
  return time ? fmt::format(" {} {}", name, FormatTimestamp(*time, absl::UTCTimeZone())) : "";
}

// States both bounds, because times such as "2h ago" resolve differently in the next run.
std::string FormatResumeOptions(const ScanOptions& resume) {
  std::string text = FormatKeyOption("--from", resume.from);
  if (resume.to) text += " " + FormatKeyOption("--to", *resume.to);
  if (HasSeveralRoutes(resume)) {
    text += FormatTimeOption("--since", resume.routes->since) +
            FormatTimeOption("--until", resume.routes->until);
  }
  if (resume.reverse) text += " --reverse";
  if (resume.require_time) text += " --require-time";
  if (resume.limit) text += fmt::format(" --limit {}", *resume.limit);
  return text;
}

double ToMilliseconds(Clock::duration time) {
  return static_cast<double>(time / std::chrono::microseconds(1)) / 1000;
}

// `output_duration` is the time for printing records, which is not the scan's.
void PrintStats(ScanStats stats, Clock::duration output_duration) {
  const auto excluded_time = std::min(
      stats.phases.client_wait, std::chrono::floor<std::chrono::microseconds>(output_duration));
  stats.phases.client_wait -= excluded_time;
  nlohmann::ordered_json phases;
  for (const auto& [name, time] : stats.phases.ListByName())
    phases[std::string(name)] = ToMilliseconds(time);
  const nlohmann::ordered_json json = {
      {"records", stats.records},
      {"buckets", stats.buckets},
      {"groups", stats.groups},
      {"forwards", stats.forwards},
      {"iams", stats.iams},
      {"wire_bytes", stats.wire_bytes},
      {"elapsed_ms", ToMilliseconds(stats.elapsed - excluded_time)},
      {"phases_ms", phases},
      {"requests", stats.requests},
      {"retries", stats.retries},
      {"hedges", stats.hedges},
      {"refused_hedges", stats.refused_hedges},
      {"slowest_node", stats.slowest_node},
      {"slowest_node_ms", ToMilliseconds(stats.slowest_node_time)}};
  PrintDiagnostic(json.dump());
}

Status RunScan(Client& client, const ScanArguments& arguments) {
  ScanQuery query = arguments.query;
  RP_RETURN_IF_ERROR(arguments.base64_bounds.Decode(query.from, query.to));
  const Result<ResolvedScanQuery> resolved = ResolveScanQuery(
      query, std::chrono::time_point_cast<Timestamp::duration>(Timestamp::clock::now()));
  if (!resolved) return resolved.error();
  if (!resolved->time_range_description.empty()) {
    PrintDiagnostic(fmt::format("Scanning {}", resolved->time_range_description));
  }
  const std::unique_ptr<ScanPrinter> printer =
      ScanPrinter::Create(arguments.format, resolved->table, ClientWorkers::GetParallelFor(client));
  Status output_status;
  Clock::duration output_duration{};
  CountingScan scan{resolved->options, printer->GetValueCounter()};
  const ScanEnd end = ClientWorkers::CountValues(client, std::move(scan), [&](ScanResult batch) {
    const Clock::time_point output_start_time = Clock::now();
    if (!query.counts_only) output_status = printer->AddBatch(std::move(batch));
    if (printer->HasPrinted()) output_duration += Clock::now() - output_start_time;
    return output_status.ok();
  });
  RP_RETURN_IF_ERROR(output_status);
  if (!end.status.ok() && arguments.stats) PrintStats(end.stats, output_duration);
  if (!end.status.ok() && printer->HasPrinted() && end.resume) {
    return MakeStatus(
        end.status.code(), "{}. The output is incomplete; to resume, {} range options with {}",
        end.status.message(),
        HasSeveralRoutes(*end.resume) ? "keep the routes and replace the other" : "replace the",
        FormatResumeOptions(*end.resume));
  }
  RP_RETURN_IF_ERROR(end.status);
  RP_RETURN_IF_ERROR(CheckAbsentColumns(client, resolved->options, printer->ListAbsentColumns()));
  if (end.stats.records == 0) ReportAbsentConditionColumns(client, resolved->options);
  RP_RETURN_IF_ERROR(query.counts_only ? WriteStandardOutput(fmt::format("{}\n", end.stats.records))
                                       : printer->Finish());
  if (arguments.stats) PrintStats(end.stats, output_duration);
  return Status::Ok();
}

void AddScanCommand(Command& root) {
  Command command = root.AddSubcommand("scan", "Print the records of a range, in key order");
  const auto arguments = std::make_shared<ScanArguments>();
  ScanQuery& query = arguments->query;
  AddRangeOptions(command, query);
  for (const char* name : {"--from", "--to", "--prefix"}) command.AllowEmptyValue(name);
  command.AddOption("--limit", &query.limit, "Maximum number of records");
  command.AddFlag("--reverse", &query.reverse, "Start at the highest key");
  command.AddFlag("--require-time", &query.require_time,
                  "Omit keys without a time, as --since and --until do");
  command.AddChoice("--format", &arguments->format, {"table", "jsonl", "csv"}, "Output format");
  command.AddRepeatedOption("--where", &query.where,
                            "Only records that match, such as event=damaged,lost or 'grams>=1000'; "
                            "repeat it for several that must all hold");
  command.AddOption("--columns", &query.columns,
                    "Columns from the key and the JSON value: all, or such as time,id,depot");
  command.AddOption("--group-by", &query.group_by,
                    "Count the records for each combination of these columns, such as route,depot");
  command.AddOption("--interval", &query.interval,
                    "Count the records for each interval of this length, such as 15m or 1d");
  arguments->base64_bounds.AddTo(command);
  for (const char* name : {"--from-base64", "--to-base64"}) command.AllowEmptyValue(name);
  command.AddFlag("--count", &query.counts_only, "Print only the number of records");
  command.AddFlag("--stats", &arguments->stats, "End standard error with statistics as JSON");
  SetClientAction(command, [arguments](Client& client) { return RunScan(client, *arguments); });
}

const CommandRegistration kRegistration(AddScanCommand);

}  // namespace
}  // namespace rpstore
