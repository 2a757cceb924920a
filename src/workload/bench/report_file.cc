#include "workload/bench/report_file.h"

#include <cstring>
#include <fstream>

#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "workload/bench/options.h"
#include "workload/bench/record_lists.h"
#include "workload/option_range.h"

// A map with integer keys is an array of [key, value] pairs.
template <typename Key, typename Value>
struct nlohmann::adl_serializer<absl::btree_map<Key, Value>> {
  static void to_json(json& pairs, const absl::btree_map<Key, Value>& map) {
    pairs = json::array();
    for (const auto& [key, value] : map) pairs.push_back({key, value});
  }
  static void from_json(const json& pairs, absl::btree_map<Key, Value>& map) {
    for (const json& pair : pairs) map.insert(pair.get<std::pair<Key, Value>>());
  }
};

// A timeline has thousands of histograms, so it omits the quantiles and encodes bucket indexes as
// differences, which compress well.
template <>
struct nlohmann::adl_serializer<std::vector<rpstore::workload::HistogramsByName>> {
  using Timeline = std::vector<rpstore::workload::HistogramsByName>;

  static void to_json(json& seconds, const Timeline& timeline) {
    seconds = json::array();
    for (const auto& histograms : timeline) {
      json& second = seconds.emplace_back(json::object());
      for (const auto& [name, histogram] : histograms) {
        std::vector<std::uint32_t> index_deltas;
        std::vector<std::uint64_t> counts;
        std::uint32_t previous_index = 0;
        for (const auto& [index, count] : histogram.buckets) {
          index_deltas.push_back(index - std::exchange(previous_index, index));
          counts.push_back(count);
        }
        second[name] = {{"count", histogram.count},
                        {"errors", histogram.errors},
                        {"max_ms", std::round(histogram.max_ms * 10) / 10},
                        {"index_deltas", index_deltas},
                        {"counts", counts}};
      }
    }
  }

  static void from_json(const json& seconds, Timeline& timeline) {
    for (const json& second : seconds) {
      auto& histograms = timeline.emplace_back();
      for (const auto& [name, fields] : second.items()) {
        auto& histogram = histograms[name];
        fields.at("count").get_to(histogram.count);
        fields.at("errors").get_to(histogram.errors);
        fields.at("max_ms").get_to(histogram.max_ms);
        std::uint32_t index = 0;
        std::size_t position = 0;
        for (const json& delta : fields.at("index_deltas")) {
          index += delta.get<std::uint32_t>();
          fields.at("counts").at(position++).get_to(histogram.buckets[index]);
        }
      }
    }
  }
};

namespace rpstore::workload {

// The quantiles are for readers of the file. An infinite one is written as null.
void to_json(nlohmann::json& json, const LatencyHistogram& histogram) {
  json = {{"count", histogram.count},
          {"errors", histogram.errors},
          {"p50_ms", histogram.GetQuantileMs(0.5)},
          {"p99_ms", histogram.GetQuantileMs(0.99)},
          {"p999_ms", histogram.GetQuantileMs(0.999)},
          {"max_ms", histogram.max_ms},
          {"buckets", histogram.buckets}};
}

void from_json(const nlohmann::json& json, LatencyHistogram& histogram) {
  json.at("buckets").get_to(histogram.buckets);
  json.at("count").get_to(histogram.count);
  json.at("errors").get_to(histogram.errors);
  json.at("max_ms").get_to(histogram.max_ms);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SlowScan, scheduled_ms, latency_us, route, longest_phase,
                                   slowest_node)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ScanBreakdown, bands, slowest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Measurements, latencies, timeline, scan_breakdowns, counters,
                                   scans_by_forwards, error_examples, errors_by_route,
                                   violation_count, violations)
NLOHMANN_JSON_SERIALIZE_ENUM(Profile,
                             {{Profile::kDepots, "depots"}, {Profile::kAnyRoute, "any-route"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DatasetOptions, seed, route_prefix, route_count,
                                   quiet_route_count, history_records, history_span, live_rate,
                                   origin_unix_us, incompressible, profile)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunDescription, dataset, shard_count, scan_shard_count,
                                   start_unix_seconds, warmup_seconds, ramp_up_seconds,
                                   duration_seconds, cooldown_seconds, surge_seconds, surge_rate,
                                   clock_error_seconds, insert_rate, scan_rate, writers, batch,
                                   closed_loop)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, run, shards, attempted_position, end_position,
                                   preload_seconds, measurements, lacks_record_lists)

