#include <random>

#include <fmt/core.h>

#include "base/error.h"
#include "cli/allocator.h"
#include "cli/bench_flags.h"
#include "cli/connection_flags.h"
#include "workload/bench/first_requests.h"
#include "workload/bench/report_file.h"
#include "workload/bench/rpstore_connector.h"
#include "workload/mixed_workload.h"

namespace rpstore {
namespace {

struct MergeFlags {
  std::vector<std::string> paths;
  std::vector<std::string> earlier_paths;
  std::string json_path;
};

struct MixedFlags {
  ConnectionFlags connection;
  workload::MixedOptions options;
  std::optional<std::uint64_t> seed;
  std::string shard = "0/1";
};

struct FirstRequestFlags {
  ConnectionFlags connection;
  BenchFlags bench;
  workload::FirstRequestOptions options;
};

Result<std::vector<workload::Report>> ReadReportFiles(const std::vector<std::string>& paths) {
  std::vector<workload::Report> reports;
  for (const std::string& path : paths) {
    Result<workload::Report> report = workload::ReadReportFile(path);
    if (!report) return MakeError(report.error());
    reports.push_back(std::move(*report));
  }
  return reports;
}

Status MergeReportFiles(const MergeFlags& flags) {
  const auto reports = ReadReportFiles(flags.paths);
  if (!reports) return reports.error();
  const auto earlier_runs = ReadReportFiles(flags.earlier_paths);
  if (!earlier_runs) return earlier_runs.error();
  return PublishReport(workload::MergeReports(*reports, *earlier_runs), flags.json_path);
}

void AddMergeCommand(Command& bench) {
  Command command =
      bench.AddSubcommand("merge", "Combine the reports of all shards and finish their checks");
  auto flags = std::make_shared<MergeFlags>();
  command.AddRequiredOption("REPORT", &flags->paths, "Files written by --json");
  command.AddOption("--earlier", &flags->earlier_paths,
                    "Merged reports of the dataset's earlier runs, if a shard was lost in one");
  command.AddOption("--json", &flags->json_path, "File to write the merged report to");
  command.SetAction([flags] { return MergeReportFiles(*flags); });
}

Status RecordHistory(MixedFlags& flags) {
  const Result<workload::Shard> shard = workload::ParseShard(flags.shard);
  if (!shard) return shard.error();
  flags.options.shard = *shard;
  flags.options.seed = flags.seed.value_or(std::random_device()());
  const auto summary =
      workload::RunMixedWorkload(flags.options, [&] { return flags.connection.OpenClient(); });
  if (!summary) return summary.error();
  fmt::print("recorded {} operations ({} failed) in {}\n", summary->operation_count,
             summary->failed_count, flags.options.history_path);
  return Status::Ok();
}

void AddMixedCommand(Command& bench) {
  Command command = bench.AddSubcommand(
      "mixed", "Record a history of all operations on contended keys, for `check`");
  auto flags = std::make_shared<MixedFlags>();
  workload::MixedOptions& options = flags->options;
  flags->connection.AddTo(command);
  command.AddRequiredOption("--history", &options.history_path, "File to write the history to");
  command.AddOption("--duration", &options.duration, "Time under load");
  command.AddOption("--clients", &options.client_count, "Clients of this process");
  command.AddOption("--rate", &options.rate, "Most operations per second of this process");
  command.AddOption("--keys", &options.key_count, "Number of keys");
  command.AddOption("--value-bytes", &options.value_bytes, "Size of each value");
  command.AddOption(
      "--seed", &flags->seed,
      "Selects the keys: new for each run, equal in all its shards; the default is random");
  command.AddOption("--shard", &flags->shard, "I/N: run as process I of N, counting from 0");
  command.SetAction([flags] { return RecordHistory(*flags); });
}

workload::StoreConnector MakeConnector(const ConnectionFlags& connection,
                                       IoThreadOptions thread_options = {}) {
  thread_options.tls_directory = connection.tls_directory;
  return workload::MakeRpstoreConnector(connection.GetClientOptions(), thread_options);
}

Status RunParcelWorkload(const ConnectionFlags& connection, BenchFlags& flags) {
  // The connector runs after the shard is parsed.
  return flags.RunBenchmark([&](std::size_t client_count, std::size_t thread_count) {
    if (flags.options.HasHighInsertRate()) EnableHugePages();
    return MakeConnector(connection, {.busy_poll_interval = flags.options.GetWakeUpInterval()})(
        client_count, thread_count);
  });
}

void DefineParcelCommand(Command command, const workload::BenchOptions& defaults) {
  auto connection = std::make_shared<ConnectionFlags>();
  auto flags = std::make_shared<BenchFlags>(BenchFlags{.options = defaults});
  connection->AddTo(command);
  flags->AddTo(command);
  command.SetAction([connection, flags] { return RunParcelWorkload(*connection, *flags); });
}

Status RunFirstRequests(FirstRequestFlags& flags) {
  const auto observer = flags.connection.OpenClient();
  if (!observer) return observer.error();
  flags.options.bench = flags.bench.options;
  return flags.bench.RunAndPublish([&](const std::optional<workload::Report>& previous) {
    return workload::MeasureFirstRequests(flags.options, previous, MakeConnector(flags.connection),
                                          **observer);
  });
}

void DefineFirstRequestCommand(Command command, const workload::FirstRequestOptions& defaults) {
  auto flags = std::make_shared<FirstRequestFlags>(
      FirstRequestFlags{.bench = {.options = defaults.bench}, .options = defaults});
  workload::BenchOptions& bench = flags->bench.options;
  flags->connection.AddTo(command);
  flags->bench.AddDatasetAndReportOptions(command);
  command.AddOption("--clients", &flags->options.client_count,
                    "Clients that scan once; then as many others insert once");
  command.AddOption("--duration", &bench.duration, "Time over which the clients start");
  command.AddOption("--scan-size", &bench.scan_size, "Records per scan");
  command.AddOption("--threads", &bench.scan_thread_count, "I/O threads of the clients");
  command.AddOption("--start-time", &flags->options.earliest_unix_seconds,
                    "Unix time before which no measured request is sent");
  if (defaults.split_count > 0) {
    command.AddOption("--splits", &flags->options.split_count,
                      "Splits in the cluster while the clients are idle");
    command.AddOption("--max-records", &flags->options.max_growth_records,
                      "Most records to insert to cause the splits");
  }
  command.SetAction([flags] { return RunFirstRequests(*flags); });
}

void AddScenarioCommands(Command& bench) {
  DefineFirstRequestCommand(
      bench.AddSubcommand("new-clients", "Measure the first request of clients with no image"), {});
  DefineFirstRequestCommand(
      bench.AddSubcommand("stale-clients", "Measure the first request after many missed splits"),
      {.client_count = 1000, .split_count = 2000});
  DefineParcelCommand(bench.AddSubcommand("hot-tail", "Scan tails while they split and move"),
                      {.route_count = 4,
                       .preload_records = 20'000,
                       .insert_rate = 2000,
                       .scan_rate = 200,
                       .scan_size = 1000,
                       .tail_share = 1});
  DefineParcelCommand(bench.AddSubcommand("wide-scan", "Scan 50,000 records of history at a time"),
                      {.route_count = 1,
                       .preload_records = 200'000,
                       .insert_rate = 0,
                       .scan_rate = 20,
                       .scan_size = 50'000,
                       .tail_share = 0});
}

void AddBenchCommands(Command& root) {
  Command command = root.AddSubcommand("bench", "Run the parcel workload and check every answer");
  DefineParcelCommand(command, {});
  AddScenarioCommands(command);
  AddMergeCommand(command);
  AddMixedCommand(command);
}

const CommandRegistration kRegistration(AddBenchCommands);

}  // namespace
}  // namespace rpstore
