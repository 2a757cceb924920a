#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>

#include "client/cluster_view.h"

namespace rpstore::client {

// Chooses the replicas that a client reads from, by their health and by the load signal in their
// replies. The pointers that it returns are valid until the view changes.
class ReplicaSelector {
 public:
  using PeerList = absl::InlinedVector<const Peer*, 3>;

  ReplicaSelector(Runtime& runtime, const ClusterView& view, const NodeHealth& health)
      : runtime_(runtime), view_(view), health_(health), follower_rotation_(runtime.random()()) {}

  void RecordLoad(NodeId node, const wire::ReplyHeader& header);

  // A request counts as overdue until the result is destroyed, or its node answers one promptly.
  [[nodiscard]] std::shared_ptr<void> RecordOverdueRequest(GroupId group, NodeId node);
  void RecordPromptReply(GroupId group, NodeId node);
  // Returns whether a member of `group` is saturated, and each one has an overdue request. A
  // further request would then only queue behind those.
  bool IsGroupBacklogged(GroupId group) const;

  // Returns the equally good recipients of a request for `group`, at least one. `rotation` selects
  // the first.
  PeerList ListReplicas(GroupId group, const RetryState& retry, std::uint64_t rotation) const;
  // Returns the members of `group`, other than `slow_node`, that are not suspected.
  PeerList ListSpareReplicas(GroupId group, NodeId slow_node) const;
  // Returns how many times longer than usual a request waits before `node` gets an early hedge of
  // it. At a busy node, a duplicate delays other requests, which are then hedged too.
  double GetHedgeDelayFactor(NodeId node) const;
  // Returns whether `node` has just answered, and was saturated.
  bool IsSaturated(NodeId node) const;
  // Returns the leader of `group` if the hints allow a leader read, and otherwise nullptr.
  const Peer* FindReadableLeader(GroupId group) const;
  // Returns the follower that the client usually asks for a term check if `rank` is 0, and the
  // other if it is 1. Requires FindReadableLeader.
  const Peer& ChooseFollower(GroupId group, std::uint64_t rank) const;

 private:
  struct LoadSample {
    std::uint32_t idle_percent = 0;
    TimePoint expiry_time;
  };

  // Returns nullopt if `node` has no recent sample.
  std::optional<std::uint32_t> FindIdlePercent(NodeId node) const;
  // Whether `node` is expected to take over twice as long as `other`.
  bool IsMuchSlower(NodeId node, NodeId other) const;

  const Runtime& runtime_;
  const ClusterView& view_;
  const NodeHealth& health_;
  const std::uint64_t follower_rotation_;
  absl::flat_hash_map<NodeId, LoadSample> samples_;
  absl::flat_hash_map<std::pair<GroupId, NodeId>, std::weak_ptr<void>> overdue_requests_;
};

}  // namespace rpstore::client
