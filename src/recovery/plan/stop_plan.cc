#include "recovery/plan/stop_plan.h"

#include "cluster_report/lease_quorum.h"
#include "recovery/plan/node_groups.h"

namespace rpstore::admin {
namespace {

// Returns an empty string if `group` keeps serving without `nodes`.
std::string DescribeQuorumRisk(const ClusterReport& cluster, const GroupReport& group,
                               const NodeSet& nodes) {
  if (!group.IsAvailable()) return "waits for " + group.DescribeWait();
  if (group.GetBestReplica().changing_members()) return "is changing its members";
  std::size_t remaining_count = 0;
  bool has_lease = false;
  for (const Peer& member : group.route.members) {
    if (nodes.contains(member.id)) continue;
    if (!group.IsHealthy(member.id))
      return "has a replica that is down, behind or damaged on " + member.address;
    ++remaining_count;
    has_lease |= cluster.reports.at(member.id).lease_state() != wire::NodeReport::LEASE_EXPIRED;
  }
  if (remaining_count < 2) return "would have fewer than two replicas";
  return has_lease ? "" : "would have no replica on a node with a membership lease";
}

}  // namespace

StopPlan PlanStop(const ClusterReport& cluster, const NodeSet& nodes) {
  const NodeGroups needed = FindGroupsThatNeedNodes(cluster, nodes);
  StopPlan plan;
  if (!needed.completeness.ok()) plan.risks.push_back(needed.completeness.message());
  for (const GroupReport* group : needed.groups) {
    if (const std::string risk = DescribeQuorumRisk(cluster, *group, nodes); !risk.empty()) {
      plan.risks.push_back(fmt::format("group {} {}", FormatHexId(group->route.group), risk));
    }
    std::vector<NodeId> quorum;
    for (const Peer& member : group->route.members) {
      if (nodes.contains(member.id)) continue;
      plan.remaining_members[member.id] = cluster.nodes.at(member.id);
      quorum.push_back(member.id);
    }
    if (quorum.size() == 2) plan.links.insert({{quorum[0], quorum[1]}, {quorum[1], quorum[0]}});
  }
  for (const NodeId node : nodes) {
    const auto report = cluster.reports.find(node);
    if (report == cluster.reports.end() || report->second.unwritten_copy_count() == 0) continue;
    plan.risks.push_back(
        fmt::format("{} cannot write a retained copy, and would lose it; free or repair its disk",
                    DescribeNode(cluster.nodes.at(node).peer)));
  }
  const auto is_stopped = [&](const NodeInfo& node) {
    return nodes.contains(node.peer.id) || !cluster.reports.contains(node.peer.id);
  };
  if (WouldLeasesExpire(cluster, is_stopped) || WouldNextRenewalFail(cluster, is_stopped)) {
    plan.risks.emplace_back(
        "the remaining hosts would be too few to renew their membership leases");
  }
  return plan;
}

}  // namespace rpstore::admin
