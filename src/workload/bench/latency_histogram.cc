#include "workload/bench/latency_histogram.h"

#include <algorithm>
#include <cmath>

namespace rpstore::workload {
namespace {

constexpr double kBucketRatio = 1.02;

}  // namespace

void LatencyHistogram::AddSample(std::int64_t latency_ns, bool succeeded) {
  const double latency_us = std::max(1.0, static_cast<double>(latency_ns) / 1e3);
  max_ms = std::max(max_ms, latency_us / 1e3);
  if (!succeeded) {
    ++errors;
    return;
  }
  ++count;
  ++buckets[static_cast<std::uint32_t>(std::ceil(std::log(latency_us) / std::log(kBucketRatio)))];
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  for (const auto& [index, bucket_count] : other.buckets) buckets[index] += bucket_count;
  count += other.count;
  errors += other.errors;
  max_ms = std::max(max_ms, other.max_ms);
}

double LatencyHistogram::GetQuantileMs(double quantile) const {
  const double rank = quantile * static_cast<double>(count + errors);
  std::uint64_t cumulative_count = 0;
  for (const auto& [index, bucket_count] : buckets) {
    cumulative_count += bucket_count;
    if (static_cast<double>(cumulative_count) >= rank) {
      return std::min(max_ms, std::pow(kBucketRatio, index) / 1e3);
    }
  }
  return errors == 0 ? 0 : std::numeric_limits<double>::infinity();
}

}  // namespace rpstore::workload
