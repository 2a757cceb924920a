#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <vector>

#include "membership/membership.h"

namespace rpstore::placement {

using NodeMap = std::map<NodeId, NodeInfo>;
using GroupMap = std::map<GroupId, GroupRoute>;
using NodeCounts = absl::flat_hash_map<NodeId, std::size_t>;

inline constexpr std::size_t kReplicasPerGroup = 3;
inline constexpr std::size_t kGroupsPerNode = 2;
inline constexpr std::size_t kMembershipsPerNode = kReplicasPerGroup * kGroupsPerNode;

// Returns whether `node` may be given replicas, leaderships and buckets.
inline bool IsEligible(const NodeInfo& node) { return node.up && node.mode == NodeMode::kActive; }
// Returns false for a node that is not in `nodes`.
bool IsEligible(const NodeMap& nodes, NodeId node);
inline bool HasDiskPressure(const NodeInfo& node) {
  return node.load.disk_pressure != DiskPressure::kNone;
}
// Returns nullptr if `node` is not one of `members`.
const Peer* FindMember(const std::vector<Peer>& members, NodeId node);

// Figures derived from the gossiped nodes and groups. Nodes with equal views derive equal figures,
// so they agree on the surplus groups without coordination.
struct Topology {
  NodeCounts membership_counts;
  NodeCounts leader_counts;
  std::size_t eligible_node_count = 0;
  // Above this, a node gives a membership away.
  double mean_membership_count = 0;
  // So many members are down that a partition or a zone outage is likelier than lost machines.
  bool is_mass_failure = false;
  // The groups beyond what the nodes should run. They hand off their buckets and retire.
  std::set<GroupId> surplus_groups;
  std::vector<GroupId> retained_groups;  // All the others, ascending.
  // See UnconfirmedNode. ComputeTopology leaves it empty.
  std::set<NodeId> unconfirmed_nodes;

  std::size_t GetMembershipCount(NodeId node) const;
  std::size_t GetLeaderCount(NodeId node) const;
};

Topology ComputeTopology(const NodeMap& nodes, const GroupMap& groups);

}  // namespace rpstore::placement
