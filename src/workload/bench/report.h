#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "rpstore/status.h"
#include "rpstore/types.h"
#include "workload/bench/latency_histogram.h"
#include "workload/bench/scan_breakdown.h"
#include "workload/parcel/dataset.h"

namespace rpstore::workload {

// Followed by N, names the counter of the first inserts that took N forwards.
inline constexpr std::string_view kInsertsByForwardsPrefix = "inserts_by_forwards_";

// An insert that failed, or that other shards would wrongly assume acknowledged.
struct InsertException {
  StatusCode status = StatusCode::kOk;
  std::int64_t end_ns = 0;

  bool operator==(const InsertException&) const = default;
};

// Keyed by packed record id.
using InsertExceptions = absl::btree_map<std::uint64_t, InsertException>;
// Other shards' records that scans lacked: packed id -> the latest start of such a scan.
using UnresolvedRecords = absl::btree_map<std::uint64_t, std::int64_t>;
using HistogramsByName = std::map<std::string, LatencyHistogram>;

// Returns up to `limit` pairs of the map `counts`, the largest count first.
template <typename Map>
auto ListLargestCounts(const Map& counts, std::size_t limit) {
  std::vector<std::pair<typename Map::key_type, std::uint64_t>> pairs(counts.begin(), counts.end());
  std::stable_sort(pairs.begin(), pairs.end(),
                   [](const auto& left, const auto& right) { return left.second > right.second; });
  pairs.resize(std::min(pairs.size(), limit));
  return pairs;
}

// What one thread, one process or all processes of a run observed. Times count from the run's
// start.
struct Measurements {
  HistogramsByName latencies;              // Of the requests scheduled in the measured time.
  std::vector<HistogramsByName> timeline;  // By scheduled second, over the whole run.
  std::map<std::string, ScanBreakdown> scan_breakdowns;  // By size class, in the measured time.
  std::map<std::string, std::uint64_t> counters;
  std::map<std::string, std::uint64_t> scans_by_forwards;
  std::map<std::string, std::string> error_examples;  // By operation and status code.
  // By operation, then by the number in the route's name.
  std::map<std::string, absl::btree_map<std::uint32_t, std::uint64_t>> errors_by_route;
  std::uint64_t violation_count = 0;
  std::vector<std::string> violations;  // The first few.
  InsertExceptions insert_exceptions;
  UnresolvedRecords unresolved_records;

  HistogramsByName& GetTimelineEntry(std::int64_t time_ns);
  void AddError(const std::string& operation, std::uint32_t route, const Status& status);
  void AddViolation(std::string description);
  // Adds the increase from `before` to `after` to the counters whose names start with `role`.
  void AddClientCounters(const std::string& role, const std::vector<ClientStats>& after,
                         const std::vector<ClientStats>& before = {});
  void Merge(const Measurements& other);
};

// What all shards of a run have in common.
struct RunDescription {
  DatasetOptions dataset;
  std::uint64_t shard_count = 1;
  std::uint64_t scan_shard_count = 0;
  double start_unix_seconds = 0;
  double warmup_seconds = 0;
  double ramp_up_seconds = 0;
  double duration_seconds = 0;
  double cooldown_seconds = 0;
  double surge_seconds = 0;
  double surge_rate = 0;
  double clock_error_seconds = 0;
  double insert_rate = 0;
  double scan_rate = 0;
  std::uint64_t writers = 0;
  std::uint64_t batch = 1;
  bool closed_loop = false;

  bool operator==(const RunDescription&) const = default;
};

struct Report {
  RunDescription run;
  std::set<std::uint64_t> shards;
  // Every arrival before attempted_position was sent, and none at or after end_position.
  DatasetTime attempted_position = 0;
  DatasetTime end_position = 0;
  double preload_seconds = 0;
  Measurements measurements;
  // Whether insert_exceptions and unresolved_records are incomplete, because a report was read
  // without its file of record lists.
  bool lacks_record_lists = false;

  bool HasAllShards() const { return shards.size() == run.shard_count; }
  std::uint64_t GetCounter(const std::string& name) const;
  // Returns a counter divided by the measured duration.
  double GetRate(const std::string& name) const;
};

// Combines the reports of the shards of one run, and decides each unresolved record: it is a
// violation unless its writer reports that it was not acknowledged before the scan began. It counts
// as unknown if its writer is absent from `reports`, or from the merged reports `earlier_runs`.
Result<Report> MergeReports(const std::vector<Report>& reports,
                            const std::vector<Report>& earlier_runs = {});

// Returns an error if `report` has a violation, or an incomplete read-back or check.
Status GetRunStatus(const Report& report);

}  // namespace rpstore::workload
