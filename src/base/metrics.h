#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <string>

namespace rpstore {

// One node's metrics. Thread-safe. Each getter registers "rpstore_<name>" on first use and returns
// the same object afterwards; hot paths keep the reference.
class Metrics {
 public:
  // `name` ends in "_total".
  prometheus::Counter& GetCounter(const std::string& name, const std::string& help,
                                  const prometheus::Labels& labels = {});
  prometheus::Gauge& GetGauge(const std::string& name, const std::string& help);
  // `name` ends in "_seconds".
  prometheus::Histogram& GetLatencyHistogram(const std::string& name, const std::string& help,
                                             const prometheus::Labels& labels = {});

  const prometheus::Registry& registry() const { return registry_; }

 private:
  prometheus::Registry registry_;
};

}  // namespace rpstore
