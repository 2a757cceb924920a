#include "placement/unconfirmed_nodes.h"

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string_view>

#include "runtime/address.h"

namespace rpstore::placement {

std::vector<UnconfirmedNode> ListUnconfirmedNodes(const Membership& membership) {
  const std::vector<NodeInfo> forgotten_nodes = membership.ListForgottenNodes();
  absl::flat_hash_map<std::string_view, std::vector<const NodeInfo*>> nodes_by_address;
  absl::flat_hash_map<NodeId, const NodeInfo*> nodes_by_id;
  absl::flat_hash_map<HostId, std::set<NodeId>> predecessors_by_host;
  const auto add_node = [&](const NodeInfo& node) {
    if (membership.GetNodeMode(node.peer.id) >= NodeMode::kRemoved) return;
    nodes_by_address[GetHostAddress(node.peer.address)].push_back(&node);
    nodes_by_id[node.peer.id] = &node;
    for (const NodeId id : node.predecessors) predecessors_by_host[node.host].insert(id);
  };
  for (const NodeInfo& node : forgotten_nodes) add_node(node);
  for (const auto& [id, node] : membership.nodes()) add_node(node);

  std::vector<UnconfirmedNode> unconfirmed_nodes;
  for (const auto& [id, node] : membership.nodes()) {
    for (const NodeInfo* other : nodes_by_address[GetHostAddress(node.peer.address)]) {
      // The event loops of one host share its address, apart from their suffixes.
      if (other->peer.id != id &&
          (other->host != node.host || other->peer.address == node.peer.address)) {
        unconfirmed_nodes.push_back({node, *other});
      }
    }
    for (const NodeId predecessor : predecessors_by_host[node.host]) {
      const NodeInfo* other = nodes_by_id[predecessor];
      if (other != nullptr &&
          GetHostAddress(other->peer.address) != GetHostAddress(node.peer.address)) {
        unconfirmed_nodes.push_back({node, *other});
      }
    }
  }
  return unconfirmed_nodes;
}

std::vector<NodeInfo> ListNodesWithoutVolumes(const Membership& membership) {
  // Together with one unconfirmed node, this many can form a group.
  constexpr std::size_t kMinPersistentHostCount = 2;
  // Compatibility with 0.7.0: its nodes do not report an ephemeral directory.
  if (!membership.version_gate().IsEnabled(ClusterVersion::kRelease08)) return {};
  std::set<HostId> persistent_hosts;
  std::vector<NodeInfo> nodes;
  for (const auto& [id, node] : membership.nodes()) {
    if (node.mode >= NodeMode::kRemoved) continue;
    if (node.has_ephemeral_directory) {
      nodes.push_back(node);
    } else if (node.mode == NodeMode::kActive &&
               persistent_hosts.size() < kMinPersistentHostCount) {
      persistent_hosts.insert(node.host);
    }
  }
  if (persistent_hosts.size() < kMinPersistentHostCount) return {};
  return nodes;
}

}  // namespace rpstore::placement
