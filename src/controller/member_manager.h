#pragma once

#include <map>
#include <optional>
#include <set>

#include "controller/controller_context.h"

namespace rpstore {

// Changes the members of this node's groups. A leader replaces members that are silent, stalled,
// superseded, draining, dead or short of disk space. A node with too many memberships, or in a zone
// that its group already has, asks to be replaced in one group at a time. Either way the new member
// is asked first, and refuses while it is receiving other replicas, which limits the rate of
// rebuilds.
class MemberManager {
 public:
  explicit MemberManager(ControllerContext& context);

  // Called every second.
  void RunRound();

 private:
  enum class ReplaceReason : std::uint8_t { kFailure, kDrain, kStall, kDiskPressure, kBalance };

  struct Repair {
    GroupRoute route;
    NodeId leaving{};
    ReplaceReason reason = ReplaceReason::kFailure;
  };

  struct Replacement {
    Peer peer;
    std::size_t membership_limit = 0;
  };

  void FenceDeadMembers(Replica& replica, const ReplicaStatus& status);
  Status NominateReplica(const wire::NominationRequest& request);
  void RecordDownMembers(const ReplicaStatus& status);
  // A new leader restarts its count of a member's silence, so gossip may know a longer time.
  Duration GetDowntime(const MemberStatus& member) const;
  // Returns the member that most needs replacing, or zero.
  NodeId FindMemberToReplace(const ReplicaStatus& status);
  // Returns a voter that has answered without progress for `replace-after`, or zero.
  NodeId FindStalledMember(const ReplicaStatus& status) const;
  // Returns a running follower whose disk is filling up, or zero.
  NodeId FindMemberWithDiskPressure(const ReplicaStatus& status) const;
  // Prefers a node without a fault or a recent refusal, even one with kMaxMembershipsPerNode
  // memberships unless the group `is_surplus`. After a refusal of the group for lack of space, it
  // first tries the nodes whose gossiped headroom suffices.
  std::optional<Replacement> FindReplacement(const Repair& repair, bool is_surplus,
                                             bool requires_headroom);
  // Does nothing unless a replacement has at most `max_pressure`.
  void StartRepair(const Repair& repair, DiskPressure max_pressure);
  void LeaveOneGroup();
  // Runs `on_accepted` if `node` agrees to take a replica of `group`, which may raise its disk
  // pressure to `max_pressure`.
  void OfferReplica(GroupId group, const Peer& node, std::size_t membership_limit,
                    DiskPressure max_pressure, Task on_accepted);
  void RecordRefusal(GroupId group, NodeId node, const Status& status);
  std::uint64_t GetReplicaBytes(GroupId group) const;
  Status AdmitReplica(const wire::ReplicaOffer& offer);
  void RenewDiskReservations();
  // Does nothing if the group's members are no longer those of `route_version`.
  void ReplaceMember(GroupId group, std::uint64_t route_version, NodeId leaving,
                     const Peer& replacement, ReplaceReason reason);

  ControllerContext& context_;
  std::set<GroupId> offering_groups_;
  std::set<GroupId> unfenced_groups_;  // Their last attempt to fence a dead member failed.
  // The accepted offers whose replicas have not appeared yet, with their expiry times.
  std::map<GroupId, TimePoint> reservations_;
  // When each node last refused a replica, other than for being busy, or did not answer the offer.
  std::map<NodeId, TimePoint> refusal_times_;
  // When a replica of each group was last refused for lack of space.
  std::map<GroupId, TimePoint> space_refusal_times_;
  // When gossip first reported each member down that it still reports so.
  std::map<NodeId, TimePoint> down_times_;
  TimePoint next_balancing_time_;
  TimePoint next_warning_time_;
};

}  // namespace rpstore
