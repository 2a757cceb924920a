#include "base/metrics.h"

namespace rpstore {
namespace {

constexpr const char* kPrefix = "rpstore_";

}  // namespace

prometheus::Counter& Metrics::GetCounter(const std::string& name, const std::string& help,
                                         const prometheus::Labels& labels) {
  return prometheus::BuildCounter().Name(kPrefix + name).Help(help).Register(registry_).Add(labels);
}

prometheus::Gauge& Metrics::GetGauge(const std::string& name, const std::string& help) {
  return prometheus::BuildGauge().Name(kPrefix + name).Help(help).Register(registry_).Add({});
}

prometheus::Histogram& Metrics::GetLatencyHistogram(const std::string& name,
                                                    const std::string& help,
                                                    const prometheus::Labels& labels) {
  const prometheus::Histogram::BucketBoundaries bounds_seconds = {
      0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.25, 0.5, 1, 5};
  return prometheus::BuildHistogram()
      .Name(kPrefix + name)
      .Help(help)
      .Register(registry_)
      .Add(labels, bounds_seconds);
}

}  // namespace rpstore
