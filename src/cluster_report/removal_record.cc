#include "cluster_report/removal_record.h"

#include <absl/algorithm/container.h>

#include "cluster_report/dead_leases.h"
#include "cluster_report/removal_record.pb.h"
#include "lease/lease_grantor.h"

namespace rpstore {
namespace {

const GroupReport* FindAvailableGroup(const ClusterReport& cluster, GroupId id) {
  const auto group = cluster.groups.find(id);
  return group != cluster.groups.end() && group->second.IsAvailable() ? &group->second : nullptr;
}

}  // namespace

std::optional<std::string> MakeRemovalRecord(const ClusterReport& cluster, const NodeSet& nodes) {
  const auto is_dead = [&](NodeId node) {
    return nodes.contains(node) || cluster.nodes.at(node).mode >= NodeMode::kDead;
  };
  const auto is_named = [&](const NodeInfo& node) { return nodes.contains(node.peer.id); };
  if (!cluster.ListUnresponsiveHosts(nodes).empty() ||
      !absl::c_all_of(cluster.ListNodes(NodeState::kRestartable), is_named)) {
    return std::nullopt;
  }

  std::set<GroupId> groups;
  for (const auto& [node, report] : cluster.reports) {
    if (is_dead(node)) continue;
    // A node that has not finalized the upgrade, or has not joined, reports no digest.
    if (!report.has_dead_nodes_digest() || report.dead_nodes_digest() != cluster.dead_nodes_digest)
      return std::nullopt;
    for (const std::uint64_t id : report.held_groups()) {
      const GroupReport* group = FindAvailableGroup(cluster, GroupId{id});
      if (group == nullptr || absl::c_any_of(group->possible_voters, is_dead))
        groups.insert(GroupId{id});
    }
  }
  wire::RemovalRecord record;
  record.set_dead_nodes_digest(ComputeDeadNodesDigest(cluster, nodes));
  for (const GroupId group : groups) record.add_groups(ToInteger(group));
  return record.SerializeAsString();
}

std::set<GroupId> ListRecordedGroups(const RemovalRecordEntry& entry) {
  std::set<GroupId> groups;
  if (wire::RemovalRecord record; record.ParseFromString(entry.bytes)) {
    for (const std::uint64_t id : record.groups()) groups.insert(GroupId{id});
  }
  return groups;
}

bool DoesRecordExcuseOneHost(const ClusterReport& cluster, const RemovalRecordEntry& entry) {
  // An unresponsive host cannot report its grants, but has made none to a dead node since the
  // record.
  wire::RemovalRecord record;
  if (entry.age < kGrantLifetime || !record.ParseFromString(entry.bytes) ||
      record.dead_nodes_digest() != cluster.dead_nodes_digest) {
    return false;
  }
  return absl::c_all_of(record.groups(), [&](std::uint64_t id) {
    return FindAvailableGroup(cluster, GroupId{id}) != nullptr ||
           cluster.retired_groups.contains(GroupId{id});
  });
}

}  // namespace rpstore
