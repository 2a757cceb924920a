#pragma once

#include <optional>
#include <vector>

#include "placement/balance.h"

// Which follower should take over a leadership.
namespace rpstore::placement {

struct LeaderTransfer {
  GroupId group{};
  NodeId target{};
  LoadChanges changes;
  double resulting_load = 0;  // Of the old or the new leader, whichever has more.
};

// Only a follower can be replaced, so a node with disk pressure should not lead.
inline bool MayLead(const NodeMap& nodes, NodeId node) {
  return IsEligible(nodes, node) && !HasDiskPressure(nodes.at(node));
}

// Returns the transfer of `group` to the least loaded of `successors`, if that is a clear gain or
// the leader may not lead.
std::optional<LeaderTransfer> PlanTransfer(const LoadModel& model, const Topology& topology,
                                           const GroupLoad& group,
                                           const std::vector<NodeId>& successors);

}  // namespace rpstore::placement
