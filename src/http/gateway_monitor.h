#pragma once

#include <nlohmann/json_fwd.hpp>

#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "base/cluster_version.h"
#include "http/service_monitor.h"
#include "rpstore/client.h"
#include "runtime/boot_clock.h"
#include "runtime/tls/tls_context.h"

namespace rpstore {

// The health of a gateway. It is no member of the cluster, so a thread probes that as a client.
class GatewayMonitor final : public ServiceMonitor {
 public:
  // `client` also serves the requests, and must outlive this. `tls` is null without TLS. The probes
  // fill its RevocationList.
  GatewayMonitor(Client& client, std::shared_ptr<const TlsContext> tls);

  Status CheckHealth() const override { return Status::Ok(); }
  // Fails unless a node of an initialized cluster has answered the latest probe. An unavailable
  // range is no reason, since it would remove every gateway from the load balancer.
  Status CheckReadiness() const override;
  Status CheckUpgrade(ClusterVersion required, std::string_view feature) const override;
  Status CheckRevocationsAreCurrent() const override;
  std::vector<prometheus::MetricFamily> CollectMetrics() const override;

 private:
  void RunProbes(const std::stop_token& stop_token);
  Status ProbeCluster();
  // `reply` is that of the probe.
  void PingNextContacts(const nlohmann::json& reply);
  std::string FormatPingArguments() const;

  Client& client_;
  const std::shared_ptr<const TlsContext> tls_;
  mutable std::mutex mutex_;  // Guards the next three members, which only `thread_` writes.
  Status readiness_{StatusCode::kUnavailable, "the gateway has not reached the cluster yet"};
  std::optional<ClusterVersion> cluster_version_;
  BootTime revocation_expiry_time_;
  // Only `thread_` uses these two.
  std::string revocation_digest_;
  std::size_t next_contact_index_ = 0;
  std::jthread thread_;
};

}  // namespace rpstore
