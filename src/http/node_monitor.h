#pragma once

#include <atomic>
#include <list>
#include <string_view>
#include <vector>

#include "http/message_metrics.h"
#include "http/ownership_monitor.h"
#include "http/service_monitor.h"
#include "node_context/node_context.h"

namespace rpstore {

// The health and metrics of the nodes of one process. Construct it before their event loops run;
// the const methods are then thread-safe and never wait for a loop.
class NodeMonitor final : public ServiceMonitor {
 public:
  explicit NodeMonitor(const std::vector<const NodeContext*>& nodes);

  // Fails if an event loop has stopped running its timers.
  Status CheckHealth() const override;
  // Also fails until the cluster is initialized and every local replica is verified, has caught
  // up and has a leader.
  Status CheckReadiness() const override;
  Status CheckUpgrade(ClusterVersion required, std::string_view feature) const override;
  // With TLS, fails until the node has joined, since it learns the revocations then.
  Status CheckRevocationsAreCurrent() const override;
  // Each metric has the label "thread", which numbers the event loops.
  std::vector<prometheus::MetricFamily> CollectMetrics() const override;

 private:
  struct Sampler {
    explicit Sampler(const NodeContext& node);
    void TakeSample();

    const NodeContext& context;
    prometheus::Gauge& joined;
    prometheus::Gauge& nodes_down;
    prometheus::Gauge& groups_without_quorum;
    prometheus::Gauge& replicas;
    prometheus::Gauge& replicas_unverified;
    prometheus::Gauge& replicas_without_quorum;
    prometheus::Gauge& disk_available_bytes;
    prometheus::Gauge& connections;
    prometheus::Counter& full_handshakes;
    prometheus::Counter& resumed_handshakes;
    prometheus::Gauge& certificate_expiry;
    prometheus::Gauge& queue_delay;
    prometheus::Gauge& busy_fraction;
    MessageMetrics received_messages{context.metrics, "received_messages_total",
                                     "Requests, replies and one-way messages received."};
    MessageMetrics sent_messages{context.metrics, "sent_messages_total",
                                 "Requests, replies and one-way messages sent."};
    OwnershipMonitor ownership{context};
    std::atomic<TimePoint> sample_time;
    std::atomic<bool> has_revocations =
        !context.runtime.network().UsesTls() || context.membership.cluster_id() != ClusterId{};
    CallbackGuard guard;
    std::unique_ptr<Timer> timer;
  };

  std::list<Sampler> samplers_;
};

}  // namespace rpstore
