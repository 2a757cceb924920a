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
std::string DescribeObstacle(const ClusterReport& survey, const NodeInfo& node) {
  const auto entry = survey.reports.find(node.peer.id);
  if (entry == survey.reports.end()) {
    return IsNodeSuperseded(survey.nodes, node)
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

Status CheckNodesAreUpgraded(const ClusterReport& survey) {
  std::map<std::string, HostList> hosts_by_obstacle;
  for (const auto& [id, node] : survey.nodes) {
    if (node.mode >= NodeMode::kRemoved) continue;
    const std::string obstacle = DescribeObstacle(survey, node);
    if (!obstacle.empty()) hosts_by_obstacle[obstacle].insert(DescribeHost(node));
  }
  if (hosts_by_obstacle.empty()) return Status::Ok();
  std::vector<std::string> descriptions;
  descriptions.reserve(hosts_by_obstacle.size());
  for (const auto& [obstacle, hosts] : hosts_by_obstacle) {
    descriptions.push_back(fmt::format("{}: {}", obstacle, FormatHosts(hosts)));
  }
  return MakeStatus(StatusCode::kUnavailable, "{}", fmt::join(descriptions, "; "));
}

// Returns what keeps the nodes from having saved `stage`, or an empty string.
std::string DescribeUnsavedStage(const ClusterReport& survey, UpgradeStage stage) {
  HostList hosts;
  for (const auto& [id, report] : survey.reports) {
    const NodeInfo& node = survey.nodes.at(id);
    if (node.mode >= NodeMode::kRemoved || report.upgrade_stage() >= ToInteger(stage)) continue;
    hosts.insert(report.upgrade_error().empty()
                     ? DescribeHost(node)
                     : fmt::format("{} ({})", DescribeHost(node), report.upgrade_error()));
  }
  return hosts.empty() ? "" : "the file `identity` is not saved on " + FormatHosts(hosts);
}

// A node that only another one knows, because it has just joined, may be of the previous release.
std::string DescribeUnknownNodes(const ClusterReport& survey, std::uint64_t node_list_digest) {
  for (const auto& [id, report] : survey.reports) {
    const NodeInfo& node = survey.nodes.at(id);
    if (node.mode >= NodeMode::kRemoved || report.node_list_digest() == node_list_digest) continue;
    return DescribeHost(node) + " knows other nodes than this node does";
  }
  return "";
}

// A group without a quorum logs the version once it has one.
std::string DescribeUnloggedGroup(const ClusterReport& survey) {
  for (const auto& [id, group] : survey.groups) {
    const wire::ReplicaReport& leader = group.GetBestReplica();
    if (group.IsAvailable() && ClusterVersion{leader.cluster_version()} < kLatestClusterVersion) {
      return fmt::format("group {} has not logged the cluster version", FormatHexId(id));
    }
  }
  return "";
}

}  // namespace

Result<UpgradeStep> PlanUpgradeStep(const ClusterReport& survey, std::uint64_t node_list_digest) {
  if (Status status = CheckNodesAreUpgraded(survey); !status.ok()) return MakeError(status);
  if (std::string cause = DescribeUnknownNodes(survey, node_list_digest); !cause.empty()) {
    return UpgradeStep{UpgradeStage::kReversible, std::move(cause)};
  }
  for (const UpgradeStage stage : {UpgradeStage::kPrepared, UpgradeStage::kFinalized}) {
    if (std::string cause = DescribeUnsavedStage(survey, stage); !cause.empty()) {
      return UpgradeStep{stage, std::move(cause)};
    }
  }
  return UpgradeStep{UpgradeStage::kFinalized, DescribeUnloggedGroup(survey)};
}

}  // namespace rpstore::admin
