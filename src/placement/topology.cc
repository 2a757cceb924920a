#include "placement/topology.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace rpstore::placement {
namespace {

constexpr double kMassFailureFraction = 0.2;

std::size_t GetCount(const NodeCounts& counts, NodeId node) {
  const auto found = counts.find(node);
  return found == counts.end() ? 0 : found->second;
}

// The slack keeps the loss and return of a few nodes from retiring and founding groups.
std::size_t GetMaxGroupCount(std::size_t node_count) {
  return kGroupsPerNode * (node_count + 1) + node_count / 8;
}

}  // namespace

bool IsEligible(const NodeMap& nodes, NodeId node) {
  const auto found = nodes.find(node);
  return found != nodes.end() && IsEligible(found->second);
}

const Peer* FindMember(const std::vector<Peer>& members, NodeId node) {
  const auto found = std::find_if(members.begin(), members.end(),
                                  [node](const Peer& member) { return member.id == node; });
  return found == members.end() ? nullptr : &*found;
}

std::size_t Topology::GetMembershipCount(NodeId node) const {
  return GetCount(membership_counts, node);
}

std::size_t Topology::GetLeaderCount(NodeId node) const { return GetCount(leader_counts, node); }

Topology ComputeTopology(const NodeMap& nodes, const GroupMap& groups) {
  Topology topology;
  topology.membership_counts.reserve(nodes.size());
  topology.leader_counts.reserve(nodes.size());
  for (const auto& [group, route] : groups) {
    ++topology.leader_counts[route.leader];
    for (const Peer& member : route.members) ++topology.membership_counts[member.id];
  }
  std::size_t down_member_count = 0;
  absl::flat_hash_set<HostId> down_hosts;
  absl::flat_hash_set<HostId> hosts;
  std::size_t membership_count = 0;
  for (const auto& [id, node] : nodes) {
    if (IsEligible(node)) {
      ++topology.eligible_node_count;
      hosts.insert(node.host);
      membership_count += topology.GetMembershipCount(id);
    } else if (node.mode == NodeMode::kActive && topology.GetMembershipCount(id) > 0) {
      ++down_member_count;
      down_hosts.insert(node.host);
      hosts.insert(node.host);
    }
  }
  topology.mean_membership_count = static_cast<double>(membership_count) /
                                   std::max<std::size_t>(topology.eligible_node_count, 1);
  const std::size_t node_count = topology.eligible_node_count + down_member_count;
  topology.is_mass_failure =
      down_hosts.size() > 1 && down_hosts.size() > kMassFailureFraction * hosts.size();
  for (const auto& [group, route] : groups) {
    if (topology.retained_groups.size() < GetMaxGroupCount(node_count)) {
      topology.retained_groups.push_back(group);
    } else {
      topology.surplus_groups.insert(group);
    }
  }
  return topology;
}

}  // namespace rpstore::placement
