#include "settings/upgrade_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <vector>

#include "runtime/address.h"

namespace rpstore::admin {
namespace {

constexpr std::ptrdiff_t kMaxListedHosts = 16;

// The hosts with one defect. The event loops of a process share an entry.
using HostList = std::set<std::string>;

std::string DescribeHost(const NodeInfo& node) {
  return DescribeNode(
      {NodeId{ToInteger(node.host)}, std::string(GetHostAddress(node.peer.address))});
}

std::string FormatHosts(const HostList& hosts) {
  const auto last = std::next(hosts.begin(), std::min(std::ssize(hosts), kMaxListedHosts));
  return fmt::format(
      "{}{}", fmt::join(hosts.begin(), last, ", "),
      last == hosts.end() ? "" : fmt::format(" and {} more", std::distance(last, hosts.end())));
}

// Returns why `node` cannot take part, or an empty string.
std::string DescribeDefect(const ClusterReport& cluster, const NodeInfo& node) {
  const auto entry = cluster.reports.find(node.peer.id);
  if (entry == cluster.reports.end()) {
    return IsNodeSuperseded(cluster.nodes, node)
               ? "replaced by another node at its address (remove its id with --dead)"
               : "no answer (start the node, or remove it with --dead)";
  }
  const wire::NodeReport& report = entry->second;
  if (ClusterVersion{report.supported_cluster_version()} < kLatestClusterVersion) {
    return fmt::format("release {} (upgrade the node)", report.version());
  }
  if (report.has_no_cluster_id())
    return "not joined (restart the node with a running member in --join)";
  return "";
}

Status CheckNodesAreUpgraded(const ClusterReport& cluster) {
  std::map<std::string, HostList> hosts_by_defect;
  for (const auto& [id, node] : cluster.nodes) {
    if (node.mode >= NodeMode::kRemoved) continue;
    const std::string defect = DescribeDefect(cluster, node);
    if (!defect.empty()) hosts_by_defect[defect].insert(DescribeHost(node));
  }
  if (hosts_by_defect.empty()) return Status::Ok();
  std::vector<std::string> descriptions;
  descriptions.reserve(hosts_by_defect.size());
  for (const auto& [defect, hosts] : hosts_by_defect) {
    descriptions.push_back(fmt::format("{}: {}", defect, FormatHosts(hosts)));
  }
  return MakeStatus(StatusCode::kUnavailable, "{}", fmt::join(descriptions, "; "));
}

// Returns what keeps the nodes from having saved `stage`, or an empty string.
std::string DescribeUnsavedStage(const ClusterReport& cluster, UpgradeStage stage) {
  HostList hosts;
  for (const auto& [id, report] : cluster.reports) {
    const NodeInfo& node = cluster.nodes.at(id);
    const UpgradeState saved{ClusterVersion{report.required_cluster_version()},
                             ClusterVersion{report.published_cluster_version()}};
    if (node.mode >= NodeMode::kRemoved || saved.GetStage(kLatestClusterVersion) >= stage) continue;
    hosts.insert(report.upgrade_error().empty()
                     ? DescribeHost(node)
                     : fmt::format("{} ({})", DescribeHost(node), report.upgrade_error()));
  }
  return hosts.empty() ? "" : "the file `identity` is not saved on " + FormatHosts(hosts);
}

// A node that only another one knows, because it has just joined, may be of the previous release.
std::string DescribeUnknownNodes(const ClusterReport& cluster, std::uint64_t node_list_digest) {
  for (const auto& [id, report] : cluster.reports) {
    const NodeInfo& node = cluster.nodes.at(id);
    if (node.mode >= NodeMode::kRemoved || report.node_list_digest() == node_list_digest) continue;
    return DescribeHost(node) + " knows other nodes than this node does";
  }
  return "";
}

// A group without a quorum logs the version once it has one.
std::string DescribeUnloggedGroup(const ClusterReport& cluster) {
  for (const auto& [id, group] : cluster.groups) {
    const wire::ReplicaReport& leader = group.GetBestReplica();
    if (group.IsAvailable() && ClusterVersion{leader.cluster_version()} < kLatestClusterVersion) {
      return fmt::format("group {} has not logged the cluster version", FormatHexId(id));
    }
  }
  return "";
}

}  // namespace

Result<UpgradeStep> PlanUpgradeStep(const ClusterReport& cluster, std::uint64_t node_list_digest) {
  if (Status status = CheckNodesAreUpgraded(cluster); !status.ok()) return MakeError(status);
  if (std::string cause = DescribeUnknownNodes(cluster, node_list_digest); !cause.empty()) {
    return UpgradeStep{UpgradeStage::kReversible, std::move(cause)};
  }
  for (const UpgradeStage stage : {UpgradeStage::kPrepared, UpgradeStage::kFinalized}) {
    if (std::string cause = DescribeUnsavedStage(cluster, stage); !cause.empty()) {
      return UpgradeStep{stage, std::move(cause)};
    }
  }
  return UpgradeStep{UpgradeStage::kFinalized, DescribeUnloggedGroup(cluster)};
}

}  // namespace rpstore::admin
