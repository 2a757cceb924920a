#pragma once

#include <optional>
#include <vector>

#include "placement/load_model.h"

// When a node transfers a leadership, and to which follower.
namespace rpstore::placement {

struct LedGroup {
  GroupId group{};
  std::vector<NodeId> followers;  // The voters that have caught up.
  double load = 0;
};

struct LeaderTransfer {
  GroupId group{};
  NodeId target{};
  bool operator==(const LeaderTransfer&) const = default;
};

// Returns the one of `followers` that should take over from `leader` in a group with
// `group_load`, or zero for none. Leaderships are spread by count, but kept off nodes
// that would have to shed them.
NodeId SelectNewLeader(const LoadModel& model, const Topology& topology, NodeId leader,
                       const std::vector<NodeId>& followers, double group_load);

// Returns whether the load of `node` would saturate it in a cluster whose mean node is 80% busy.
// The capacity of a node is unknown, so any rate qualifies that is measured precisely enough.
bool HasExcessLoad(const LoadModel& model, NodeId node);

// Returns the transfer of one of `groups` that leaves the lowest load on the busier of `leader` and
// the target, if any is a clear gain. Unless `may_unbalance_counts`, the target must lead fewer
// groups than `leader`.
std::optional<LeaderTransfer> SelectLeadershipToShed(const LoadModel& model,
                                                     const Topology& topology, NodeId leader,
                                                     const std::vector<LedGroup>& groups,
                                                     bool may_unbalance_counts);

}  // namespace rpstore::placement
