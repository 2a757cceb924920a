#include "admin/node_names.h"

#include <algorithm>
#include <set>

#include "runtime/address.h"

namespace rpstore::admin {
namespace {

// Returns the suffix "/N" of a loop's address, which outlasts a change of its host's address, or
// the whole address if it has none.
std::string_view GetLoopSuffix(std::string_view address) {
  const std::string_view suffix = address.substr(GetHostAddress(address).size());
  return suffix.empty() ? address : suffix;
}

// Returns whether `node` is not the first loop of its host, and another loop of that host has its
// index. Unlike IsNodeSuperseded, that also holds while the host is stopped, or after it has moved.
bool HasSiblingWithSameIndex(const ClusterReport& cluster, const NodeInfo& node) {
  return ToInteger(node.peer.id) != ToInteger(node.host) &&
         std::ranges::any_of(cluster.nodes, [&node](const auto& entry) {
           return entry.first != node.peer.id && entry.second.host == node.host &&
                  GetLoopSuffix(entry.second.peer.address) == GetLoopSuffix(node.peer.address);
         });
}

// Returns the event loops of the hosts that `name` denotes. A node that lost its disk shares its
// address with its successor. An address names the host that is up if `prefer_up`, and otherwise
// those that are down. A host is up if any of its loops answered. Without `prefer_up`, the id of a
// loop that its host has replaced names only that loop. With it, dead loops and those of a
// removed host that is down come last.
NodeSet ResolveName(const ClusterReport& cluster, const std::string& name, bool prefer_up) {
  std::set<HostId> matching_hosts;
  std::set<HostId> up_hosts;
  for (const auto& [id, node] : cluster.nodes) {
    if (GetHostAddress(node.peer.address) == GetHostAddress(name) ||
        FormatHexId(node.host) == name || FormatHexId(id) == name) {
      matching_hosts.insert(node.host);
    }
    if (cluster.reports.contains(id)) up_hosts.insert(node.host);
  }
  NodeSet preferred;
  NodeSet others;
  NodeSet departed;
  for (const auto& [id, node] : cluster.nodes) {
    if (!matching_hosts.contains(node.host)) continue;
    const bool is_host_up = up_hosts.contains(node.host);
    if (!prefer_up && FormatHexId(id) == name &&
        ((is_host_up && IsNodeSuperseded(cluster.nodes, node)) ||
         HasSiblingWithSameIndex(cluster, node))) {
      return {id};
    }
    const bool has_departed =
        prefer_up && node.mode >= (is_host_up ? NodeMode::kDead : NodeMode::kRemoved);
    (has_departed ? departed : is_host_up == prefer_up ? preferred : others).insert(id);
  }
  return !preferred.empty() ? preferred : !others.empty() ? others : departed;
}

// A forced recovery may have to be repeated after gossip has forgotten some of the named nodes.
NodeSet FindDeadNodesAt(const std::map<NodeId, NodeInfo>& forgotten, const std::string& address) {
  NodeSet nodes;
  for (const auto& [id, node] : forgotten) {
    if (GetHostAddress(node.peer.address) == GetHostAddress(address) &&
        node.mode >= NodeMode::kDead) {
      nodes.insert(id);
    }
  }
  return nodes;
}

}  // namespace

// Only its id, or its host's, names a forgotten node that is not dead.
Result<NodeSet> ResolveNodes(const ClusterReport& cluster, const std::vector<std::string>& names,
                             bool prefer_up) {
  const auto forgotten = prefer_up ? std::map<NodeId, NodeInfo>() : cluster.forgotten_nodes;
  NodeSet resolved;
  for (const std::string& name : names) {
    NodeSet nodes = ResolveName(cluster, name, prefer_up);
    for (const auto& [id, node] : forgotten) {
      if (FormatHexId(id) == name || FormatHexId(node.host) == name) nodes.insert(id);
    }
    if (nodes.empty()) nodes = FindDeadNodesAt(forgotten, name);
    if (nodes.empty()) {
      return MakeError(StatusCode::kNotFound,
                       "no node has the address or id \"{}\"; `rpstore status` lists them", name);
    }
    resolved.merge(nodes);
  }
  return resolved;
}

Status CheckRunningNodesAreKnown(const ClusterReport& cluster,
                                 std::map<std::string, std::string> running_nodes,
                                 const std::string& own_address) {
  for (const auto& [id, state] : cluster.node_states) {
    if (state != NodeState::kRestartable) running_nodes.erase(FormatHexId(id));
  }
  if (running_nodes.empty()) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "node {} is running at {} and may hold the newest copy of a range, but {} has "
                    "not heard from it; nothing was changed. Repeat the command once they reach "
                    "each other",
                    running_nodes.begin()->first, running_nodes.begin()->second, own_address);
}

}  // namespace rpstore::admin
