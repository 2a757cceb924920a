#include "client/scan/reporter.h"

#include <fmt/format.h>

#include "client/scan/timeline.h"

namespace rpstore::client {
namespace {

constexpr Duration kReportInterval = std::chrono::seconds(1);
constexpr Duration kSlowScanThreshold = std::chrono::milliseconds(50);
constexpr int kMaxScansPerReport = 1024;

}  // namespace

void ScanReporter::RecordScan(const KeyRange& range, StatusCode code, const ScanStats& stats) {
  wire::ScanReport::Scan& scan = *report_.add_scans();
  scan.set_record_count(stats.records);
  scan.set_elapsed_us(stats.elapsed.count());
  scan.set_has_failed(code != StatusCode::kOk);
  if ((scan.has_failed() || stats.elapsed >= kSlowScanThreshold) &&
      stats.elapsed >= slow_scan_time_) {
    slow_scan_time_ = stats.elapsed;
    report_.set_slow_scan(fmt::format("{}, {} records in {}; range {}", GetStatusCodeName(code),
                                      stats.records, DescribeScanTime(stats), range.ToString()));
  }
  if (!timer_ || report_.scans_size() == kMaxScansPerReport) SendReport();
}

void ScanReporter::SendReport() {
  timer_ = nullptr;
  if (report_.scans().empty()) return;
  if (transport_.GetHandshakeTime(recipient_)) {
    transport_.Send(recipient_, MessageType::kReportScans, report_, {});
  }
  report_.Clear();
  slow_scan_time_ = {};
  timer_ = runtime_.Schedule(kReportInterval, [this] { SendReport(); });
}

}  // namespace rpstore::client
