#include "workload/bench/report.h"

#include "base/error.h"
#include "workload/bench/lost_shards.h"
#include "workload/parcel/record_formatter.h"
#include "workload/run_clock.h"

namespace rpstore::workload {
namespace {

constexpr std::size_t kMaxListedViolations = 20;

void ResolveRecords(Report& report, const LostShards& lost_shards) {
  const Dataset dataset(report.run.dataset);
  RecordFormatter formatter(dataset);
  Measurements& measurements = report.measurements;
  const std::int64_t clock_error_ns = std::llround(report.run.clock_error_seconds * kSecondNs);
  for (const auto& [packed_id, scan_start_ns] : measurements.unresolved_records) {
    const auto found = measurements.insert_exceptions.find(packed_id);
    if (found != measurements.insert_exceptions.end() &&
        (found->second.status != StatusCode::kOk ||
         found->second.end_ns + clock_error_ns >= scan_start_ns)) {
      continue;
    }
    if (lost_shards.OwnsRecord(RecordId::Unpack(packed_id))) {
      ++measurements.counters["unknown_records"];
      continue;
    }
    measurements.AddViolation(fmt::format(
        "a scan at {:.3f} s lacks acknowledged record {} of another shard or an earlier run",
        scan_start_ns / 1e9, formatter.FormatKey(dataset.GetRecord(RecordId::Unpack(packed_id)))));
  }
  measurements.unresolved_records.clear();
}

}  // namespace

HistogramsByName& Measurements::GetTimelineEntry(std::int64_t time_ns) {
  const auto second = static_cast<std::size_t>(time_ns / kSecondNs);
  if (second >= timeline.size()) timeline.resize(second + 1);
  return timeline[second];
}

void Measurements::AddError(const std::string& operation, std::uint32_t route,
                            const Status& status) {
  ++errors_by_route[operation][route + 1];
  const std::string name = fmt::format("{}_{}", operation, GetStatusCodeName(status.code()));
  ++counters[name];
  ++counters[fmt::format("{}_errors", operation)];
  error_examples.try_emplace(name, status.message());
}

void Measurements::AddViolation(std::string description) {
  ++violation_count;
  if (violations.size() < kMaxListedViolations) violations.push_back(std::move(description));
}

void Measurements::AddClientCounters(const std::string& role, const std::vector<ClientStats>& after,
                                     const std::vector<ClientStats>& before) {
  constexpr std::pair<const char*, std::uint64_t ClientStats::*> kFields[] = {
      {"_messages", &ClientStats::messages},     {"_retries", &ClientStats::retries},
      {"_hedges", &ClientStats::hedges},         {"_forwards", &ClientStats::forwards},
      {"_broadcasts", &ClientStats::broadcasts}, {"_iams", &ClientStats::iams},
      {"_wire_bytes", &ClientStats::wire_bytes}, {"_refused_hedges", &ClientStats::refused_hedges}};
  for (const auto& [suffix, field] : kFields) {
    for (const ClientStats& stats : after) counters[role + suffix] += stats.*field;
    for (const ClientStats& stats : before) counters[role + suffix] -= stats.*field;
  }
  for (const ClientStats& stats : after) counters[role + "_connections"] += stats.connections;
}

void Measurements::Merge(const Measurements& other) {
  for (const auto& [name, histogram] : other.latencies) latencies[name].Merge(histogram);
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (std::size_t second = 0; second < other.timeline.size(); ++second) {
    for (const auto& [name, histogram] : other.timeline[second]) {
      timeline[second][name].Merge(histogram);
    }
  }
  for (const auto& [name, breakdown] : other.scan_breakdowns)
    scan_breakdowns[name].Merge(breakdown);
  for (const auto& [name, count] : other.counters) counters[name] += count;
  for (const auto& [forwards, count] : other.scans_by_forwards)
    scans_by_forwards[forwards] += count;
  error_examples.insert(other.error_examples.begin(), other.error_examples.end());
  for (const auto& [operation, counts] : other.errors_by_route) {
    for (const auto& [route, count] : counts) errors_by_route[operation][route] += count;
  }
  violation_count += other.violation_count - other.violations.size();
  for (const std::string& violation : other.violations) AddViolation(violation);
  insert_exceptions.insert(other.insert_exceptions.begin(), other.insert_exceptions.end());
  for (const auto& [packed_id, scan_start_ns] : other.unresolved_records) {
    std::int64_t& latest_ns = unresolved_records[packed_id];
    latest_ns = std::max(latest_ns, scan_start_ns);
  }
}

std::uint64_t Report::GetCounter(const std::string& name) const {
  const auto found = measurements.counters.find(name);
  return found == measurements.counters.end() ? 0 : found->second;
}

double Report::GetRate(const std::string& name) const {
  return run.duration_seconds > 0 ? static_cast<double>(GetCounter(name)) / run.duration_seconds
                                  : 0;
}

Result<Report> MergeReports(const std::vector<Report>& reports,
                            const std::vector<Report>& earlier_runs) {
  RP_CHECK(!reports.empty());
  Report merged{.run = reports[0].run, .attempted_position = reports[0].attempted_position};
  for (const Report& report : reports) {
    if (report.run != merged.run) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the reports differ in their dataset, start time or load options");
    }
    for (const std::uint64_t shard : report.shards) {
      if (!merged.shards.insert(shard).second) {
        return MakeError(StatusCode::kInvalidArgument, "two reports contain shard {}", shard);
      }
    }
    merged.attempted_position = std::min(merged.attempted_position, report.attempted_position);
    merged.end_position = std::max(merged.end_position, report.end_position);
    merged.preload_seconds = std::max(merged.preload_seconds, report.preload_seconds);
    merged.lacks_record_lists |= report.lacks_record_lists;
    merged.measurements.Merge(report.measurements);
  }
  if (!merged.HasAllShards()) {
    merged.measurements.counters["missing_shards"] = merged.run.shard_count - merged.shards.size();
  }
  std::vector<const Report*> runs;
  for (const Report& earlier : earlier_runs) {
    DatasetOptions dataset = earlier.run.dataset;
    dataset.profile = merged.run.dataset.profile;
    if (dataset != merged.run.dataset || earlier.run.shard_count != merged.run.shard_count) {
      return MakeError(StatusCode::kInvalidArgument,
                       "a report of --earlier has another dataset or number of shards");
    }
    runs.push_back(&earlier);
  }
  std::ranges::sort(runs, {}, [](const Report* report) { return report->run.start_unix_seconds; });
  runs.push_back(&merged);
  if (!merged.lacks_record_lists) ResolveRecords(merged, LostShards(runs));
  return merged;
}

Status GetRunStatus(const Report& report) {
  if (report.measurements.violation_count > 0) {
    return MakeStatus(StatusCode::kCorruption, "the benchmark found {} violations",
                      report.measurements.violation_count);
  }
  if (const std::uint64_t count = report.GetCounter("read_back_errors"); count > 0) {
    return MakeStatus(StatusCode::kUnavailable, "the read-back stopped after {} failed scans",
                      count);
  }
  if (report.GetCounter("missing_shards") > 0) {
    return MakeStatus(StatusCode::kInvalidArgument, "the reports contain {} of {} shards",
                      report.shards.size(), report.run.shard_count);
  }
  if (report.lacks_record_lists) {
    return {StatusCode::kUnavailable,
            "the check across shards is incomplete: a report has no REPORT.records file beside it"};
  }
  if (report.GetCounter("aborted_shards") > 0) {
    return MakeStatus(StatusCode::kOverloaded,
                      "the writers stopped after {} failed or slow inserts",
                      report.measurements.insert_exceptions.size());
  }
  return Status::Ok();
}

}  // namespace rpstore::workload
