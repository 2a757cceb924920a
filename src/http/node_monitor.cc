#include "http/node_monitor.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "base/upgrade.h"

namespace rpstore {
namespace {

constexpr Duration kSamplePeriod = std::chrono::milliseconds(500);
constexpr std::chrono::seconds kMaxSampleAge(5);

// A learner outlives a group that lost every voter, since it may hold the last copy of the records.
// Once `repair` has withdrawn the group, no request waits for it.
bool IsLearnerOfWithdrawnGroup(const Membership& membership, const Replica& replica) {
  const auto is_self = [&](const Peer& voter) { return voter.id == membership.self().peer.id; };
  return !membership.groups().contains(replica.group()) &&
         absl::c_none_of(replica.GetRoute().members, is_self);
}

// Counts the groups that have this node as a voter while its replica is damaged or being fetched.
std::ptrdiff_t CountMissingReplicas(const NodeContext& context) {
  const Membership& membership = context.membership;
  const auto is_self = [&](const Peer& voter) { return voter.id == membership.self().peer.id; };
  return absl::c_count_if(context.groups.ListAwaitedGroups(), [&](GroupId group) {
    const auto route = membership.groups().find(group);
    return route != membership.groups().end() && absl::c_any_of(route->second.members, is_self);
  });
}

Status MakeNotJoinedError() {
  return {StatusCode::kUnavailable, "the node has not joined an initialized cluster"};
}

prometheus::Counter& GetHandshakeCounter(Metrics& metrics, const std::string& kind) {
  return metrics.GetCounter("tls_handshakes_total", "TLS connections that this node has accepted.",
                            {{"kind", kind}});
}

}  // namespace

NodeMonitor::Sampler::Sampler(const NodeContext& node)
    : context(node),
      joined(
          node.metrics.GetGauge("joined", "1 once this node belongs to an initialized cluster.")),
      nodes_down(node.metrics.GetGauge("nodes_down", "Active nodes that gossip reports as down.")),
      groups_without_quorum(
          node.metrics.GetGauge("groups_without_quorum",
                                "Groups of the cluster of which gossip reports most voters as "
                                "down. At least 1 on one node if keys have no known group.")),
      replicas(node.metrics.GetGauge("replicas", "Groups of which this node is a member.")),
      replicas_unverified(node.metrics.GetGauge("replicas_unverified",
                                                "Local replicas that have not yet caught up.")),
      replicas_without_quorum(node.metrics.GetGauge(
          "replicas_without_quorum", "Local replicas whose group has no leader with a quorum.")),
      disk_available_bytes(
          node.metrics.GetGauge("disk_available_bytes", "Free space in the data directory.")),
      connections(node.metrics.GetGauge("connections", "Open connections to nodes and clients.")),
      full_handshakes(GetHandshakeCounter(node.metrics, "full")),
      resumed_handshakes(GetHandshakeCounter(node.metrics, "resumed")),
      certificate_expiry(node.metrics.GetGauge(
          "certificate_expiry_timestamp_seconds",
          "When this node's certificate or its authority expires. 0 without TLS.")),
      queue_delay(node.metrics.GetGauge(
          "loop_queue_delay_seconds",
          "Recent mean time from the kernel's receipt of a frame until the event loop read it.")),
      busy_fraction(node.metrics.GetGauge(
          "loop_busy_ratio",
          "Utilization of the event loop's thread, or of its CPUs if that is higher.")),
      sample_time(node.runtime.Now()),
      timer(node.runtime.ScheduleRepeating(kSamplePeriod, [this] { TakeSample(); })) {
  node.membership.AddListener(guard.Wrap([this](MembershipChange change) {
    // The listeners of the settings that arrived with the cluster id run first.
    if (change == MembershipChange::kClusterId)
      context.runtime.Post(guard.Wrap([this] { has_revocations = true; }));
  }));
}

void NodeMonitor::Sampler::TakeSample() {
  const auto& nodes = context.membership.nodes();
  nodes_down.Set(absl::c_count_if(nodes, [&](const auto& entry) {
    return !entry.second.up && entry.second.mode == NodeMode::kActive &&
           !IsNodeSuperseded(nodes, entry.second);
  }));
  // A group whose members are all down has no replica that could report it.
  const auto is_up = [&](const Peer& member) {
    const auto node = nodes.find(member.id);
    return node != nodes.end() && node->second.up;
  };
  const std::ptrdiff_t down_group_count =
      absl::c_count_if(context.membership.groups(), [&](const auto& entry) {
        return 2 * absl::c_count_if(entry.second.members, is_up) <=
               std::ssize(entry.second.members);
      });
  groups_without_quorum.Set(
      std::max<std::ptrdiff_t>(down_group_count, ownership.has_ownerless_keys() ? 1 : 0));
  std::vector<ReplicaStatus> statuses;
  for (const Replica* replica : context.groups.ListReplicas()) {
    if (IsLearnerOfWithdrawnGroup(context.membership, *replica)) continue;
    statuses.push_back(replica->GetStatus());
  }
  const std::ptrdiff_t missing_count = CountMissingReplicas(context);
  replicas.Set(std::ssize(statuses) + missing_count);
  replicas_unverified.Set(missing_count + absl::c_count_if(statuses, [](const auto& status) {
                            return !status.verified || status.is_behind;
                          }));
  replicas_without_quorum.Set(
      absl::c_count_if(statuses, [](const auto& status) { return !status.has_quorum; }));
  disk_available_bytes.Set(context.membership.self().load.disk_available_bytes);
  connections.Set(context.transport.GetStats().open_connections);
  received_messages.ExportCounts(context.transport.GetReceivedCounts());
  sent_messages.ExportCounts(context.transport.GetSentCounts());
  const HandshakeCounts handshakes = context.runtime.network().GetHandshakeCounts();
  full_handshakes.Increment(static_cast<double>(handshakes.full) - full_handshakes.Value());
  resumed_handshakes.Increment(static_cast<double>(handshakes.resumed) -
                               resumed_handshakes.Value());
  const auto expiry_time = context.runtime.network().GetCertificateExpiry();
  certificate_expiry.Set(expiry_time ? expiry_time->time_since_epoch().count() : 0);
  const LoadSignal load = context.runtime.GetLoad();
  queue_delay.Set(std::chrono::duration<double>(load.queue_delay).count());
  busy_fraction.Set(load.busy_fraction);
  joined.Set(context.membership.cluster_id() != ClusterId{} ? 1 : 0);
  sample_time = context.runtime.Now();
}

NodeMonitor::NodeMonitor(const std::vector<const NodeContext*>& nodes) {
  for (const NodeContext* node : nodes) samplers_.emplace_back(*node);
}

Status NodeMonitor::CheckHealth() const {
  for (const Sampler& sampler : samplers_) {
    if (sampler.context.runtime.Now() - sampler.sample_time.load() > kMaxSampleAge) {
      return MakeStatus(StatusCode::kUnavailable, "an event loop has not run for {} s",
                        kMaxSampleAge.count());
    }
  }
  return Status::Ok();
}

Status NodeMonitor::CheckReadiness() const {
  for (const Sampler& sampler : samplers_) {
    if (sampler.joined.Value() == 0) return MakeNotJoinedError();
    const double unverified_count = sampler.replicas_unverified.Value();
    const double without_quorum_count = sampler.replicas_without_quorum.Value();
    if (unverified_count + without_quorum_count > 0) {
      return MakeStatus(StatusCode::kUnavailable,
                        "{} local replicas are catching up and {} have no quorum", unverified_count,
                        without_quorum_count);
    }
  }
  return CheckHealth();
}

Status NodeMonitor::CheckUpgrade(ClusterVersion required, std::string_view feature) const {
  const Sampler& sampler = samplers_.front();
  const bool has_joined = sampler.joined.Value() != 0;  // The gate rises before this gauge.
  const Status status =
      CheckUpgradeFinalized(sampler.context.membership.version_gate().version(), required, feature);
  return status.ok() || has_joined ? status : MakeNotJoinedError();
}

Status NodeMonitor::CheckRevocationsAreCurrent() const {
  return samplers_.front().has_revocations ? Status::Ok() : MakeNotJoinedError();
}

std::vector<prometheus::MetricFamily> NodeMonitor::CollectMetrics() const {
  std::vector<prometheus::MetricFamily> families;
  std::size_t thread_index = 0;
  for (const Sampler& sampler : samplers_) {
    for (prometheus::MetricFamily& family : sampler.context.metrics.registry().Collect()) {
      for (auto& metric : family.metric)
        metric.label.push_back({"thread", std::to_string(thread_index)});
      const auto known =
          absl::c_find_if(families, [&](const auto& other) { return other.name == family.name; });
      if (known == families.end()) {
        families.push_back(std::move(family));
      } else {
        absl::c_move(family.metric, std::back_inserter(known->metric));
      }
    }
    ++thread_index;
  }
  return families;
}

}  // namespace rpstore
