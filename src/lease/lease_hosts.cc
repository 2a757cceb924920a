#include "lease/lease_hosts.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "lease/lease_holder.h"
#include "runtime/address.h"

namespace rpstore {
namespace {

bool IsOtherMember(const Membership& membership, const NodeInfo& node) {
  return node.host != membership.self().host && node.mode < NodeMode::kRemoved;
}

// The id of a host is that of its first event loop, whose mode the others share.
NodeId GetFirstLoop(HostId host) { return NodeId{ToInteger(host)}; }

NodeMode GetHostMode(const Membership& membership, HostId host) {
  return membership.GetNodeMode(GetFirstLoop(host));
}

std::size_t CountActiveHosts(const Membership& membership, const std::set<HostId>& hosts) {
  return absl::c_count_if(
      hosts, [&](HostId host) { return GetHostMode(membership, host) == NodeMode::kActive; });
}

// With fewer active ones, `hosts` predate the drain, and lack the hosts that took over its
// replicas.
bool NeedsDrainedHosts(const Membership& membership, const std::set<HostId>& hosts) {
  return CountActiveHosts(membership, hosts) + 2 == LeaseHolder::kMinHostCount;
}

bool MayServe(const Membership& membership, const NodeInfo& node) {
  return node.mode == NodeMode::kActive && !membership.IsNodeSuspected(node.peer.id);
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

void EraseHostsInGroups(const Membership& membership, std::set<HostId>& hosts) {
  if (hosts.empty()) return;
  const auto is_selected = [&](const NodeInfo& node) { return hosts.contains(node.host); };
  for (const HostId host : FindHostsInGroups(membership, is_selected)) hosts.erase(host);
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
  next_hosts.merge(FindHostsInGroups(membership, [&](const NodeInfo& node) {
    return !next_hosts.contains(node.host) &&
           (hosts.contains(node.host) || MayServe(membership, node));
  }));
  next_hosts = DropReplacedHosts(membership, next_hosts);
  if (!NeedsDrainedHosts(membership, next_hosts)) return next_hosts;
  for (const HostId host : ListDrainedHosts(membership)) {
    if (!membership.IsNodeSuspected(GetFirstLoop(host))) next_hosts.insert(host);
  }
  return next_hosts;
}

std::set<HostId> ListDrainedHosts(const Membership& membership) {
  std::set<HostId> hosts;
  for (const auto& [id, node] : membership.nodes()) {
    if (IsOtherMember(membership, node) && node.mode == NodeMode::kDraining)
      hosts.insert(node.host);
  }
  EraseHostsInGroups(membership, hosts);
  return hosts;
}

std::set<HostId> ListReleasedHosts(const Membership& membership, const std::set<HostId>& hosts) {
  std::set<HostId> released;
  for (const HostId host : hosts) {
    if (GetHostMode(membership, host) != NodeMode::kActive) released.insert(host);
  }
  EraseHostsInGroups(membership, released);
  if (NeedsDrainedHosts(membership, hosts)) {
    std::erase_if(released, [&](HostId host) {
      return GetHostMode(membership, host) == NodeMode::kDraining;
    });
  }
  return released;
}

std::set<HostId> ListExcludedHosts(const Membership& membership, const std::set<HostId>& hosts) {
  std::set<HostId> excluded;
  std::set<HostId> serving;
  for (const auto& [id, node] : membership.nodes()) {
    if (!IsOtherMember(membership, node)) continue;
    const bool is_counted = node.mode == NodeMode::kActive && hosts.contains(node.host);
    (is_counted || MayServe(membership, node) ? serving : excluded).insert(node.host);
  }
  for (const HostId host : serving) excluded.erase(host);
  EraseHostsInGroups(membership, excluded);
  return excluded;
}

LeaseQuorum ComputeLeaseQuorum(const Membership& membership, const std::set<HostId>& hosts) {
  LeaseQuorum quorum{static_cast<std::uint32_t>(LeaseHolder::CountRequiredGrants(
      hosts.size() + 1, hosts.size() - CountActiveHosts(membership, hosts)))};
  if (quorum.grant_count > 0 && quorum.grant_count < LeaseHolder::kMaxGrantCount &&
      hosts.size() <= 2 * LeaseHolder::kMaxGrantCount) {
    quorum.hosts.assign(hosts.begin(), hosts.end());
  }
  return quorum;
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
