#include "simulation/fleet_model/request_statistics.h"

#include <absl/algorithm/container.h>

namespace rpstore::fleet_model {

void RequestStatistics::RecordInsert(Duration latency, const Status& status) {
  inserts.AddSample(latency.count(), status.ok());
  RecordStatus("insert", status);
}

void RequestStatistics::RecordScan(std::uint64_t planned_record_count, Duration latency,
                                   const Result<ScanResult>& result) {
  const Status status = result ? Status::Ok() : result.error();
  if (result && result->stats.forwards > 0) ++forwarded_scan_count;
  const auto* size_class = absl::c_lower_bound(kMaxScanClassRecords, planned_record_count);
  const std::size_t class_index = size_class - kMaxScanClassRecords.begin();
  scans.at(class_index).AddSample(latency.count(), status.ok());
  if (result) scan_breakdowns.at(class_index).AddScan(0, latency.count(), 0, result->stats);
  RecordStatus("scan", status);
}

void RequestStatistics::RecordBulkMutation(const Status& status) {
  ++(status.ok() ? stored_bulk_records : failed_bulk_records);
  RecordStatus("bulk insert", status);
}

void RequestStatistics::RecordStatus(std::string_view operation, const Status& status) {
  if (status.ok()) return;
  ErrorSample& sample = errors[{operation, status.code()}];
  if (sample.count++ == 0) sample.message = status.message();
}

void RequestStatistics::Merge(const RequestStatistics& other) {
  inserts.Merge(other.inserts);
  for (std::size_t index = 0; index < scans.size(); ++index) {
    scans[index].Merge(other.scans[index]);
    scan_breakdowns[index].Merge(other.scan_breakdowns[index]);
  }
  forwarded_scan_count += other.forwarded_scan_count;
  stored_bulk_records += other.stored_bulk_records;
  failed_bulk_records += other.failed_bulk_records;
  for (const auto& [kind, sample] : other.errors) {
    errors[kind].count += sample.count;
    errors[kind].message = sample.message;
  }
}

workload::LatencyHistogram RequestStatistics::PoolScans() const {
  workload::LatencyHistogram pooled;
  for (const workload::LatencyHistogram& size_class : scans) pooled.Merge(size_class);
  return pooled;
}

}  // namespace rpstore::fleet_model
