#pragma once

#include <prometheus/metric_family.h>

#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "rpstore/status.h"

namespace rpstore {

// The state of the process that serves HTTP: a node or a gateway. The methods are thread-safe and
// never block.
class ServiceMonitor {
 public:
  virtual ~ServiceMonitor() = default;

  // Fails if a restart would help.
  virtual Status CheckHealth() const = 0;
  // Also fails while a load balancer should prefer other processes.
  virtual Status CheckReadiness() const = 0;
  // Like CheckUpgradeFinalized, but returns kUnavailable while the cluster version is unknown.
  virtual Status CheckUpgrade(ClusterVersion required, std::string_view feature) const = 0;
  // Returns kUnavailable if this process may have missed the revocation of a certificate.
  virtual Status CheckRevocationsAreCurrent() const { return Status::Ok(); }
  virtual std::vector<prometheus::MetricFamily> CollectMetrics() const = 0;
};

}  // namespace rpstore
