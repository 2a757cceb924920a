#pragma once

#include <array>
#include <map>
#include <string>

#include "rpstore/status.h"
#include "rpstore/types.h"
#include "runtime/runtime.h"
#include "workload/bench/latency_histogram.h"
#include "workload/bench/scan_breakdown.h"

namespace rpstore::fleet_model {

// The requests that ended in some period.
struct RequestStatistics {
  static constexpr std::array<std::uint64_t, 4> kMaxScanClassRecords = {100, 10'000, 40'000,
                                                                        50'000};

  struct ErrorSample {
    std::uint64_t count = 0;
    std::string message;
  };

  void RecordInsert(Duration latency, const Status& status);
  void RecordScan(std::uint64_t planned_record_count, Duration latency,
                  const Result<ScanResult>& result);
  void RecordBulkMutation(const Status& status);
  void Merge(const RequestStatistics& other);
  workload::LatencyHistogram PoolScans() const;

  workload::LatencyHistogram inserts;
  std::array<workload::LatencyHistogram, kMaxScanClassRecords.size()> scans;
  std::array<workload::ScanBreakdown, kMaxScanClassRecords.size()> scan_breakdowns;
  std::uint64_t forwarded_scan_count = 0;
  std::uint64_t stored_bulk_records = 0;
  std::uint64_t failed_bulk_records = 0;
  std::map<std::pair<std::string_view, StatusCode>, ErrorSample> errors;  // By operation and code.

 private:
  void RecordStatus(std::string_view operation, const Status& status);
};

}  // namespace rpstore::fleet_model
