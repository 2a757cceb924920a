#include "controller/route_collector.h"

#include <utility>

#include "cluster_report/cluster_collector.h"
#include "cluster_report/node_report.h"

namespace rpstore {
namespace {

// Far longer than gossip needs to replace the route after an ordinary change of members.
constexpr Duration kCollectionInterval = std::chrono::seconds(5);

}  // namespace

RouteCollector::RouteCollector(ControllerContext& context)
    : context_(context),
      timer_(context.runtime.ScheduleRepeating(kCollectionInterval, [this] { CollectRoutes(); })) {}

void RouteCollector::CollectRoutes() {
  const std::set<GroupId> previous = std::exchange(previous_candidates_, {});
  std::set<GroupId> candidates;
  for (const GroupId group : ListAbsentGroups(context_)) {
    if (!context_.groups.HasTombstone(group)) continue;
    previous_candidates_.insert(group);
    if (previous.contains(group)) candidates.insert(group);
  }
  if (candidates.empty()) return;
  CollectClusterReport(context_,
                       context_.Guard([this, candidates](const ClusterReportPointer& cluster) {
                         for (const auto& [id, group] : cluster->groups) {
                           if (!candidates.contains(id) || group.state != QuorumState::kOrphaned)
                             continue;
                           // A forced recovery finds a remaining learner only through the route.
                           if (group.recovery_node != NodeId{}) continue;
                           context_.membership.WithdrawGroup(group.route);
                           context_.runtime.HitProbe("lifecycle.route_withdrawn");
                         }
                       }));
}

}  // namespace rpstore
