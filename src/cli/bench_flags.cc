#include "cli/bench_flags.h"

#include "base/error.h"
#include "workload/bench/benchmark.h"
#include "workload/bench/report_file.h"
#include "workload/bench/report_text.h"

namespace rpstore {
namespace {

void AddDatasetOptions(Command& command, workload::BenchOptions& options) {
  command.AddOption("--preload", &options.preload_records, "Records of history to load in batches");
  command.AddOption("--routes", &options.route_count, "Number of routes; 1 is a single hot tail");
  command.AddOption("--quiet-routes", &options.quiet_route_count,
                    "How many of --routes get almost no traffic until they exchange ranks");
  command.AddOption("--history-span", &options.history_span,
                    "Time that the preloaded records span");
  command.AddOption("--seed", &options.seed, "Seed of the dataset; the default is random");
  command.AddOption("--route-prefix", &options.route_prefix,
                    "Unused prefix of the route names; the default is unique to the run");
  command.AddFlag("--incompressible", &options.incompressible, "Use random bytes as values");
  command.AllowEmptyValue("--route-prefix");
  command.AddOption("--preload-threads", &options.preload_thread_count,
                    "Preloading clients, each with two threads");
  command.AddOption("--preload-timeout", &options.preload_timeout,
                    "Time without progress after which the preload fails");
  command.AddOption("--loaders", &options.loader_count,
                    "Preload through this many clients with fixed batches, over all shards; 0 "
                    "adapts the batches");
  command.AddOption("--loader-batch", &options.loader_batch_size, "Records per batch of --loaders");
  command.AddOption("--loader-pipeline", &options.loader_pipeline_depth,
                    "Pending batches of each of --loaders");
}

void AddLoadOptions(Command& command, workload::BenchOptions& options) {
  command.AddOption("--duration", &options.duration,
                    "Measured time; 0s only preloads and reads back");
  command.AddOption("--warmup", &options.warmup, "Time under load before the measurement");
  command.AddOption("--ramp-up", &options.ramp_up,
                    "First part of --warmup, in which the insert rate rises linearly from zero");
  command.AddOption("--cooldown", &options.cooldown, "Time under load after the measurement");
  command.AddOption("--surge-duration", &options.surge_duration,
                    "First part of --cooldown, in which the insert rate is --surge-rate");
  command.AddOption("--surge-rate", &options.surge_rate,
                    "Records per second during --surge-duration");
  command.AddOption("--insert-rate", &options.insert_rate, "Records per second, over all shards");
  command.AddOption(
      "--writers", &options.writer_count,
      "Writing clients, over all shards; 0 means one per 60 requests/s, or 256 in a closed loop");
  command.AddOption("--batch", &options.batch_size, "Records per insert request");
  command.AddFlag("--closed-loop", &options.closed_loop,
                  "Insert as fast as the store acknowledges");
  command.AddOption("--pipeline", &options.pipeline_depth,
                    "Pending requests per writer in a closed loop");
  command.AddOption("--scan-rate", &options.scan_rate, "Scans per second, over all shards");
  command.AddOption("--scanners", &options.scanner_count,
                    "Scanning clients, over all shards; 0 means one per 10 scans/s");
  command.AddOption("--scan-size", &options.scan_size,
                    "Records per scan; 0 means log-uniform from 1 to 50,000");
  command.AddOption("--tail-share", &options.tail_share,
                    "Fraction of scans that end at a live tail");
  command.AddFlag("--read-back", &options.read_back, "End by reading every acknowledged record");
  command.AddOption("--read-back-share", &options.read_back_share,
                    "Fraction of the history that --read-back reads");
  command.AddOption("--retention", &options.retention,
                    "The cluster's retention period. Scans avoid older records, which may be "
                    "missing; 0s means none");
}

void AddProcessOptions(Command& command, workload::BenchOptions& options) {
  command.AddOption("--start-time", &options.start_unix_seconds,
                    "Unix time at which the warm-up starts; 0 means after the preload");
  command.AddOption("--clock-error", &options.clock_error,
                    "Largest difference between the clocks of two shards");
  command.AddOption("--insert-threads", &options.insert_thread_count,
                    "I/O threads of the writers; 0 derives them from the rate");
  command.AddOption(
      "--scan-threads", &options.scan_thread_count,
      "I/O threads of the scanners, and as many to check answers; 0 derives them from the rate");
  command.AddOption(
      "--max-pending-records", &options.max_pending_scan_records,
      "Delay further scans, which counts as latency, while this many records are requested");
}

}  // namespace

void BenchFlags::AddDatasetAndReportOptions(Command& command) {
  AddDatasetOptions(command, options);
  command.AddOption("--resume", &resume_path,
                    "Report of the latest run on a dataset, to continue that dataset");
  command.AddOption("--json", &json_path, "File to write the full report to");
}

void BenchFlags::AddTo(Command& command) {
  AddDatasetAndReportOptions(command);
  AddLoadOptions(command, options);
  command.AddOption("--shard", &shard, "I/N: run as process I of N, counting from 0");
  command.AddOption("--scan-shards", &options.scan_shard_count,
                    "How many of the last shards only scan, while the others only write; 0 means "
                    "that all do both");
  command.AddChoice(
      "--profile", &profile, {"depots", "any-route"},
      "The writers' routes and upload delay; the default is that of --resume, or depots");
  AddProcessOptions(command, options);
}

Status BenchFlags::RunBenchmark(const workload::StoreConnector& connect) {
  return RunAndPublish([&](const std::optional<workload::Report>& previous) {
    return workload::RunBenchmark(options, previous, connect);
  });
}

Status BenchFlags::RunAndPublish(const Runner& run) {
  const Result<workload::Shard> parsed_shard = workload::ParseShard(shard);
  if (!parsed_shard) return parsed_shard.error();
  options.shard = *parsed_shard;
  if (!profile.empty()) {
    options.profile =
        profile == "depots" ? workload::Profile::kDepots : workload::Profile::kAnyRoute;
  }
  std::optional<workload::Report> previous;
  if (!resume_path.empty()) {
    Result<workload::Report> report = workload::ReadReportFile(resume_path);
    if (!report) return report.error();
    previous = std::move(*report);
  }
  if (!json_path.empty()) RP_RETURN_IF_ERROR(workload::CheckReportPath(json_path));
  return PublishReport(run(previous), json_path);
}

Status PublishReport(const Result<workload::Report>& report, const std::string& json_path) {
  if (!report) return report.error();
  fmt::print("{}", workload::FormatReport(*report));
  if (!json_path.empty()) RP_RETURN_IF_ERROR(workload::WriteReportFile(json_path, *report));
  return workload::GetRunStatus(*report);
}

}  // namespace rpstore