namespace {

constexpr int kReportVersion = 3;
constexpr std::size_t kMaxListedRoutes = 100;

std::string GetRecordListsPath(const std::string& report_path) { return report_path + ".records"; }

template <typename Map>
Status ValidateRecordIds(const Map& records, const DatasetOptions& dataset) {
  if (records.empty()) return Status::Ok();
  return ValidateRange("the route of a record", RecordId::Unpack(records.rbegin()->first).route, 0,
                       dataset.route_count - 1);
}

Status ValidateReport(const Report& report) {
  RP_RETURN_IF_ERROR(ValidateDatasetOptions(report.run.dataset));
  RP_RETURN_IF_ERROR(ValidateRecordIds(report.measurements.insert_exceptions, report.run.dataset));
  RP_RETURN_IF_ERROR(ValidateRecordIds(report.measurements.unresolved_records, report.run.dataset));
  return ValidateRange("attempted_position", report.attempted_position, 0, report.end_position);
}

Status GetWriteStatus(const std::ofstream& file, const std::string& path) {
  if (file) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument, "cannot write report {}: {}", path,
                    std::strerror(errno));
}

// Writes a line for each list, and sets their checksum in `report_json`.
Status WriteRecordLists(const std::string& path, const Measurements& measurements,
                        nlohmann::json& report_json) {
  const std::string exceptions = EncodeRecordList(measurements.insert_exceptions);
  const std::string unresolved = EncodeRecordList(measurements.unresolved_records);
  report_json["record_lists_checksum"] = ComputeChecksum(unresolved, ComputeChecksum(exceptions));
  std::ofstream file(path);
  file << exceptions << '\n' << unresolved << std::endl;
  return GetWriteStatus(file, path);
}

Status ReadRecordLists(const std::string& path, std::uint64_t checksum, Report& report) {
  std::ifstream file(path);
  if (!file) {
    report.lacks_record_lists = true;
    return Status::Ok();
  }
  std::string exceptions;
  std::string unresolved;
  std::getline(std::getline(file, exceptions), unresolved);
  if (ComputeChecksum(unresolved, ComputeChecksum(exceptions)) != checksum ||
      !DecodeRecordList(exceptions, report.measurements.insert_exceptions) ||
      !DecodeRecordList(unresolved, report.measurements.unresolved_records)) {
    return MakeStatus(StatusCode::kInvalidArgument, "{} is corrupt or belongs to another report",
                      path);
  }
  return Status::Ok();
}

Status ParseReport(const std::string& path, Report& report) {
  std::ifstream file(path);
  if (!file) return {StatusCode::kInvalidArgument, std::strerror(errno)};
  try {
    const nlohmann::json json = nlohmann::json::parse(file);
    if (const int version = json.at("version"); version != kReportVersion) {
      return MakeStatus(StatusCode::kInvalidArgument, "its format version is {}; expected {}",
                        version, kReportVersion);
    }
    json.get_to(report);
    if (json.contains("record_lists_checksum")) {
      RP_RETURN_IF_ERROR(
          ReadRecordLists(GetRecordListsPath(path), json.at("record_lists_checksum"), report));
    }
  } catch (const std::exception& error) {
    return {StatusCode::kInvalidArgument, error.what()};
  }
  return ValidateReport(report);
}

}  // namespace

Status WriteReportFile(const std::string& path, const Report& report) {
  nlohmann::json json = report;
  json["version"] = kReportVersion;
  json["inserts_per_second"] = report.GetRate("measured_inserts");
  json["scans_per_second"] = report.GetRate("measured_scans");
  const Measurements& measurements = report.measurements;
  for (const auto& [operation, counts] : measurements.errors_by_route) {
    json["measurements"]["errors_by_route"][operation] =
        ListLargestCounts(counts, kMaxListedRoutes);
  }
  if (!measurements.insert_exceptions.empty() || !measurements.unresolved_records.empty()) {
    RP_RETURN_IF_ERROR(WriteRecordLists(GetRecordListsPath(path), measurements, json));
  }
  std::ofstream file(path);
  file << json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << std::endl;
  return GetWriteStatus(file, path);
}

Status CheckReportPath(const std::string& path) {
  return GetWriteStatus(std::ofstream(path, std::ios::app), path);
}

Result<Report> ReadReportFile(const std::string& path) {
  Report report;
  const Status status = ParseReport(path, report);
  if (!status.ok()) return MakeError(status.AddContext("cannot read report " + path));
  return report;
}

}  // namespace rpstore::workload
