#include <random>

#include <fmt/core.h>

#include "cli/bench_flags.h"
#include "cli/connection_flags.h"
#include "workload/bench/report_file.h"
#include "workload/bench/rpstore_connector.h"
#include "workload/mixed_workload.h"

namespace rpstore {
namespace {

struct MergeFlags {
  std::vector<std::string> paths;
  std::string json_path;
};

struct MixedFlags {
  ConnectionFlags connection;
  workload::MixedOptions options;
  std::optional<std::uint64_t> seed;
  std::string shard = "0/1";
};

Status MergeReportFiles(const MergeFlags& flags) {
  std::vector<workload::Report> reports;
  for (const std::string& path : flags.paths) {
    Result<workload::Report> report = workload::ReadReportFile(path);
    if (!report) return report.error();
    reports.push_back(std::move(*report));
  }
  return PublishReport(workload::MergeReports(reports), flags.json_path);
}

void AddMergeCommand(Command& bench) {
  Command command =
      bench.AddSubcommand("merge", "Combine the reports of all shards and finish their checks");
  auto flags = std::make_shared<MergeFlags>();
  command.AddRequiredOption("REPORT", &flags->paths, "Files written by --json");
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

void AddBenchCommands(Command& root) {
  Command command = root.AddSubcommand("bench", "Run the parcel workload and check every answer");
  auto connection = std::make_shared<ConnectionFlags>();
  auto flags = std::make_shared<BenchFlags>();
  connection->AddTo(command);
  flags->AddTo(command);
  command.SetAction([connection, flags] {
    return flags->RunBenchmark(workload::MakeRpstoreConnector(
        connection->GetClientOptions(), {.tls_directory = connection->tls_directory}));
  });
  AddMergeCommand(command);
  AddMixedCommand(command);
}

const CommandRegistration kRegistration(AddBenchCommands);

}  // namespace
}  // namespace rpstore
