#pragma once

#include <optional>
#include <random>
#include <set>
#include <vector>

#include "placement/load_model.h"

namespace rpstore::placement {

// The members of a group are always on distinct hosts, and in distinct zones whenever a node of an
// unused zone is eligible and has fewer than kMaxMembershipsPerNode memberships. At most one is
// an UnconfirmedNode, so discarding all their directories costs a group one replica.
inline constexpr std::size_t kMaxMembershipsPerNode = 4 * kMembershipsPerNode;
// Applies instead if a group that is not surplus finds no replacement below that. With unequal
// thread counts, the loops of the small processes reach the other limit while the cluster is
// healthy.
inline constexpr std::size_t kMaxRepairMembershipsPerNode = 16 * kMaxMembershipsPerNode;

// Returns whether the eligible nodes without slow syncs suffice for a group.
bool HasGroupOfFastHosts(const NodeMap& nodes);

// Returns `founder` and two more members for its group number `ordinal`, or an empty vector if
// there are no three hosts. Members are consecutive on a ring that depends only on `nodes` and
// `ordinal`, so nodes that all found groups at once receive equal numbers of memberships.
std::vector<Peer> SelectFoundingMembers(const NodeMap& nodes, const Topology& topology,
                                        NodeId founder, std::uint64_t ordinal);

// Returns a node to replace `leaving` in `members`. Nodes with few memberships are likelier, but
// not certain, because the groups of a failed node all choose at once. A node with a disk fault,
// and then one of `stalled_nodes`, ranks after all others that have space. Slow syncs count after
// the zone, and before the memberships. A node that has no room for `replica_bytes` is not chosen.
std::optional<Peer> SelectReplacement(const NodeMap& nodes, const Topology& topology,
                                      const std::vector<Peer>& members, NodeId leaving,
                                      std::mt19937_64& random,
                                      std::size_t membership_limit = kMaxMembershipsPerNode,
                                      const std::set<NodeId>& stalled_nodes = {},
                                      std::uint64_t replica_bytes = 0);

// Returns a node to replace the healthy member `leaving`, if that adds a zone to the group or
// evens out the membership counts, and the node has room for `replica_bytes` and is not slower.
std::optional<Peer> SelectBalancingReplacement(const NodeMap& nodes, const Topology& topology,
                                               const std::vector<Peer>& members, NodeId leaving,
                                               std::mt19937_64& random,
                                               std::uint64_t replica_bytes = 0);

// Returns whether a node can take replicas of `replica_bytes`, and compact them, without coming
// under disk pressure, which would move them away again.
inline bool HasRoomForReplicas(std::uint64_t headroom_bytes, std::uint64_t replica_bytes) {
  return headroom_bytes >= 2 * replica_bytes;
}

}  // namespace rpstore::placement
