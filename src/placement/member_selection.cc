#include "placement/member_selection.h"

#include <algorithm>
#include <string_view>
#include <tuple>
#include <utility>

#include "base/checksum.h"

namespace rpstore::placement {
namespace {

// The width of the random term added to a candidate's membership count.
constexpr double kRepairNoise = 4;
constexpr double kBalancingNoise = 1;

// Lower is better.
struct CandidateRank {
  bool is_full = false;
  bool has_disk_fault = false;
  bool has_stalled = false;
  DiskPressure disk_pressure = DiskPressure::kNone;
  std::size_t zone_conflicts = 0;
  bool has_slow_syncs = false;
  double memberships = 0;
  auto GetKey() const {
    return std::tie(is_full, has_disk_fault, has_stalled, disk_pressure, zone_conflicts,
                    has_slow_syncs, memberships);
  }
  bool operator<(const CandidateRank& other) const { return GetKey() < other.GetKey(); }
};

using NodeList = std::vector<const NodeInfo*>;

NodeList ListRemainingMembers(const NodeMap& nodes, const std::vector<Peer>& members,
                              NodeId leaving) {
  NodeList remaining;
  for (const Peer& member : members) {
    const auto node = nodes.find(member.id);
    if (member.id != leaving && node != nodes.end()) remaining.push_back(&node->second);
  }
  return remaining;
}

std::size_t CountZoneConflicts(const NodeInfo& node, const NodeList& members) {
  return std::count_if(members.begin(), members.end(),
                       [&node](const NodeInfo* member) { return member->zone == node.zone; });
}

// Returns the first of the best `candidates` that may join `members`, or nullptr.
template <typename CountFunction>
const NodeInfo* SelectBest(const NodeList& candidates, const NodeList& members,
                           const Topology& topology, std::size_t membership_limit,
                           const std::set<NodeId>& stalled_nodes, CountFunction adjust_count) {
  const NodeInfo* best = nullptr;
  CandidateRank best_rank;
  const auto is_unconfirmed = [&topology](const NodeInfo* node) {
    return topology.unconfirmed_nodes.contains(node->peer.id);
  };
  const bool has_unconfirmed_member = std::any_of(members.begin(), members.end(), is_unconfirmed);
  for (const NodeInfo* node : candidates) {
    const std::size_t count = topology.GetMembershipCount(node->peer.id);
    const auto shares_host = [node](const NodeInfo* member) { return member->host == node->host; };
    if (count >= membership_limit || (has_unconfirmed_member && is_unconfirmed(node)) ||
        std::any_of(members.begin(), members.end(), shares_host)) {
      continue;
    }
    // Among stalled nodes, a fast one that always refuses must not keep out a slow one that works.
    const bool has_stalled = stalled_nodes.contains(node->peer.id);
    const CandidateRank rank{node->load.disk_pressure == DiskPressure::kFull,
                             node->load.has_disk_fault,
                             has_stalled,
                             node->load.disk_pressure,
                             CountZoneConflicts(*node, members),
                             node->load.has_slow_syncs && !has_stalled,
                             adjust_count(count)};
    if (best == nullptr || rank < best_rank) std::tie(best, best_rank) = std::pair(node, rank);
  }
  return best;
}

// Orders the eligible nodes pseudo-randomly, with the nodes of each zone evenly spaced.
NodeList BuildRing(const NodeMap& nodes, std::uint64_t ordinal) {
  const std::string salt = std::to_string(ordinal);
  std::map<std::string_view, std::map<std::uint64_t, const NodeInfo*>> zones;
  for (const auto& [id, node] : nodes) {
    if (IsEligible(node)) zones[node.zone][ComputeChecksum(salt, ToInteger(id))] = &node;
  }
  std::multimap<double, const NodeInfo*> positions;
  for (const auto& [zone, members] : zones) {
    double rank = 0.5;
    for (const auto& [hash, node] : members) positions.emplace(rank++ / members.size(), node);
  }
  NodeList ring;
  for (const auto& [position, node] : positions) ring.push_back(node);
  return ring;
}

const NodeInfo* SelectRandomizedReplacement(const NodeMap& nodes, const Topology& topology,
                                            const std::vector<Peer>& members, NodeId leaving,
                                            double noise, std::mt19937_64& random,
                                            std::uint64_t replica_bytes,
                                            std::size_t membership_limit = kMaxMembershipsPerNode,
                                            const std::set<NodeId>& stalled_nodes = {}) {
  NodeList candidates;
  for (const auto& [id, node] : nodes) {
    if (IsEligible(node) && FindMember(members, id) == nullptr &&
        HasRoomForReplicas(node.load.disk_headroom_bytes, replica_bytes)) {
      candidates.push_back(&node);
    }
  }
  std::uniform_real_distribution<> distribution(0, noise);
  return SelectBest(candidates, ListRemainingMembers(nodes, members, leaving), topology,
                    membership_limit, stalled_nodes,
                    [&](std::size_t count) { return count + distribution(random); });
}

}  // namespace

bool HasGroupOfFastHosts(const NodeMap& nodes) {
  std::set<HostId> hosts;
  for (const auto& [id, node] : nodes) {
    if (IsEligible(node) && !node.load.has_slow_syncs) hosts.insert(node.host);
  }
  return hosts.size() >= kReplicasPerGroup;
}

std::vector<Peer> SelectFoundingMembers(const NodeMap& nodes, const Topology& topology,
                                        NodeId founder, std::uint64_t ordinal) {
  NodeList members = {&nodes.at(founder)};
  NodeList ring = BuildRing(nodes, ordinal);
  std::rotate(ring.begin(), std::find(ring.begin(), ring.end(), members[0]), ring.end());
  std::vector<Peer> peers = {members[0]->peer};
  while (members.size() < kReplicasPerGroup) {
    const NodeInfo* next =
        SelectBest(ring, members, topology, kMaxMembershipsPerNode, {}, [](std::size_t count) {
          return static_cast<double>(std::max(count + 1, kMembershipsPerNode));
        });
    if (next == nullptr) return {};
    members.push_back(next);
    peers.push_back(next->peer);
  }
  return peers;
}

std::optional<Peer> SelectReplacement(const NodeMap& nodes, const Topology& topology,
                                      const std::vector<Peer>& members, NodeId leaving,
                                      std::mt19937_64& random, std::size_t membership_limit,
                                      const std::set<NodeId>& stalled_nodes,
                                      std::uint64_t replica_bytes) {
  const NodeInfo* node =
      SelectRandomizedReplacement(nodes, topology, members, leaving, kRepairNoise, random,
                                  replica_bytes, membership_limit, stalled_nodes);
  return node == nullptr ? std::nullopt : std::optional(node->peer);
}

std::optional<Peer> SelectBalancingReplacement(const NodeMap& nodes, const Topology& topology,
                                               const std::vector<Peer>& members, NodeId leaving,
                                               std::mt19937_64& random,
                                               std::uint64_t replica_bytes) {
  const NodeInfo* node = SelectRandomizedReplacement(nodes, topology, members, leaving,
                                                     kBalancingNoise, random, replica_bytes);
  if (node == nullptr || HasDiskPressure(*node) || node->load.has_disk_fault) return std::nullopt;
  if (node->load.has_slow_syncs && !nodes.at(leaving).load.has_slow_syncs) return std::nullopt;
  const NodeList remaining = ListRemainingMembers(nodes, members, leaving);
  const std::size_t old_conflicts = CountZoneConflicts(nodes.at(leaving), remaining);
  const std::size_t new_conflicts = CountZoneConflicts(*node, remaining);
  const std::size_t count = topology.GetMembershipCount(leaving);
  const bool evens_counts = count > topology.mean_membership_count &&
                            count >= topology.GetMembershipCount(node->peer.id) + 2;
  if (new_conflicts < old_conflicts || (new_conflicts == old_conflicts && evens_counts)) {
    return node->peer;
  }
  return std::nullopt;
}

}  // namespace rpstore::placement
