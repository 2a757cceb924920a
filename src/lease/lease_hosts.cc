#include "lease/lease_hosts.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "runtime/address.h"

namespace rpstore {
namespace {

bool IsOtherMember(const Membership& membership, const NodeInfo& node) {
  return node.host != membership.self().host && node.mode < NodeMode::kRemoved;
}

// Returns the other hosts that have a selected event loop in a gossiped route. Reads the routes
// only if a loop is selected.
std::set<HostId> FindHostsInGroups(const Membership& membership,
                                   absl::FunctionRef<bool(const NodeInfo&)> is_selected) {
  absl::flat_hash_map<NodeId, HostId> selected;
  for (const auto& [id, node] : membership.nodes()) {
    if (IsOtherMember(membership, node) && is_selected(node)) selected[id] = node.host;
  }
  std::set<HostId> hosts;
  if (selected.empty()) return hosts;
  for (const auto& [group, route] : membership.groups()) {
    for (const Peer& member : route.members) {
      const auto entry = selected.find(member.id);
      if (entry != selected.end()) hosts.insert(entry->second);
    }
  }
  return hosts;
}

// Keeps one of the `hosts` that share an address, if possible one that is up. A machine whose disk
// was replaced would otherwise count as two failures when it is down.
std::set<HostId> DropReplacedHosts(const Membership& membership, const std::set<HostId>& hosts) {
  absl::flat_hash_map<std::string_view, const NodeInfo*> nodes_by_address;
  nodes_by_address[GetHostAddress(membership.self().peer.address)] = &membership.self();
  for (const auto& [id, node] : membership.nodes()) {
    if (!hosts.contains(node.host)) continue;
    const NodeInfo*& kept = nodes_by_address[GetHostAddress(node.peer.address)];
    if (kept == nullptr || (node.up && !kept->up)) kept = &node;
  }
  std::set<HostId> kept_hosts;
  for (const auto& [address, node] : nodes_by_address) kept_hosts.insert(node->host);
  kept_hosts.erase(membership.self().host);
  return kept_hosts;
}

}  // namespace

std::set<HostId> ListKnownHosts(const Membership& membership) {
  std::set<HostId> hosts;
  for (const auto& [id, node] : membership.nodes()) {
    if (IsOtherMember(membership, node)) hosts.insert(node.host);
  }
  return DropReplacedHosts(membership, hosts);
}

std::set<HostId> SelectNextHosts(const Membership& membership, const std::set<HostId>& hosts) {
  std::set<HostId> next_hosts;
  for (const auto& [id, node] : membership.nodes()) {
    if (node.up && hosts.contains(node.host)) next_hosts.insert(node.host);
  }
  next_hosts.merge(FindHostsInGroups(
      membership, [&](const NodeInfo& node) { return !next_hosts.contains(node.host); }));
  return DropReplacedHosts(membership, next_hosts);
}

// The id of a host is that of its first event loop, whose mode the others share.
std::set<HostId> ListReleasedHosts(const Membership& membership, const std::set<HostId>& hosts) {
  std::set<HostId> released;
  for (const HostId host : hosts) {
    if (membership.GetNodeMode(NodeId{ToInteger(host)}) != NodeMode::kActive) released.insert(host);
  }
  if (released.empty()) return released;
  for (const HostId host : FindHostsInGroups(
           membership, [&](const NodeInfo& node) { return released.contains(node.host); })) {
    released.erase(host);
  }
  return released;
}

std::vector<const NodeInfo*> ListGrantors(const Membership& membership) {
  const auto& nodes = membership.nodes();
  std::vector<const NodeInfo*> loops;
  auto next = nodes.find(membership.self().peer.id);
  for (std::size_t count = 1; count < nodes.size(); ++count) {
    if (++next == nodes.end()) next = nodes.begin();
    if (IsOtherMember(membership, next->second)) loops.push_back(&next->second);
  }
  absl::c_stable_partition(loops, [](const NodeInfo* node) { return node->up; });
  absl::flat_hash_set<HostId> hosts;
  std::erase_if(loops, [&](const NodeInfo* node) { return !hosts.insert(node->host).second; });
  return loops;
}

}  // namespace rpstore
