#pragma once

#include <vector>

#include "base/metrics.h"
#include "protocol/transport.h"

namespace rpstore {

// Handles kReportScans: turns the clients' reports into metrics by size class, and into a log of
// slow scans with at most one line a second.
class ScanReportService {
 public:
  ScanReportService(Runtime& runtime, Metrics& metrics, Transport& transport);

 private:
  struct SizeClass {
    std::uint64_t max_record_count;
    prometheus::Histogram* latency;
    prometheus::Counter* errors;
  };

  void HandleReport(const Incoming& incoming);

  Runtime& runtime_;
  std::vector<SizeClass> size_classes_;  // Ascending; the last is unbounded.
  TimePoint next_log_time_;
};

}  // namespace rpstore
