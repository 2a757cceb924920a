// The scan command.

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "cli/connection_flags.h"
#include "cli/console.h"
#include "cli/range_flags.h"
#include "transfer/record_columns.h"
#include "transfer/record_output.h"
#include "transfer/scan_query.h"
#include "transfer/time_parsing.h"

namespace rpstore {
namespace {

using Clock = std::chrono::steady_clock;

// A result with at most this many key and value bytes is printed only if it is complete.
constexpr std::size_t kMaxWithheldBytes = std::size_t{64} << 20;
constexpr std::size_t kOutputChunkBytes = std::size_t{64} << 10;
constexpr int kPipeBytes = 1 << 20;
constexpr std::size_t kMaxKeyColumnWidth = 72;

struct ScanArguments {
  ScanQuery query;
  Base64Bounds base64_bounds;
  std::string format = "table";
  std::optional<std::string> columns;
  bool count = false;
  bool stats = false;
};

class ScanPrinter {
 public:
  // `columns` is optional, and requires the format csv.
  ScanPrinter(const std::string& format, std::unique_ptr<RecordColumns> columns)
      : is_csv_(format == "csv"), is_table_(format == "table"), columns_(std::move(columns)) {}

  Status AddBatch(ScanResult batch) {
    for (const Record& record : batch.records) {
      total_bytes_ += record.key.size() + record.value.size();
      if (has_printed_) continue;
      key_width_ = std::max(key_width_, record.key.size());
      if (columns_) columns_->DiscoverColumns(record);
    }
    withheld_batches_.push_back(std::move(batch));
    return total_bytes_ > kMaxWithheldBytes ? PrintWithheldBatches() : Status::Ok();
  }

  // Ends the output of a complete result.
  Status Finish() {
    RP_RETURN_IF_ERROR(PrintWithheldBatches());
    return columns_ ? columns_->CheckSelectedColumns() : Status::Ok();
  }

  bool has_printed() const { return has_printed_; }

 private:
  Status PrintWithheldBatches() {
    if (!std::exchange(has_printed_, true)) {
      // With the default capacity of a pipe, this process and its reader would take turns.
      if (total_bytes_ > kPipeBytes) fcntl(STDOUT_FILENO, F_SETPIPE_SZ, kPipeBytes);
      RP_RETURN_IF_ERROR(AppendHeader());
    }
    for (const ScanResult& batch : std::exchange(withheld_batches_, {})) {
      for (const Record& record : batch.records) {
        AppendRecord(record);
        if (buffer_.size() >= kOutputChunkBytes) RP_RETURN_IF_ERROR(FlushBuffer());
      }
    }
    return FlushBuffer();
  }

  Status AppendHeader() {
    if (columns_) {
      RP_RETURN_IF_ERROR(columns_->FinishDiscovery(total_bytes_ > kMaxWithheldBytes));
      AppendCsvCells(columns_->GetNames(), buffer_);
    } else if (is_csv_) {
      AppendRecord({"key", "value"});
    } else if (is_table_ && total_bytes_ > 0) {
      key_width_ = std::min(key_width_, kMaxKeyColumnWidth);
      AppendRecord({"KEY", "VALUE"});
    }
    return Status::Ok();
  }

  void AppendRecord(const Record& record) {
    if (columns_) return AppendCsvCells(columns_->GetCells(record), buffer_);
    if (is_csv_) return AppendCsvRow(record, buffer_);
    if (is_table_) {
      const std::size_t value_offset = buffer_.size() + key_width_;
      AppendPrintable(record.key, buffer_);
      buffer_.resize(std::max(buffer_.size(), value_offset) + 2, ' ');
      AppendPrintable(record.value, buffer_);
    } else {
      AppendJsonRecord(record, buffer_);
    }
    buffer_ += '\n';
  }

  Status FlushBuffer() {
    Status status = WriteStandardOutput(buffer_);
    buffer_.clear();
    return status;
  }

  const bool is_csv_;
  const bool is_table_;
  const std::unique_ptr<RecordColumns> columns_;
  std::vector<ScanResult> withheld_batches_;
  std::size_t total_bytes_ = 0;
  std::size_t key_width_ = std::string_view("KEY").size();
  bool has_printed_ = false;
  std::string buffer_;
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

// Returns null without --columns.
Result<std::unique_ptr<RecordColumns>> CreateColumns(const ScanArguments& arguments) {
  if (!arguments.columns) return nullptr;
  if (arguments.format != "csv") {
    return MakeError(StatusCode::kInvalidArgument, "--columns requires --format csv");
  }
  return RecordColumns::Create(*arguments.columns, arguments.query.time_zone);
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
  Result<std::unique_ptr<RecordColumns>> columns = CreateColumns(arguments);
  if (!columns) return columns.error();
  ScanPrinter printer(arguments.format, std::move(*columns));
  Status output_status;
  Clock::duration output_duration{};
  const ScanEnd end = client.ScanStream(resolved->options, [&](ScanResult batch) {
    const Clock::time_point output_start_time = Clock::now();
    if (!arguments.count) output_status = printer.AddBatch(std::move(batch));
    if (printer.has_printed()) output_duration += Clock::now() - output_start_time;
    return output_status.ok();
  });
  RP_RETURN_IF_ERROR(output_status);
  if (!end.status.ok() && arguments.stats) PrintStats(end.stats, output_duration);
  if (!end.status.ok() && printer.has_printed() && end.resume) {
    return MakeStatus(
        end.status.code(), "{}. The output is incomplete; to resume, {} range options with {}",
        end.status.message(),
        HasSeveralRoutes(*end.resume) ? "keep the routes and replace the other" : "replace the",
        FormatResumeOptions(*end.resume));
  }
  RP_RETURN_IF_ERROR(end.status);
  RP_RETURN_IF_ERROR(arguments.count ? WriteStandardOutput(fmt::format("{}\n", end.stats.records))
                                     : printer.Finish());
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
  command.AddOption("--columns", &arguments->columns,
                    "CSV columns from the key and the JSON value: all, or such as time,id,depot");
  arguments->base64_bounds.AddTo(command);
  for (const char* name : {"--from-base64", "--to-base64"}) command.AllowEmptyValue(name);
  command.AddFlag("--count", &arguments->count, "Print only the number of records");
  command.AddFlag("--stats", &arguments->stats, "End standard error with statistics as JSON");
  SetClientAction(command, [arguments](Client& client) { return RunScan(client, *arguments); });
}

const CommandRegistration kRegistration(AddScanCommand);

}  // namespace
}  // namespace rpstore
