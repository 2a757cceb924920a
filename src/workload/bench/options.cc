#include "workload/bench/options.h"

#include <random>

#include "rpstore/key_codec.h"
#include "workload/option_range.h"
#include "workload/run_clock.h"

namespace rpstore::workload {
namespace {

constexpr double kMaxRate = 1e7;
constexpr double kMinRate = 0.01;
constexpr double kMaxSeconds = 30 * 86400;
constexpr std::uint64_t kMaxClients = 100'000;
constexpr std::uint64_t kMaxThreads = 256;

Status ValidateCooldown(const BenchOptions& options) {
  RP_RETURN_IF_ERROR(
      ValidateRange("--cooldown in seconds", ToSeconds(options.cooldown), 0, kMaxSeconds));
  RP_RETURN_IF_ERROR(ValidateRange("--surge-duration in seconds", ToSeconds(options.surge_duration),
                                   0, ToSeconds(options.cooldown)));
  if (options.surge_duration.count() == 0) return Status::Ok();
  if (options.closed_loop || options.insert_rate == 0) {
    return {StatusCode::kInvalidArgument, "--surge-duration requires open-loop inserts"};
  }
  return ValidateRange("--surge-rate", options.surge_rate, 1, kMaxRate);
}

Status ValidateLoaders(const BenchOptions& options) {
  if (options.loader_count == 0) return Status::Ok();
  // Each loader has a thread.
  RP_RETURN_IF_ERROR(ValidateRange("--loaders", options.loader_count, options.shard.count,
                                   options.shard.count * 4 * kMaxThreads));
  RP_RETURN_IF_ERROR(ValidateRange("--loader-batch", options.loader_batch_size, 1, 10'000));
  return ValidateRange("--loader-pipeline", options.loader_pipeline_depth, 1, 100);
}

Status ValidateLoad(const BenchOptions& options) {
  if (options.insert_rate != 0) {
    RP_RETURN_IF_ERROR(ValidateRange("--insert-rate", options.insert_rate, 1, kMaxRate));
  }
  if (options.scan_rate != 0) {
    RP_RETURN_IF_ERROR(ValidateRange("--scan-rate", options.scan_rate, kMinRate, kMaxRate));
  }
  RP_RETURN_IF_ERROR(ValidateRange("--scan-size", options.scan_size, 0, 1'000'000));
  RP_RETURN_IF_ERROR(ValidateRange("--tail-share", options.tail_share, 0, 1));
  RP_RETURN_IF_ERROR(ValidateRange("--read-back-share", options.read_back_share, 0, 1));
  RP_RETURN_IF_ERROR(
      ValidateRange("--retention in seconds", ToSeconds(options.retention), 0, kMaxSeconds));
  RP_RETURN_IF_ERROR(ValidateRange("--batch", options.batch_size, 1, 10'000));
  RP_RETURN_IF_ERROR(ValidateRange("--pipeline", options.pipeline_depth, 1, 10'000));
  RP_RETURN_IF_ERROR(
      ValidateRange("--warmup in seconds", ToSeconds(options.warmup), 0, kMaxSeconds));
  RP_RETURN_IF_ERROR(ValidateRange("--ramp-up in seconds", ToSeconds(options.ramp_up), 0,
                                   ToSeconds(options.warmup)));
  RP_RETURN_IF_ERROR(
      ValidateRange("--duration in seconds", ToSeconds(options.duration), 0, kMaxSeconds));
  RP_RETURN_IF_ERROR(
      ValidateRange("--clock-error in seconds", ToSeconds(options.clock_error), 0, 60));
  RP_RETURN_IF_ERROR(ValidateRange("--start-time", options.start_unix_seconds, 0, kMaxUnixSeconds));
  RP_RETURN_IF_ERROR(
      ValidateRange("--scan-shards", options.scan_shard_count, 0, options.shard.count - 1));
  if (options.shard.count == 1) return Status::Ok();
  if (options.start_unix_seconds == 0) {
    return {StatusCode::kInvalidArgument,
            "--shard requires the same --start-time in every process"};
  }
  if (options.closed_loop && options.scan_shard_count > 0) {
    return {StatusCode::kInvalidArgument, "--scan-shards requires open-loop inserts"};
  }
  if (options.closed_loop && options.read_back) {
    return {StatusCode::kInvalidArgument,
            "closed-loop shards end at different records; use --read-back with --resume of the "
            "merged report"};
  }
  return Status::Ok();
}

void DeriveCount(std::uint64_t& count, double load, std::uint64_t minimum) {
  if (count == 0) count = std::max(minimum, static_cast<std::uint64_t>(std::ceil(load)));
}

}  // namespace

std::optional<Shard> BenchOptions::GetWriterShard() const {
  if (shard.index >= CountWriterShards()) return std::nullopt;
  return Shard{shard.index, CountWriterShards()};
}

std::optional<Shard> BenchOptions::GetScannerShard() const {
  const std::uint64_t first_index = shard.count - CountScannerShards();
  if (shard.index < first_index) return std::nullopt;
  return Shard{shard.index - first_index, CountScannerShards()};
}

bool BenchOptions::HasHighInsertRate() const {
  constexpr double kMinHighInsertRate = 20'000;
  return !closed_loop && GetWriterShard().has_value() &&
         insert_rate >= kMinHighInsertRate * static_cast<double>(CountWriterShards());
}

// The longer interval saves a tenth of the generator's CPU time.
std::chrono::microseconds BenchOptions::GetWakeUpInterval() const {
  return std::chrono::microseconds(HasHighInsertRate() ? 1500 : 400);
}

Status ResolveOptions(BenchOptions& options) {
  constexpr double kInsertRatePerWriter = 60;
  constexpr double kInsertRatePerThread = 25'000;
  constexpr double kScanRatePerClient = 10;
  constexpr double kScanRatePerThread = 500;
  RP_RETURN_IF_ERROR(ValidateLoad(options));
  RP_RETURN_IF_ERROR(ValidateCooldown(options));
  RP_RETURN_IF_ERROR(ValidateLoaders(options));
  if (options.duration.count() == 0) {
    options.warmup = options.ramp_up = options.cooldown = options.surge_duration = {};
  }
  const std::uint64_t writer_shards = options.CountWriterShards();
  const std::uint64_t scanner_shards = options.CountScannerShards();
  if (options.closed_loop) {
    DeriveCount(options.writer_count, 256, writer_shards);
    DeriveCount(options.insert_thread_count, 4, 1);
  }
  DeriveCount(options.writer_count, options.insert_rate / kInsertRatePerWriter / options.batch_size,
              writer_shards);
  DeriveCount(options.scanner_count, options.scan_rate / kScanRatePerClient, scanner_shards);
  // Batches get no discount: on many groups a batch becomes almost one message per record.
  DeriveCount(options.insert_thread_count,
              options.insert_rate / writer_shards / kInsertRatePerThread, 1);
  DeriveCount(options.scan_thread_count, options.scan_rate / scanner_shards / kScanRatePerThread,
              2);
  RP_RETURN_IF_ERROR(ValidateRange("--writers", options.writer_count, writer_shards, kMaxClients));
  RP_RETURN_IF_ERROR(
      ValidateRange("--scanners", options.scanner_count, scanner_shards, kMaxClients));
  const std::uint64_t max_writers_per_shard =
      Shard{0, writer_shards}.CountOwned(options.writer_count);
  RP_RETURN_IF_ERROR(ValidateRange(
      "--writers x --pipeline x --batch per shard",
      max_writers_per_shard * options.pipeline_depth * options.batch_size, 1, 1'000'000));
  RP_RETURN_IF_ERROR(
      ValidateRange("--insert-threads", options.insert_thread_count, 1, kMaxThreads));
  RP_RETURN_IF_ERROR(
      ValidateRange("--max-pending-records", options.max_pending_scan_records, 1, 100'000'000));
  RP_RETURN_IF_ERROR(ValidateRange("--scan-threads", options.scan_thread_count, 1, kMaxThreads));
  return ValidateRange("--preload-threads", options.preload_thread_count, 1, kMaxThreads);
}

DatasetOptions MakeDatasetOptions(const BenchOptions& options) {
  const std::uint64_t seed = options.seed.value_or(std::random_device()());
  const std::int64_t origin_unix_us = options.start_unix_seconds == 0
                                          ? GetUnixTimeNs() / 1000
                                          : std::llround(options.start_unix_seconds * 1e6);
  // Scans are checked against one dataset, so two datasets must not share a route.
  const std::string unique_prefix = fmt::format("{:05X}-R", DeriveSeed(seed, origin_unix_us) >> 44);
  return {.seed = seed,
          .route_prefix = options.route_prefix.value_or(unique_prefix),
          .route_count = options.route_count,
          .quiet_route_count = options.quiet_route_count,
          .history_records = options.preload_records,
          .history_span = options.history_span.count() / 1000,
          .live_rate = options.insert_rate > 0 ? options.insert_rate : DatasetOptions().live_rate,
          .origin_unix_us = origin_unix_us,
          .incompressible = options.incompressible,
          .profile = options.profile.value_or(Profile::kDepots)};
}

Status ValidateDatasetOptions(const DatasetOptions& options) {
  if (const auto key = EncodeKey(options.route_prefix + "1", {}, ""); !key) {
    return key.error().AddContext("--route-prefix");
  }
  RP_RETURN_IF_ERROR(
      ValidateRange("the length of --route-prefix", options.route_prefix.size(), 0, 256));
  RP_RETURN_IF_ERROR(ValidateRange("--routes", options.route_count, 1, kMaxRouteCount));
  RP_RETURN_IF_ERROR(
      ValidateRange("--quiet-routes", options.quiet_route_count, 0, options.route_count - 1));
  RP_RETURN_IF_ERROR(ValidateRange("--preload", options.history_records, 0, 100'000'000'000));
  RP_RETURN_IF_ERROR(
      ValidateRange("--history-span in seconds", options.history_span / 1e6, 60, kMaxSeconds));
  RP_RETURN_IF_ERROR(ValidateRange("--insert-rate", options.live_rate, 1, kMaxRate));
  return ValidateRange("--start-time", options.origin_unix_us / 1e6, 2 * kMaxSeconds,
                       kMaxUnixSeconds);
}

}  // namespace rpstore::workload
