#include "workload/bench/benchmark.h"

#include <unistd.h>

#include <future>

#include "base/error.h"
#include "workload/bench/insert_driver.h"
#include "workload/bench/preload.h"
#include "workload/bench/scan_driver.h"

namespace rpstore::workload {
namespace {

Status ValidateDatasetSource(const BenchOptions& options, const std::optional<Report>& previous) {
  if (!previous) {
    if (options.seed || options.shard.count == 1) return Status::Ok();
    return {StatusCode::kInvalidArgument, "--shard requires the same --seed in every process"};
  }
  if (previous->lacks_record_lists) {
    return {StatusCode::kInvalidArgument,
            "--resume REPORT requires the file REPORT.records, which lists its failed inserts"};
  }
  // All shards of an open-loop run end at the same position, so each can use its own report.
  const bool is_own_report = previous->run.shard_count == options.shard.count &&
                             previous->shards.contains(options.shard.index) &&
                             previous->attempted_position == previous->end_position;
  if (previous->HasAllShards() || is_own_report) return Status::Ok();
  return {StatusCode::kInvalidArgument,
          "--resume requires a merged report, or the report of the same shard of an open-loop run"};
}

PreloadPlan PlanPreload(const BenchOptions& options, const std::optional<Report>& previous) {
  PreloadPlan plan{.includes_history = !previous};
  if (previous) {
    plan.from_position = previous->attempted_position;
    plan.to_position = previous->end_position;
    // A record near the end of the previous run can arrive before it under only one profile.
    if (options.profile && options.profile != previous->run.dataset.profile) {
      plan.from_position = std::max<DatasetTime>(0, plan.from_position - kMaxUploadDelay);
      plan.to_position += kMaxUploadDelay;
    }
    for (const auto& [packed_id, exception] : previous->measurements.insert_exceptions) {
      if (exception.status != StatusCode::kOk)
        plan.failed_records.push_back(RecordId::Unpack(packed_id));
    }
  }
  // The arrival rate reaches the live rate only after the longest upload delay. Shards load that
  // period with the history, because a later run must be ready by its start time.
  if (options.duration.count() > 0 || options.shard.count > 1) {
    plan.to_position = std::max(plan.to_position, kMaxUploadDelay);
  }
  return plan;
}

RunDescription DescribeRun(const BenchOptions& options, const DatasetOptions& dataset) {
  return {.dataset = dataset,
          .shard_count = options.shard.count,
          .scan_shard_count = options.scan_shard_count,
          .start_unix_seconds = options.start_unix_seconds,
          .warmup_seconds = ToSeconds(options.warmup),
          .ramp_up_seconds = ToSeconds(options.ramp_up),
          .duration_seconds = ToSeconds(options.duration),
          .cooldown_seconds = ToSeconds(options.cooldown),
          .surge_seconds = ToSeconds(options.surge_duration),
          .surge_rate = options.surge_rate,
          .clock_error_seconds = ToSeconds(options.clock_error),
          .insert_rate = options.insert_rate,
          .scan_rate = options.scan_rate,
          .writers = options.writer_count,
          .batch = options.batch_size,
          .closed_loop = options.closed_loop};
}

// Writers stand for other machines than scanners, so their threads yield a contended core. A thread
// inherits the priority of the one that starts it.
template <typename Function>
auto RunAtWriterPriority(const BenchOptions& options, Function function) {
  constexpr int kWriterNiceIncrement = 5;
  return std::async(std::launch::async,
                    [&] {
                      if (options.scan_rate > 0) std::ignore = nice(kWriterNiceIncrement);
                      return function();
                    })
      .get();
}

// Runs everything after the preload, which has stored the arrivals before report.end_position.
Status RunTraffic(const BenchOptions& options, const Dataset& dataset,
                  const StoreConnector& connect, Report& report) {
  constexpr double kSetupSeconds = 0.2;
  const bool has_inserts =
      options.duration.count() > 0 && (options.insert_rate > 0 || options.closed_loop);
  const std::optional<Shard> writer_shard = has_inserts ? options.GetWriterShard() : std::nullopt;
  const std::optional<Shard> scanner_shard = options.GetScannerShard();
  const Result<StoreClients> writers = RunAtWriterPriority(options, [&] {
    return connect(writer_shard ? writer_shard->CountOwned(options.writer_count) : 0,
                   options.insert_thread_count);
  });
  if (!writers) return writers.error();
  const std::uint64_t read_back_client_count = options.read_back ? options.scan_thread_count : 0;
  const Result<StoreClients> scanners = connect(
      scanner_shard ? scanner_shard->CountOwned(options.scanner_count) : read_back_client_count,
      options.scan_thread_count);
  if (!scanners) return scanners.error();

  const double now_seconds = static_cast<double>(GetUnixTimeNs()) / kSecondNs;
  double& start_seconds = report.run.start_unix_seconds;
  if (start_seconds == 0) start_seconds = now_seconds + kSetupSeconds;
  if (start_seconds < now_seconds) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "the preload ended {:.1f} s after --start-time {}",
                      now_seconds - start_seconds, start_seconds);
  }
  const RunContext context{options, dataset, RunClock(std::llround(start_seconds * kSecondNs)),
                           report.end_position};
  InsertLedger ledger(context);
  auto scans = std::async(std::launch::async, [&] {
    return options.scan_rate > 0 && scanner_shard
               ? RunScans(context, *scanner_shard, ledger, *scanners)
               : Measurements();
  });
  if (writer_shard) {
    report.measurements.Merge(RunAtWriterPriority(
        options, [&] { return RunInserts(context, *writer_shard, ledger, *writers); }));
    const bool was_interrupted = options.closed_loop || report.GetCounter("aborted_shards") > 0;
    report.attempted_position = ledger.GetPosition();
    report.end_position = report.attempted_position + (was_interrupted ? 1 : 0);
  } else if (has_inserts) {
    report.attempted_position = report.end_position =
        context.GetScheduledPosition(context.GetEndNs());
  }
  report.measurements.Merge(scans.get());
  report.measurements.AddClientCounters("writer", ListClientStats(*writers));
  report.measurements.AddClientCounters("scanner", ListClientStats(*scanners));
  if (options.read_back) report.measurements.Merge(ReadBackRecords(context, ledger, *scanners));
  return Status::Ok();
}

