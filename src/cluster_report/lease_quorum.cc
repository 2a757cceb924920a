#include "cluster_report/lease_quorum.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <map>

#include "lease/lease_holder.h"
#include "runtime/address.h"

namespace rpstore {

bool WouldLeasesExpire(const ClusterReport& cluster,
                       absl::FunctionRef<bool(const NodeInfo&)> is_stopped) {
  std::set<std::string_view> hosts;  // By address, so that a replaced disk counts once.
  std::set<std::string_view> running_hosts;
  bool has_holder = false;
  for (const auto& [id, group] : cluster.groups) {
    for (const Peer& member : group.route.members) {
      const NodeInfo& node = cluster.nodes.at(member.id);
      if (node.mode >= NodeMode::kRemoved) continue;
      hosts.insert(GetHostAddress(node.peer.address));
      if (is_stopped(node)) continue;
      running_hosts.insert(GetHostAddress(node.peer.address));
      const auto report = cluster.reports.find(member.id);
      has_holder |= report != cluster.reports.end() &&
                    report->second.lease_state() == wire::NodeReport::LEASE_HELD;
    }
  }
  return has_holder && running_hosts.size() <= LeaseHolder::CountRequiredGrants(hosts.size());
}

bool WouldNextRenewalFail(const ClusterReport& cluster,
                          absl::FunctionRef<bool(const NodeInfo&)> is_stopped) {
  std::set<HostId> running_hosts;
  std::set<HostId> drained_hosts;
  for (const auto& [id, node] : cluster.nodes) {
    if (!is_stopped(node)) running_hosts.insert(node.host);
    if (node.mode == NodeMode::kDraining) drained_hosts.insert(node.host);
  }
  for (const auto& [id, group] : cluster.groups) {
    for (const auto& [voter, host] : group.voter_hosts) drained_hosts.erase(host);
  }
  return absl::c_any_of(cluster.reports, [&](const auto& entry) {
    const auto& [id, report] = entry;
    const NodeInfo& node = cluster.nodes.at(id);
    if (report.lease_state() != wire::NodeReport::LEASE_HELD || is_stopped(node) ||
        node.mode >= NodeMode::kRemoved) {
      return false;
    }
    const auto count_among = [&counted = report.lease_hosts()](const std::set<HostId>& hosts) {
      return static_cast<std::size_t>(absl::c_count_if(
          counted, [&](std::uint64_t host) { return hosts.contains(HostId{host}); }));
    };
    return count_among(running_hosts) <
           LeaseHolder::CountRequiredGrants(report.lease_hosts().size() + 1,
                                            count_among(drained_hosts));
  });
}

// Only the zone with the most hosts in groups can have half of them. With three such hosts, the
// drained ones count too.
std::optional<std::string> FindZoneNeededForLeases(const ClusterReport& cluster) {
  std::map<std::string, std::set<std::string_view>> hosts_by_zone;
  for (const auto& [id, group] : cluster.groups) {
    for (const Peer& member : group.route.members) {
      const NodeInfo& node = cluster.nodes.at(member.id);
      if (node.mode >= NodeMode::kRemoved) continue;
      hosts_by_zone[node.zone].insert(GetHostAddress(node.peer.address));
    }
  }
  const auto largest = std::ranges::max_element(
      hosts_by_zone, {}, [](const auto& entry) { return entry.second.size(); });
  for (const auto& entry : hosts_by_zone) {
    const auto is_in_zone = [&](const NodeInfo& node) { return node.zone == entry.first; };
    if ((&entry == &*largest && WouldLeasesExpire(cluster, is_in_zone)) ||
        (hosts_by_zone.size() < LeaseHolder::kMinHostCount &&
         WouldNextRenewalFail(cluster, is_in_zone))) {
      return entry.first;
    }
  }
  return {};
}

bool MayKeepLease(const ClusterReport& cluster, const NodeInfo& node, const NodeSet& dead_nodes) {
  const LeaseQuorum& quorum = node.lease_quorum;
  std::set<HostId> responsive_hosts = {node.host};
  for (const auto& [id, report] : cluster.reports) {
    responsive_hosts.insert(cluster.nodes.at(id).host);
  }
  std::set<HostId> grantors(quorum.hosts.begin(), quorum.hosts.end());
  std::set<HostId> counted_hosts = grantors;
  for (const auto& [id, state] : cluster.node_states) {
    const NodeInfo& other = cluster.GetNode(id);
    const bool is_forgotten_removal =
        other.mode == NodeMode::kRemoved && !cluster.nodes.contains(id);
    if (quorum.hosts.empty() && !is_forgotten_removal) grantors.insert(other.host);
    if (other.mode >= NodeMode::kRemoved && !dead_nodes.contains(id))
      counted_hosts.erase(other.host);
  }
  std::erase_if(grantors, [&](HostId host) { return responsive_hosts.contains(host); });
  return grantors.size() >= quorum.grant_count ||
         (!quorum.hosts.empty() &&
          grantors.size() >= LeaseHolder::CountRequiredGrants(counted_hosts.size() + 1));
}

}  // namespace rpstore
