#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "workload/parcel/dataset.h"
#include "workload/shard.h"

namespace rpstore::workload {

inline constexpr double kMaxUnixSeconds = 4e9;

// The options of `rpstore bench`; docs/internals/benchmarking.md describes them. Rates and client
// counts are totals over all shards. ResolveOptions derives the counts that are zero from the
// rates.
struct BenchOptions {
  std::optional<std::uint64_t> seed;
  std::optional<std::string> route_prefix;
  std::uint64_t route_count = 1000;
  std::uint64_t quiet_route_count = 0;
  std::uint64_t preload_records = 1'000'000;
  std::chrono::nanoseconds history_span = std::chrono::hours(6);
  bool incompressible = false;
  std::optional<Profile> profile;  // If not set, that of the resumed run, or Profile::kDepots.

  double insert_rate = 2000;
  std::uint64_t writer_count = 0;
  std::uint64_t batch_size = 1;
  bool closed_loop = false;
  std::uint64_t pipeline_depth = 1;
  double scan_rate = 100;
  std::uint64_t scanner_count = 0;
  std::uint64_t scan_size = 0;  // Log-uniform if zero.
  double tail_share = 0.5;

  std::chrono::nanoseconds warmup = std::chrono::seconds(5);
  std::chrono::nanoseconds ramp_up{};  // The part of `warmup` in which the insert rate rises.
  std::chrono::nanoseconds duration = std::chrono::seconds(30);
  std::chrono::nanoseconds cooldown{};  // Time under load after `duration`.
  // The first part of `cooldown`, in which `surge_rate` replaces `insert_rate`.
  std::chrono::nanoseconds surge_duration{};
  double surge_rate = 0;
  bool read_back = false;
  double read_back_share = 1;  // Of the history. Every route's newest records are always read.
  std::chrono::nanoseconds retention{};  // The cluster's setting, or zero if records never expire.

  Shard shard;
  // If not zero, this many of the last shards only scan, and the others only write.
  std::uint64_t scan_shard_count = 0;
  double start_unix_seconds = 0;  // After the preload if zero.
  std::chrono::nanoseconds clock_error = std::chrono::milliseconds(250);

  std::uint64_t insert_thread_count = 0;
  std::uint64_t scan_thread_count = 0;
  std::uint64_t max_pending_scan_records = 10'000'000;
  std::uint64_t preload_thread_count = 2;
  std::chrono::nanoseconds preload_timeout = std::chrono::seconds(30);  // Without any progress.
  // If not zero, this many clients preload with batches of a fixed size.
  std::uint64_t loader_count = 0;
  std::uint64_t loader_batch_size = 500;
  std::uint64_t loader_pipeline_depth = 9;

  // These return this shard among those that write, or scan, if it is one of them.
  std::optional<Shard> GetWriterShard() const;
  std::optional<Shard> GetScannerShard() const;
  std::uint64_t CountWriterShards() const { return shard.count - scan_shard_count; }
  std::uint64_t CountScannerShards() const {
    return scan_shard_count > 0 ? scan_shard_count : shard.count;
  }
  // Returns whether this shard inserts so fast that the generator is short of CPU time.
  bool HasHighInsertRate() const;
  // Returns how often the threads of busy writers wake up. Their delay counts as latency.
  std::chrono::microseconds GetWakeUpInterval() const;
};

// Validates `options` and fills in the derived values.
Status ResolveOptions(BenchOptions& options);

// Returns the options of a new dataset.
DatasetOptions MakeDatasetOptions(const BenchOptions& options);
Status ValidateDatasetOptions(const DatasetOptions& options);

}  // namespace rpstore::workload
