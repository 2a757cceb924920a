#include "cluster_report/lease_quorum.h"

#include <absl/algorithm/container.h>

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
  for (const auto& [id, node] : cluster.nodes) {
    if (!is_stopped(node)) running_hosts.insert(node.host);
  }
  return absl::c_any_of(cluster.reports, [&](const auto& entry) {
    const auto& [id, report] = entry;
    const NodeInfo& node = cluster.nodes.at(id);
    if (report.lease_state() != wire::NodeReport::LEASE_HELD || is_stopped(node) ||
        node.mode >= NodeMode::kRemoved) {
      return false;
    }
    const std::size_t grantor_count =
        absl::c_count_if(report.lease_hosts(),
                         [&](std::uint64_t host) { return running_hosts.contains(HostId{host}); });
    return grantor_count < LeaseHolder::CountRequiredGrants(report.lease_hosts().size() + 1);
  });
}

}  // namespace rpstore