Status FillReport(BenchOptions& options, const std::optional<Report>& previous,
                  const StoreConnector& connect, Report& report) {
  RP_RETURN_IF_ERROR(ResolveOptions(options));
  RP_RETURN_IF_ERROR(ValidateDatasetSource(options, previous));
  report.run = DescribeRun(options, previous ? previous->run.dataset : MakeDatasetOptions(options));
  if (options.profile) report.run.dataset.profile = *options.profile;
  report.shards = {options.shard.index};
  RP_RETURN_IF_ERROR(ValidateDatasetOptions(report.run.dataset));
  const Dataset dataset(report.run.dataset);

  const PreloadPlan plan = PlanPreload(options, previous);
  const auto preload_start = std::chrono::steady_clock::now();
  Result<Measurements> preload = PreloadRecords(options, dataset, plan, connect);
  if (!preload) return preload.error();
  report.preload_seconds = ToSeconds(std::chrono::steady_clock::now() - preload_start);
  report.measurements = std::move(*preload);
  report.attempted_position = report.end_position = plan.to_position;
  if (options.duration.count() == 0 && !options.read_back) return Status::Ok();
  return RunTraffic(options, dataset, connect, report);
}

}  // namespace

Result<Report> RunBenchmark(BenchOptions options, const std::optional<Report>& previous,
                            const StoreConnector& connect) {
  Report report;
  Status status = FillReport(options, previous, connect, report);
  if (!status.ok()) return MakeError(std::move(status));
  return report;
}

}  // namespace rpstore::workload
