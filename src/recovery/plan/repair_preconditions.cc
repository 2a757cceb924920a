#include "recovery/plan/repair_preconditions.h"

#include <absl/algorithm/container.h>

namespace rpstore::admin {
namespace {

const wire::ReplicaReport* FindReplica(const wire::NodeReport& report, GroupId group) {
  for (const wire::ReplicaReport& replica : report.replicas()) {
    if (GroupId{replica.route().group()} == group) return &replica;
  }
  return nullptr;
}

// A change that resolves a handoff or two owners concerns keys that an available group stores.
const OwnershipChange* FindAffectedChange(const wire::ReplicaReport& replica, bool is_available,
                                          const std::deque<OwnershipChange>& changes) {
  for (const std::uint32_t index : replica.stored_region_indexes()) {
    if (index < changes.size() && (!is_available || changes[index].request.command().has_adopt())) {
      return &changes[index];
    }
  }
  return nullptr;
}

bool IsBeingBootstrapped(const ClusterReport& cluster, GroupId group) {
  const auto unlisted = cluster.unlisted_groups.find(group);
  return unlisted != cluster.unlisted_groups.end() && !unlisted->second.route.members.empty() &&
         !unlisted->second.has_had_leader;
}

// Returns an empty string if `replica` permits `changes`. It is null if its state is not open.
std::string DescribeStoredKeys(const wire::ReplicaReport* replica, bool is_available,
                               const std::deque<OwnershipChange>& changes) {
  if (replica != nullptr) {
    if (const OwnershipChange* change = FindAffectedChange(*replica, is_available, changes)) {
      return "stores keys of " + change->region.ToString();
    }
    if (replica->retired() || replica->applied_index() >= replica->last_index()) return "";
  }
  // Closed files and unapplied entries may hold any bucket that the group has had.
  return is_available ? "" : "may store records";
}

}  // namespace

// A voter that was only superseded or removed could return with its disk, and serve the ranges that
// the command recreates. An unresponsive host could be a member of a newer route.
RepairGroups SelectRepairGroups(const ClusterReport& cluster) {
  RepairGroups groups{.live = cluster.SelectAllGroups()};
  if (!cluster.ListUnresponsiveHosts().empty()) return groups;
  const auto may_return = [&](NodeId voter) { return MayReturn(cluster.GetNodeState(voter)); };
  for (const auto& [id, group] : cluster.groups) {
    if (group.state != QuorumState::kOrphaned || absl::c_any_of(group.possible_voters, may_return))
      continue;
    groups.live.erase(id);
    groups.lost_routes.push_back(group.route);
  }
  return groups;
}

std::optional<std::string> FindStoredCopy(const ClusterReport& cluster,
                                          const GroupSelection& available_groups,
                                          const std::deque<OwnershipChange>& changes) {
  for (const auto& [node, report] : cluster.reports) {
    if (cluster.GetNodeState(node) == NodeState::kExiting) continue;
    for (const std::uint64_t id : report.held_groups()) {
      const GroupId group{id};
      if (cluster.retired_groups.contains(group) || IsBeingBootstrapped(cluster, group)) continue;
      const bool is_available = available_groups.contains(group);
      const std::string keys =
          DescribeStoredKeys(FindReplica(report, group), is_available, changes);
      if (keys.empty()) continue;
      return fmt::format(
          "{} {} in a replica of group {}, which {}", DescribeNode(cluster.nodes.at(node).peer),
          keys, FormatHexId(group),
          is_available ? "no longer owns them. Repeat the command once the replica has caught up"
                       : "has no quorum. To recover it, run `rpstore node remove --dead "
                         "--accept-data-loss` with the lost nodes. To discard it, stop this node "
                         "and name it too");
    }
  }
  return std::nullopt;
}

}  // namespace rpstore::admin
