#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "placement/balance.h"

// Which follower should take over a leadership.
namespace rpstore::placement {

// A node that has given a leadership away because of congestion takes hardly any for this long.
inline constexpr Duration kLeadershipHoldOffTime = std::chrono::minutes(2);

enum class TransferReason : std::uint8_t {
  kIneligible,  // See MayLead.
  kCongestion,
  kSlowdown,     // The leader is congested by a load that it has recently sustained with slack.
  kLeaderCount,  // The target leads at least two groups fewer.
};

inline bool IsForCongestion(TransferReason reason) {
  return reason == TransferReason::kCongestion || reason == TransferReason::kSlowdown;
}

struct LeaderTransfer {
  GroupId group{};
  NodeId target{};
  LoadChanges changes;
  // Of the old or the new leader, whichever has more. With kSlowdown, of the old one.
  double resulting_load = 0;
  TransferReason reason = TransferReason::kLeaderCount;
};

// Only a follower can be replaced, so a node with disk pressure should not lead.
inline bool MayLead(const NodeMap& nodes, NodeId node) {
  return IsEligible(nodes, node) && !HasDiskPressure(nodes.at(node));
}

// Returns whether `node` has been saturated for longer than a spread takes, unlike the cluster.
bool IsLastinglySaturated(const LoadModel& model, NodeId node);

// Returns the transfer of `group` to the least loaded acceptable one of `successors`, if there is a
// TransferReason. A leadership cannot move back and forth: a transfer by count lowers the sum of
// the squared counts and skips a node that has stalled, and a node that has shed a leadership takes
// one only from an ineligible node, or from a much busier one that leads more or has less load than
// would explain its saturation. `is_slowed` is the condition of kSlowdown.
std::optional<LeaderTransfer> PlanTransfer(const LoadModel& model, const Topology& topology,
                                           const GroupLoad& group,
                                           const std::vector<NodeId>& successors, bool is_slowed);

// Returns by how much the election timeout must grow to outlast the stalls that are common among
// `nodes`. It is zero unless several nodes stall, so that one faulty node slows no failover.
Duration ComputeStallAllowance(const NodeMap& nodes);

}  // namespace rpstore::placement
