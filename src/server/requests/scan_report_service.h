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

  const std::string& DescribeBusiestClients();

  Runtime& runtime_;
  const Transport& transport_;
  std::vector<SizeClass> size_classes_;  // Ascending; the last is unbounded.
  TimePoint next_log_time_;
  std::string busiest_clients_;
  TimePoint next_ranking_time_;
};

}  // namespace rpstore
