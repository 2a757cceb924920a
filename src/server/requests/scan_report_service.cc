#include "server/requests/scan_report_service.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include <array>
#include <functional>

#include "protocol/client_traffic.h"
#include "protocol/scan_report.pb.h"

namespace rpstore {
namespace {

constexpr Duration kLogInterval = std::chrono::seconds(1);
constexpr std::size_t kMaxLoggedBytes = 1024;
constexpr std::size_t kLoggedClientCount = 3;
constexpr std::array<std::pair<const char*, std::uint64_t>, 5> kMaxRecordsBySizeClass = {
    {{"0-100", 100},
     {"101-10000", 10'000},
     {"10001-40000", 40'000},
     {"40001-50000", 50'000},
     {"50001+", UINT64_MAX}}};

}  // namespace

ScanReportService::ScanReportService(Runtime& runtime, Metrics& metrics, Transport& transport)
    : runtime_(runtime), transport_(transport) {
  for (const auto& [name, max_record_count] : kMaxRecordsBySizeClass) {
    const prometheus::Labels labels = {{"size_class", name}};
    size_classes_.push_back(
        {max_record_count,
         &metrics.GetLatencyHistogram("scan_duration_seconds",
                                      "Latency of successful scans, as clients report it.", labels),
         &metrics.GetCounter("scan_errors_total", "Failed scans, as clients report them.",
                             labels)});
  }
  transport.SetHandler(MessageType::kReportScans,
                       [this](const Incoming& incoming) { HandleReport(incoming); });
}

void ScanReportService::HandleReport(const Incoming& incoming) {
  wire::ScanReport report;
  if (!incoming.ParseBody(report)) return;
  for (const wire::ScanReport::Scan& scan : report.scans()) {
    const SizeClass& size_class = *absl::c_find_if(size_classes_, [&](const SizeClass& candidate) {
      return scan.record_count() <= candidate.max_record_count;
    });
    if (scan.has_failed()) {
      size_class.errors->Increment();
    } else {
      size_class.latency->Observe(static_cast<double>(scan.elapsed_us()) / 1e6);
    }
  }
  if (report.slow_scan().empty() || runtime_.Now() < next_log_time_) return;
  next_log_time_ = runtime_.Now() + kLogInterval;
  // The text comes from a client, which must not be able to add lines to the log.
  std::string text = report.slow_scan().substr(0, kMaxLoggedBytes);
  absl::c_replace_if(text, std::not_fn(absl::ascii_isprint), '?');
  runtime_.HitProbe("scan.slow_scan_logged");
  spdlog::info("slow scan: {}; busiest clients of this node: {}", text, DescribeBusiestClients());
}

// A ranking visits every connection, and scans are slow when the node has no time to spare.
const std::string& ScanReportService::DescribeBusiestClients() {
  if (runtime_.Now() < next_ranking_time_) return busiest_clients_;
  next_ranking_time_ = runtime_.Now() + TrafficCounter::kPeriod;
  std::vector<std::string> descriptions;
  for (const BusyClient& entry : transport_.ListBusiestClients(kLoggedClientCount))
    descriptions.push_back(DescribeBusyClient(entry));
  return busiest_clients_ = fmt::to_string(fmt::join(descriptions, ", "));
}

}  // namespace rpstore
