#include "workload/bench/scan_breakdown.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace rpstore::workload {
namespace {

constexpr double kBandRatio = 1.1;
constexpr std::size_t kMaxListedScans = 100;

void AddTotals(const ScanTotals& addend, ScanTotals& sum) {
  for (const auto& [name, value] : addend) sum[name] += value;
}

void InsertSlowScan(const SlowScan& scan, std::vector<SlowScan>& slowest) {
  const auto position = std::partition_point(
      slowest.begin(), slowest.end(),
      [&](const SlowScan& other) { return other.latency_us >= scan.latency_us; });
  slowest.insert(position, scan);
  if (slowest.size() > kMaxListedScans) slowest.pop_back();
}

}  // namespace

std::string FormatScanMeans(ScanTotals totals) {
  const auto get_mean = [&](const std::string& key) {
    return static_cast<double>(totals[key]) / static_cast<double>(totals["scans"]);
  };
  std::string text = fmt::format(
      "mean {:.1f} ms, {:.1f} requests, {:.1f} retries, {:.1f} hedges, {:.1f} refused hedges, "
      "{:.1f} forwards, {:.1f} groups, {:.0f} kB\n ",
      get_mean("latency_us") / 1e3, get_mean("requests"), get_mean("retries"), get_mean("hedges"),
      get_mean("refused_hedges"), get_mean("forwards"), get_mean("groups"),
      get_mean("wire_bytes") / 1e3);
  for (const auto& [phase, time] : ScanPhases().ListByName())
    text += fmt::format(" {} {:.1f},", phase, get_mean(std::string(phase) + "_us") / 1e3);
  text.back() = '\n';
  return text;
}

void ScanBreakdown::AddScan(std::int64_t scheduled_ns, std::int64_t latency_ns, std::uint32_t route,
                            const ScanStats& stats) {
  const std::uint64_t latency_us = std::max<std::int64_t>(1, latency_ns / 1000);
  ScanTotals& totals =
      bands[static_cast<std::uint32_t>(std::ceil(std::log(latency_us) / std::log(kBandRatio)))];
  ++totals["scans"];
  totals["latency_us"] += latency_us;
  totals["requests"] += stats.requests;
  totals["retries"] += stats.retries;
  totals["hedges"] += stats.hedges;
  totals["refused_hedges"] += stats.refused_hedges;
  totals["forwards"] += stats.forwards;
  totals["wire_bytes"] += stats.wire_bytes;
  totals["groups"] += stats.groups;
  const auto phases = stats.phases.ListByName();
  for (const auto& [name, time] : phases) totals[std::string(name) + "_us"] += time.count();
  const auto* const longest = std::max_element(
      phases.begin(), phases.end(),
      [](const auto& left, const auto& right) { return left.second < right.second; });
  InsertSlowScan({scheduled_ns / 1'000'000, latency_us, route + 1, std::string(longest->first),
                  stats.slowest_node},
                 slowest);
}

void ScanBreakdown::Merge(const ScanBreakdown& other) {
  for (const auto& [band, totals] : other.bands) AddTotals(totals, bands[band]);
  for (const SlowScan& scan : other.slowest) InsertSlowScan(scan, slowest);
}

ScanTotals ScanBreakdown::SumSlowest(double fraction) const {
  ScanTotals all;
  for (const auto& [band, totals] : bands) AddTotals(totals, all);
  const auto scan_count =
      static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(all["scans"])));
  ScanTotals sum;
  for (auto band = bands.rbegin(); band != bands.rend() && sum["scans"] < scan_count; ++band) {
    AddTotals(band->second, sum);
  }
  return sum;
}

}  // namespace rpstore::workload
