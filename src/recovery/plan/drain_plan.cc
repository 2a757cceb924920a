#include "recovery/plan/drain_plan.h"

#include <absl/algorithm/container.h>

#include "placement/topology.h"
#include "recovery/plan/node_groups.h"

namespace rpstore::admin {
namespace {

using NodeMap = std::map<NodeId, NodeInfo>;

bool CanReceiveReplicas(const ClusterReport& cluster, const NodeInfo& node) {
  return node.mode == NodeMode::kActive && cluster.reports.contains(node.peer.id) &&
         node.load.disk_pressure < DiskPressure::kFull;
}

// An empty node may leave a cluster of any size, unless another drain counts on it.
bool NeedsSpareHosts(const ClusterReport& cluster, const NodeSet& nodes,
                     const NodeMap& current_nodes) {
  const auto is_destination = [&](NodeId node) {
    return CanReceiveReplicas(cluster, cluster.nodes.at(node));
  };
  NodeSet drained_nodes = nodes;
  if (absl::c_any_of(nodes, is_destination)) {
    for (const auto& [id, node] : current_nodes) {
      if (node.mode == NodeMode::kDraining && cluster.nodes.contains(id)) drained_nodes.insert(id);
    }
  }
  return !FindGroupsThatNeedNodes(cluster, drained_nodes).groups.empty();
}

Status CheckRemainingHosts(const ClusterReport& cluster, const NodeSet& nodes,
                           const NodeMap& current_nodes) {
  std::set<HostId> hosts;
  for (const auto& [id, node] : current_nodes) {
    if (!nodes.contains(id) && CanReceiveReplicas(cluster, node)) hosts.insert(node.host);
  }
  if (hosts.size() >= placement::kReplicasPerGroup) return Status::Ok();
  const auto is_active = [&](NodeId node) {
    return cluster.nodes.at(node).mode == NodeMode::kActive;
  };
  return MakeStatus(StatusCode::kInvalidArgument,
                    "only {} other nodes are up, active and not full, but three replicas need 3: "
                    "add a node first{}",
                    hosts.size(),
                    absl::c_all_of(nodes, is_active) ? "" : ". An earlier drain stays in effect");
}

// Three remaining hosts must have saved the mode. If a named host has not, a drain beyond a
// partition may count on it, so only the side with most hosts may proceed.
Status CheckConcurrentDrainsAreKnown(const NodeSet& nodes, const NodeMap& current_nodes,
                                     const std::set<HostId>& saving_hosts) {
  std::set<HostId> remaining_hosts;
  std::set<HostId> unresponsive_hosts;
  bool is_named_host_unresponsive = false;
  for (const auto& [id, node] : current_nodes) {
    if (node.load.disk_pressure >= DiskPressure::kFull) continue;
    const bool has_saved = saving_hosts.contains(node.host);
    const bool remains = node.mode == NodeMode::kActive;
    if (has_saved && remains) remaining_hosts.insert(node.host);
    if (has_saved || IsNodeSuperseded(current_nodes, node)) continue;
    if (remains || nodes.contains(id)) unresponsive_hosts.insert(node.host);
    is_named_host_unresponsive |= nodes.contains(id);
  }
  if (remaining_hosts.size() >= placement::kReplicasPerGroup &&
      (!is_named_host_unresponsive || saving_hosts.size() > unresponsive_hosts.size())) {
    return Status::Ok();
  }
  return MakeStatus(StatusCode::kUnavailable,
                    "{} nodes have not saved the new mode, and may know of another drain",
                    unresponsive_hosts.size());
}

// A report proves that a node stays empty only if the node already refused new replicas.
bool MayAcceptReplicas(const ClusterReport& cluster, NodeId node) {
  const auto report = cluster.reports.find(node);
  return cluster.nodes.at(node).mode == NodeMode::kActive ||
         (report != cluster.reports.end() && report->second.active());
}

}  // namespace

Result<DrainPlan> PlanDrain(const ClusterReport& cluster, const NodeSet& nodes) {
  const NodeGroups needed = FindGroupsThatNeedNodes(cluster, nodes);
  if (const Status spare = CheckRemainingHosts(cluster, nodes, cluster.nodes); !spare.ok()) {
    if (!needed.completeness.ok()) return MakeError(needed.completeness);
    if (NeedsSpareHosts(cluster, nodes, cluster.nodes)) return MakeError(spare);
  }
  DrainPlan plan{.group_count = needed.groups.size(), .completeness = needed.completeness};
  if (absl::c_any_of(nodes, [&](NodeId node) { return MayAcceptReplicas(cluster, node); })) {
    plan.action = DrainAction::kStart;
  } else if (needed.groups.empty() && needed.completeness.ok()) {
    plan.action = DrainAction::kFinish;
  }
  return plan;
}

Status CheckStartedDrain(const ClusterReport& cluster, const NodeSet& nodes,
                         const NodeMap& current_nodes, const std::set<HostId>& saving_hosts) {
  if (!NeedsSpareHosts(cluster, nodes, current_nodes)) return Status::Ok();
  RP_RETURN_IF_ERROR(CheckRemainingHosts(cluster, nodes, current_nodes));
  return CheckConcurrentDrainsAreKnown(nodes, current_nodes, saving_hosts);
}

}  // namespace rpstore::admin
