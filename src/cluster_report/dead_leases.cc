#include "cluster_report/dead_leases.h"

#include "lease/membership_lease.h"
#include "node_context/node_context.h"

namespace rpstore {
namespace {

wire::NodeReport::LeaseState GetLeaseState(const MembershipLease& lease) {
  if (!lease.is_enabled()) return wire::NodeReport::LEASE_DISABLED;
  if (!lease.IsRequired()) return wire::NodeReport::LEASE_NOT_REQUIRED;
  return lease.IsHeld() ? wire::NodeReport::LEASE_HELD : wire::NodeReport::LEASE_EXPIRED;
}

}  // namespace

// Node ids are random.
std::uint64_t ComputeDeadNodesDigest(const Membership& membership) {
  std::uint64_t digest = 0;
  const auto add_if_dead = [&](NodeId node) {
    if (membership.GetNodeMode(node) >= NodeMode::kDead) digest += ToInteger(node);
  };
  for (const auto& [id, node] : membership.nodes()) add_if_dead(id);
  for (const NodeInfo& node : membership.ListForgottenNodes()) add_if_dead(node.peer.id);
  return digest;
}

std::uint64_t ComputeDeadNodesDigest(const ClusterReport& cluster, const NodeSet& further_nodes) {
  std::uint64_t digest = cluster.dead_nodes_digest;
  for (const NodeId node : further_nodes) {
    const NodeState state = cluster.GetNodeState(node);
    if (state != NodeState::kDead && state != NodeState::kExiting &&
        !cluster.unknown_voters.contains(node))
      digest += ToInteger(node);
  }
  return digest;
}

void DescribeLease(const NodeContext& context, const wire::NodeReportRequest& request,
                   wire::NodeReport& report) {
  report.set_lease_state(GetLeaseState(context.lease));
  if (context.lease.IsRequired()) {
    const std::set<HostId> hosts = context.lease.ListCountedHosts();
    if (hosts.size() <= 2 * LeaseHolder::kMaxGrantCount) {
      for (const HostId host : hosts) report.add_lease_hosts(ToInteger(host));
    }
  }
  // Compatibility with 0.6.0: no node needs a lease yet, so a recovery waits for none.
  if (!context.membership.version_gate().IsEnabled(ClusterVersion::kRelease07)) return;
  report.set_dead_lease_time_ms(
      std::chrono::ceil<std::chrono::milliseconds>(context.lease.GetDeadLeaseTime()).count());
  // A node without a cluster id grants nothing, and may refuse the gossip of the cluster.
  if (request.computes_dead_nodes_digest() && context.membership.cluster_id() != ClusterId{}) {
    report.set_dead_nodes_digest(ComputeDeadNodesDigest(context.membership));
  }
}

Status CheckDeadNodesAgree(const ClusterReport& cluster, std::uint64_t dead_nodes_digest) {
  for (const auto& [id, report] : cluster.reports) {
    if (cluster.GetNodeState(id) == NodeState::kExiting) continue;
    if (report.has_dead_nodes_digest() && report.dead_nodes_digest() != dead_nodes_digest) {
      return MakeStatus(StatusCode::kUnavailable, "{} knows other dead nodes than this node does",
                        DescribeNode(cluster.nodes.at(id).peer));
    }
  }
  return Status::Ok();
}

Status CheckDeadLeasesHaveExpired(const ClusterReport& cluster, std::uint64_t dead_nodes_digest) {
  RP_RETURN_IF_ERROR(CheckDeadNodesAgree(cluster, dead_nodes_digest));
  std::uint32_t max_time_ms = 0;
  for (const auto& [id, report] : cluster.reports) {
    if (cluster.GetNodeState(id) == NodeState::kExiting) continue;
    max_time_ms = std::max(max_time_ms, report.dead_lease_time_ms());
  }
  // A node that has just restarted reports a time whether or not any node is dead.
  if (dead_nodes_digest == 0 || max_time_ms == 0) return Status::Ok();
  return MakeStatus(
      StatusCode::kUnavailable, "the membership lease of a dead node may last another {} s",
      std::chrono::ceil<std::chrono::seconds>(std::chrono::milliseconds(max_time_ms)).count());
}

}  // namespace rpstore
