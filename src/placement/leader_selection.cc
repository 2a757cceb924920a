#include "placement/leader_selection.h"

#include <algorithm>
#include <utility>

namespace rpstore::placement {
namespace {

// Each leadership counts as this much load, so that idle groups are balanced too.
constexpr double kLoadPerLeadership = kMinPartLoad;
// A target must stay below this fraction of the leader's load, so that noise cannot move it back.
constexpr double kMaxSuccessorLoadFraction = 0.85;

}  // namespace

std::optional<LeaderTransfer> PlanTransfer(const LoadModel& model, const Topology& topology,
                                           const GroupLoad& group,
                                           const std::vector<NodeId>& successors) {
  const NodeMap& nodes = model.nodes();
  const NodeId leader = group.route.leader;
  const bool may_stay = MayLead(nodes, leader);
  // A hot group makes any leader hot, and a transfer stalls its many clients.
  if (may_stay && model.means().IsHot(group.rates)) return std::nullopt;
  const auto get_load = [&](NodeId node) {
    return model.GetLoad(node) + kLoadPerLeadership * topology.GetLeaderCount(node);
  };
  const auto get_rank = [&](NodeId node) {
    return std::pair(!MayLead(nodes, node), get_load(node));
  };
  const double moved_load = group.rates.GetLeaderLoad() - group.rates.GetFollowerLoad();
  const auto is_acceptable = [&](NodeId node) {
    if (!IsEligible(nodes, leader)) return IsEligible(nodes, node);
    return MayLead(nodes, node) &&
           (!may_stay || (topology.GetLeaderCount(node) < topology.GetLeaderCount(leader) &&
                          get_load(node) + kLoadPerLeadership + moved_load <
                              kMaxSuccessorLoadFraction * get_load(leader)));
  };
  std::optional<NodeId> target;
  for (const NodeId node : successors) {
    if (is_acceptable(node) && (!target || get_rank(node) < get_rank(*target))) target = node;
  }
  if (!target) return std::nullopt;
  return LeaderTransfer{group.route.group,
                        *target,
                        {{leader, -moved_load}, {*target, moved_load}},
                        std::max(get_load(leader) - moved_load, get_load(*target) + moved_load)};
}

}  // namespace rpstore::placement
