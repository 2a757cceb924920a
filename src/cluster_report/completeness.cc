#include "cluster_report/completeness.h"

#include <absl/algorithm/container.h>

#include "cluster_report/dead_leases.h"
#include "cluster_report/node_report.h"
#include "cluster_report/removal_record.h"

namespace rpstore {
namespace {

// A quorum needs two hosts, so one may be missing, unless two others were declared dead.
Status CheckEnoughHostsAnswered(const ClusterReport& cluster) {
  const std::multiset<std::string> hosts = cluster.ListHostsThatMayReturn();
  if (hosts.size() > 1) {
    return MakeStatus(StatusCode::kUnavailable,
                      "{} current or former nodes do not answer, among them {}", hosts.size(),
                      *hosts.begin());
  }
  std::set<HostId> dead_hosts;
  for (const NodeInfo& node : cluster.ListNodes(NodeState::kDead)) dead_hosts.insert(node.host);
  if (hosts.empty() || dead_hosts.size() < 2) return Status::Ok();
  return MakeStatus(StatusCode::kUnavailable,
                    "{} does not answer, and may hold the last replica of a group of dead nodes",
                    *hosts.begin());
}

HostCoverage AssessHosts(const ClusterReport& cluster, const RemovalRecordEntry& removal_record) {
  const bool needs_record = !CheckEnoughHostsAnswered(cluster).ok();
  if (needs_record && (cluster.ListHostsThatMayReturn().size() > 1 ||
                       !DoesRecordExcuseOneHost(cluster, removal_record))) {
    return HostCoverage::kHostsUnresponsive;
  }
  if (!CheckNodeListsAgree(cluster, cluster.node_list_digest).ok()) {
    return HostCoverage::kNodeListsDiffer;
  }
  return needs_record ? HostCoverage::kCompleteByRemovalRecord : HostCoverage::kComplete;
}

KeyCoverage AssessKeys(const ClusterReport& cluster) {
  if (DoBoundsDigestsCoverKeySpace(cluster.SelectAvailableGroups())) {
    return HasHandoffToUnknownGroup(cluster) ? KeyCoverage::kUndetermined : KeyCoverage::kComplete;
  }
  const auto explains_gap = [](const auto& entry) {
    // An aborted handoff moves nothing, and stays open for good if its target never started.
    return !entry.second.IsAvailable() ||
           !absl::c_all_of(entry.second.GetBestReplica().open_handoffs(),
                           std::mem_fn(&wire::HandoffReport::aborted));
  };
  return absl::c_any_of(cluster.groups, explains_gap) ? KeyCoverage::kUndetermined
                                                      : KeyCoverage::kOwnerlessKeys;
}

Status CheckHostsAndGroups(const ClusterReport& cluster, bool accepts_removal_record,
                           HostCoverage hosts) {
  if (hosts == HostCoverage::kHostsUnresponsive || !accepts_removal_record) {
    RP_RETURN_IF_ERROR(CheckEnoughHostsAnswered(cluster));
  }
  RP_RETURN_IF_ERROR(CheckNodeListsAgree(cluster, cluster.node_list_digest));
  return cluster.groups.empty() ? Status(StatusCode::kUnavailable, "no group is known")
                                : Status::Ok();
}

}  // namespace

Completeness AssessCompleteness(const ClusterReport& cluster,
                                const wire::NodeReportRequest& request,
                                const RemovalRecordEntry& removal_record) {
  Completeness result{.hosts = AssessHosts(cluster, removal_record), .status = Status::Ok()};
  if (request.computes_bounds_digest() && request.lists_handoffs())
    result.keys = AssessKeys(cluster);
  if (result.keys == KeyCoverage::kComplete) return result;
  result.status = CheckHostsAndGroups(cluster, /*accepts_removal_record=*/false, result.hosts);
  if (result.status.ok() && !cluster.unlisted_groups.empty()) {
    result.status =
        MakeStatus(StatusCode::kUnavailable, "no voter of group {} has reported its buckets",
                   FormatHexId(cluster.unlisted_groups.begin()->first));
  }
  return result;
}

Status CheckNodeListsAgree(const ClusterReport& cluster, std::uint64_t node_list_digest) {
  for (const auto& [id, report] : cluster.reports) {
    if (report.node_list_digest() == node_list_digest || report.has_no_cluster_id()) continue;
    return MakeStatus(StatusCode::kUnavailable, "{} knows other nodes than this node does",
                      DescribeNode(cluster.nodes.at(id).peer));
  }
  return Status::Ok();
}

Status CheckAllowsConfirmation(const ClusterReport& cluster) {
  RP_RETURN_IF_ERROR(
      CheckHostsAndGroups(cluster, /*accepts_removal_record=*/true, cluster.completeness.hosts));
  return CheckDeadLeasesHaveExpired(cluster, cluster.dead_nodes_digest);
}

bool DoBoundsDigestsCoverKeySpace(const GroupSelection& available_groups) {
  std::uint64_t digest = 0;
  for (const auto& [id, group] : available_groups)
    digest += group->GetBestReplica().bounds_digest();
  return digest == ComputeBoundsDigest({{KeyRange::All()}});
}

bool HasHandoffToUnknownGroup(const ClusterReport& cluster) {
  for (const auto& [id, group] : cluster.groups) {
    for (const wire::HandoffReport& handoff : group.GetBestReplica().open_handoffs()) {
      const GroupId target{handoff.target()};
      if (target != GroupId{} && !handoff.aborted() && !cluster.groups.contains(target))
        return true;
    }
  }
  return false;
}

}  // namespace rpstore
