#include "workload/bench/report_text.h"

#include <fmt/core.h>

#include <algorithm>

namespace rpstore::workload {
namespace {

constexpr std::pair<const char*, const char*> kRowLabels[] = {
    {"insert", "insert"},
    {"scan_100", "scan 1-100"},
    {"scan_10000", "scan 101-10,000"},
    {"scan_40000", "scan 10,001-40,000"},
    {"scan_50000", "scan 40,001-50,000"},
    {"scan_larger", "scan over 50,000"},
    {"scan_tail", "scans of a live tail"},
    {"scan_history", "scans of history"},
    {"scan_forwarded", "scans with a forward"},
    {"scan_adjusted", "scans with an IAM"},
    {"send_delay", "generator's own delay"}};

std::string FormatQuantile(const LatencyHistogram& histogram, double quantile) {
  const double latency_ms = histogram.GetQuantileMs(quantile);
  return std::isinf(latency_ms) ? "error" : fmt::format("{:.2f}", latency_ms);
}

std::string FormatLatencies(const HistogramsByName& latencies) {
  constexpr std::string_view kRow = "{:<22}{:>11}{:>9}{:>10}{:>10}{:>10}{:>10}\n";
  std::string text =
      fmt::format(kRow, "", "count", "errors", "p50 ms", "p99 ms", "p99.9 ms", "max ms");
  for (const auto& [name, label] : kRowLabels) {
    const auto found = latencies.find(name);
    if (found == latencies.end()) continue;
    const LatencyHistogram& histogram = found->second;
    text += fmt::format(kRow, label, histogram.count, histogram.errors,
                        FormatQuantile(histogram, 0.5), FormatQuantile(histogram, 0.99),
                        FormatQuantile(histogram, 0.999), fmt::format("{:.2f}", histogram.max_ms));
  }
  if (const auto inserts = latencies.find("insert"); inserts != latencies.end()) {
    text += fmt::format("longest write stall: {:.1f} ms\n", inserts->second.max_ms);
  }
  return text;
}

std::string FormatSlowestNodes(const ScanBreakdown& breakdown, std::size_t scan_count) {
  constexpr std::size_t kMaxListedNodes = 3;
  std::map<std::string, std::uint64_t> counts;
  scan_count = std::min(scan_count, breakdown.slowest.size());
  for (std::size_t index = 0; index < scan_count; ++index)
    ++counts[breakdown.slowest[index].slowest_node];
  std::string text = fmt::format("  slowest node of the slowest {}:", scan_count);
  for (const auto& [node, count] : ListLargestCounts(counts, kMaxListedNodes)) {
    text += fmt::format(" {}={}", node, count);
  }
  return text + '\n';
}

std::string FormatSlowestScans(const Measurements& measurements) {
  std::string text;
  for (const auto& [name, label] : kRowLabels) {
    const auto found = measurements.scan_breakdowns.find(name);
    if (found == measurements.scan_breakdowns.end()) continue;
    ScanTotals totals = found->second.SumSlowest(0.01);
    if (totals["requests"] == 0) continue;  // The store reports no ScanStats.
    text += fmt::format("all of {}: {}", label, FormatScanMeans(found->second.SumSlowest(1)));
    text += fmt::format("slowest 1% of {}: {}", label, FormatScanMeans(totals));
    text += FormatSlowestNodes(found->second, totals["scans"]);
  }
  return text;
}

std::string FormatTraffic(const Report& report) {
  std::string text =
      FormatLatencies(report.measurements.latencies) + FormatSlowestScans(report.measurements);
  text += fmt::format(
      "throughput: {:.0f} inserts/s ({} loop, {} writers, {}), {:.1f} scans/s\n",
      report.GetRate("measured_inserts"), report.run.closed_loop ? "closed" : "open",
      report.run.writers,
      report.run.batch == 1 ? "unbatched" : fmt::format("batches of {}", report.run.batch),
      report.GetRate("measured_scans"));
  for (const std::string role : {"writer", "scanner"}) {
    if (report.GetCounter(role + "_messages") == 0) continue;
    text += fmt::format("{}s:", role);
    for (const char* name :
         {"messages", "forwards", "broadcasts", "retries", "hedges", "refused_hedges"}) {
      text += fmt::format(" {} {},", report.GetCounter(role + "_" + name), name);
    }
    text.back() = '\n';
  }
  return text;
}

std::string FormatAddressing(const Report& report) {
  const auto divide = [&](const char* dividend, const char* divisor) {
    return static_cast<double>(report.GetCounter(dividend)) /
           static_cast<double>(report.GetCounter(divisor));
  };
  if (report.GetCounter("measured_scans") == 0) return "";
  std::string text = fmt::format("mean scan: {:.0f} records, {:.1f} buckets, {:.1f} groups\n",
                                 divide("measured_scan_records", "measured_scans"),
                                 divide("measured_scan_buckets", "measured_scans"),
                                 divide("measured_scan_groups", "measured_scans"));
  text += "scans by forwards:";
  for (const auto& [forwards, count] : report.measurements.scans_by_forwards) {
    text += fmt::format(" {}={}", forwards, count);
  }
  text += '\n';
  std::string inserts;
  for (const auto& [name, count] : report.measurements.counters) {
    if (name.starts_with(kInsertsByForwardsPrefix))
      inserts += fmt::format(" {}={}", name.substr(kInsertsByForwardsPrefix.size()), count);
  }
  if (!inserts.empty()) text += fmt::format("inserts by forwards:{}\n", inserts);
  if (const std::uint64_t count = report.GetCounter("index_lookups"); count > 0) {
    text += fmt::format("index: {} pages, {} look-ups, {:.1f}% on the busiest node\n",
                        report.GetCounter("index_pages"), count,
                        100 * divide("busiest_node_index_lookups", "index_lookups"));
  }
  if (const std::uint64_t count = report.GetCounter("stale_splits"); count > 0) {
    text += fmt::format("images: stale by {} splits and {} records\n", count,
                        report.GetCounter("growth_records"));
  }
  return text;
}

std::string FormatErrorsByRoute(const Report& report) {
  constexpr std::size_t kMaxListedRoutes = 5;
  std::string text;
  for (const auto& [operation, counts] : report.measurements.errors_by_route) {
    text += fmt::format("routes with the most {} errors:", operation);
    for (const auto& [route, count] : ListLargestCounts(counts, kMaxListedRoutes)) {
      text += fmt::format(" {}{}={}", report.run.dataset.route_prefix, route, count);
    }
    text += '\n';
  }
  return text;
}

std::string FormatChecks(const Report& report) {
  const Measurements& measurements = report.measurements;
  std::string text;
  for (const auto& [name, message] : measurements.error_examples) {
    text += fmt::format("error: {} x {}, such as: {}\n", report.GetCounter(name), name, message);
  }
  text += FormatErrorsByRoute(report);
  if (measurements.counters.contains("read_back_records")) {
    text += fmt::format("read back: {} records\n", report.GetCounter("read_back_records"));
  }
  if (!measurements.unresolved_records.empty()) {
    text += fmt::format("unresolved: scans lack {} records of other shards; run `bench merge`\n",
                        measurements.unresolved_records.size());
  }
  if (const std::uint64_t count = report.GetCounter("unknown_records"); count > 0) {
    text += fmt::format("unknown: scans lack {} records of shards that have no report\n", count);
  }
  for (const std::string& violation : measurements.violations) {
    text += fmt::format("VIOLATION: {}\n", violation);
  }
  return text + fmt::format("checked: {} scans, {} records, {} violations\n",
                            report.GetCounter("checked_scans"),
                            report.GetCounter("checked_records"), measurements.violation_count);
}

}  // namespace

std::string FormatReport(const Report& report) {
  const DatasetOptions& dataset = report.run.dataset;
  std::string text = fmt::format("dataset: routes {0}1 to {0}{1}, seed {2}\n", dataset.route_prefix,
                                 dataset.route_count, dataset.seed);
  if (const std::uint64_t count = report.GetCounter("preloaded_records"); count > 0) {
    text +=
        fmt::format("preload: {} records in {:.1f} s ({:.0f}/s, batched)\n", count,
                    report.preload_seconds, static_cast<double>(count) / report.preload_seconds);
  }
  if (report.run.duration_seconds > 0) text += FormatTraffic(report) + FormatAddressing(report);
  return text + FormatChecks(report);
}

}  // namespace rpstore::workload
