#include "cluster_report/cluster_report.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "runtime/address.h"

namespace rpstore {
namespace {

std::multiset<std::string> ListHostAddresses(const std::vector<NodeInfo>& nodes) {
  std::set<HostId> hosts;
  std::multiset<std::string> addresses;
  for (const NodeInfo& node : nodes) {
    if (hosts.insert(node.host).second) addresses.emplace(GetHostAddress(node.peer.address));
  }
  return addresses;
}

template <typename Predicate>
std::vector<NodeInfo> SelectNodes(const ClusterReport& cluster, Predicate predicate) {
  std::vector<NodeInfo> selected;
  for (const auto& [id, state] : cluster.node_states) {
    if (predicate(state)) selected.push_back(cluster.GetNode(id));
  }
  return selected;
}

}  // namespace

std::vector<std::string> DescribeNodes(const std::vector<NodeInfo>& nodes) {
  std::vector<std::string> descriptions;
  descriptions.reserve(nodes.size());
  for (const NodeInfo& node : nodes) descriptions.push_back(DescribeNode(node.peer));
  return descriptions;
}

std::string_view GetQuorumStateName(QuorumState state) {
  static constexpr std::array kNames = {"available",     "orphaned", "awaits_forced_recovery",
                                        "awaits_voters", "electing", "awaits_restart_confirmation"};
  return kNames.at(ToInteger(state));
}

// A replica lists its voters exactly while it lacks a leader with a quorum.
bool HasQuorum(const wire::ReplicaReport& replica) {
  return replica.leader() && replica.latest_voters().empty();
}

const wire::ReplicaReport& GroupReport::GetBestReplica() const {
  return replicas.empty() ? wire::ReplicaReport::default_instance() : replicas.front();
}

const wire::ReplicaReport* GroupReport::FindReplica(NodeId node) const {
  for (const wire::ReplicaReport& replica : replicas) {
    if (NodeId{replica.node()} == node) return &replica;
  }
  return nullptr;
}

std::vector<std::string> GroupReport::ListAddresses() const {
  std::vector<std::string> addresses;
  for (const Peer& member : route.members) {
    addresses.insert(member.id == route.leader ? addresses.begin() : addresses.end(),
                     member.address);
  }
  return addresses;
}

bool GroupReport::IsHealthy(NodeId node) const {
  const wire::ReplicaReport* replica = FindReplica(node);
  const auto& lagging = GetBestReplica().lagging_members();
  return replica != nullptr && replica->verified() && !replica->damaged() &&
         std::count(lagging.begin(), lagging.end(), ToInteger(node)) == 0;
}

bool GroupReport::IsUnderReplicated() const {
  std::set<HostId> hosts;
  for (const Peer& member : route.members) {
    if (IsHealthy(member.id)) hosts.insert(voter_hosts.at(member.id));
  }
  return hosts.size() < 3;
}

std::string GroupReport::DescribeWait(std::string_view fallback) const {
  std::vector<std::string> missing;
  for (const Peer& member : route.members) {
    if (FindReplica(member.id) != nullptr) continue;
    missing.push_back(DescribeNode(member));
  }
  if (blocking_dead_voter != NodeId{}) {
    missing.push_back(fmt::format("`rpstore node remove --dead --accept-data-loss {}`",
                                  FormatHexId(blocking_dead_voter)));
  }
  if (!missing.empty()) return fmt::to_string(fmt::join(missing, ", "));
  if (!fallback.empty()) return std::string(fallback);
  return GetBestReplica().waiting_for().empty() ? "an election" : GetBestReplica().waiting_for();
}

const NodeInfo& ClusterReport::GetNode(NodeId node) const {
  return (nodes.contains(node) ? nodes : forgotten_nodes).at(node);
}

std::vector<NodeInfo> ClusterReport::ListLostNodes() const { return SelectNodes(*this, IsLost); }

std::vector<NodeInfo> ClusterReport::ListNodes(NodeState state) const {
  return SelectNodes(*this, [state](NodeState actual) { return actual == state; });
}

std::multiset<std::string> ClusterReport::ListUnresponsiveHosts(
    const NodeSet& excluded_nodes) const {
  std::vector<NodeInfo> unresponsive = ListNodes(NodeState::kUnresponsive);
  std::erase_if(unresponsive,
                [&](const NodeInfo& node) { return excluded_nodes.contains(node.peer.id); });
  return ListHostAddresses(unresponsive);
}

std::multiset<std::string> ClusterReport::ListHostsThatMayReturn() const {
  std::multiset<std::string> hosts = ListUnresponsiveHosts();
  // A removed node keeps its files, so a forced recovery may have nominated it since.
  hosts.merge(ListHostAddresses(ListNodes(NodeState::kRestartable)));
  return hosts;
}

GroupSelection ClusterReport::SelectAllGroups() const {
  GroupSelection selection;
  for (const auto& [id, group] : groups) selection.emplace_hint(selection.end(), id, &group);
  return selection;
}

GroupSelection ClusterReport::SelectAvailableGroups() const {
  GroupSelection selection = SelectAllGroups();
  std::erase_if(selection, [](const auto& entry) { return !entry.second->IsAvailable(); });
  return selection;
}

bool ClusterReport::HasWithheldRange() const {
  return absl::c_any_of(
      groups, [](const auto& entry) { return !entry.second.GetBestReplica().withheld().empty(); });
}

ClusterReportPointer IncludeUnlistedGroups(ClusterReportPointer cluster) {
  if (cluster->unlisted_groups.empty()) return cluster;
  auto extended = std::make_shared<ClusterReport>(*cluster);
  for (auto& [id, group] : std::exchange(extended->unlisted_groups, {})) {
    (group.has_had_leader ? extended->groups : extended->unlisted_groups)
        .emplace(id, std::move(group));
  }
  return extended;
}

}  // namespace rpstore
