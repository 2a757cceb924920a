#include "server/survey/lease_quorum.h"

#include "server/lease/lease_holder.h"

namespace rpstore {

bool WouldLeasesExpire(const ClusterSurvey& survey,
                       absl::FunctionRef<bool(const NodeInfo&)> is_stopped) {
  std::set<HostId> hosts;
  std::set<HostId> running_hosts;
  bool has_holder = false;
  for (const auto& [id, group] : survey.groups) {
    for (const Peer& member : group.route.members) {
      const NodeInfo& node = survey.nodes.at(member.id);
      if (node.mode >= NodeMode::kRemoved) continue;
      hosts.insert(node.host);
      if (is_stopped(node)) continue;
      running_hosts.insert(node.host);
      const auto report = survey.reports.find(member.id);
      has_holder |= report != survey.reports.end() &&
                    report->second.lease_state() == wire::NodeReport::LEASE_HELD;
    }
  }
  return has_holder && running_hosts.size() <= LeaseHolder::CountRequiredGrants(hosts.size());
}

}  // namespace rpstore
