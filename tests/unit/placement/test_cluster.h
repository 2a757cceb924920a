#pragma once

#include <fmt/core.h>

#include "placement/member_selection.h"

namespace rpstore::placement {

// A gossiped view for tests. Node i has id i and host i, starting at 1.
struct TestCluster {
  explicit TestCluster(std::uint64_t node_count, std::uint64_t zone_count = 1) {
    for (std::uint64_t id = 1; id <= node_count; ++id) {
      nodes[NodeId{id}] = {.peer = {NodeId{id}, fmt::format("node{}", id)},
                           .host = HostId{id},
                           .zone = fmt::format("zone{}", id % zone_count)};
    }
  }

  NodeInfo& GetNode(std::uint64_t id) { return nodes.at(NodeId{id}); }
  Topology GetTopology() const { return ComputeTopology(nodes, groups); }

  std::vector<Peer> ListPeers(std::initializer_list<std::uint64_t> ids) {
    std::vector<Peer> peers;
    for (const std::uint64_t id : ids) peers.push_back(GetNode(id).peer);
    return peers;
  }

  // The first of `members` leads.
  const GroupRoute& AddGroup(const std::vector<Peer>& members) {
    const GroupId group{groups.size() + 1};
    return groups[group] = {group, 1, members, members.at(0).id};
  }

  // Every node founds its groups without seeing those of the others.
  void FoundGroupsAtOnce() {
    const Topology topology = GetTopology();
    for (const auto& [id, node] : nodes) {
      for (std::uint64_t ordinal = 0; ordinal < kGroupsPerNode; ++ordinal) {
        AddGroup(SelectFoundingMembers(nodes, topology, id, ordinal));
      }
    }
  }

  NodeMap nodes;
  GroupMap groups;
  std::mt19937_64 random{1};
};

}  // namespace rpstore::placement
