#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "client/scan/coverage.h"
#include "client/scan/replica_selector.h"
#include "protocol/interval_counter.h"

namespace rpstore::client {

struct PlannedRequest {
  std::uint64_t id = 0;
  Peer target;
  Epoch epoch{};
  bool is_miss = false;
  bool is_stripe = false;
  bool is_repeated = true;  // All its regions are retried or hedged.
  bool accepts_redirect = false;
  // The maxima over the histories of its regions.
  std::uint32_t forward_count = 0;
  std::uint32_t hedge_count = 0;
  std::uint64_t min_limit = 0;
  std::vector<KeyRegion> regions;                      // In scan order, with disjoint ranges.
  absl::InlinedVector<GroupId, 2> leader_read_groups;  // `target` was chosen as their leader.
  GroupId group{};                                     // The owner of the first region.
  std::optional<wire::ReadPosition> read_position;     // Only for a stripe.
  NodeId silent_node{};                                // Whose request this one hedges.
  IntervalCounter interval_counter;                    // Of `regions`.

  // Returns how many round trips in sequence the reply needs at least.
  int CountRoundTrips() const {
    if (is_miss) return accepts_redirect ? 2 : 3;
    return read_position || !leader_read_groups.empty() ? 1 : 2;
  }
};

struct SpareCapacity {
  // Set if a healthy replica could get the request at once: the lowest
  // ReplicaSelector::GetHedgeDelayFactor of those.
  std::optional<double> delay_factor;
  // For a stripe: when such a replica will have been idle for as long as its slowest stripe took.
  // If the client's link is the limit, the other replicas finish before that.
  TimePoint takeover_time = TimePoint::max();
};

// Turns the queued segments of one scan into requests: cuts them by the image, chooses a replica
// for each, and gathers those of one node. Performs no I/O.
class RequestPlanner {
 public:
  // An established client is expected to have, or to reuse, connections to many nodes.
  RequestPlanner(ScanCoverage& coverage, const ClusterView& view, const ReplicaSelector& replicas,
                 bool is_client_established, bool has_limit, std::uint64_t rotation)
      : coverage_(coverage),
        view_(view),
        replicas_(replicas),
        is_client_established_(is_client_established),
        has_limit_(has_limit),
        rotation_(rotation) {}

  // Fits the queued `segment` to its first owner and marks it as requested. A stripe stays queued
  // until a replica has few enough pending. Within a round, call it in the order of the coverage.
  void PlanSegment(const ScanSegment& segment);
  // Ends the round.
  std::vector<PlannedRequest> TakeRequests();
  // Call it when `request` is answered, has failed or is abandoned.
  void FinishRequest(const PlannedRequest& request, bool is_redirected = false);
  void RecordStripeReply(NodeId node, TimePoint send_time, TimePoint reply_time);
  // Returns what the replicas other than `slow_node` could do for `request`.
  SpareCapacity FindSpareCapacity(const PlannedRequest& request, NodeId slow_node) const;
  // Between these two calls, which nest, `node` gets a stripe only if the scan would stall.
  void SuspendStripes(NodeId node);
  void ResumeStripes(NodeId node);
  std::size_t planned_count() const { return requests_.size(); }
  // Includes those of the current round.
  std::size_t pending_miss_count() const { return pending_miss_count_; }

 private:
  struct ReplicaState {
    int pending_stripe_count = 0;
    int suspension_count = 0;
    TimePoint stripe_reply_time;  // The latest.
    Duration max_stripe_duration{};
  };

  bool AllowsLeaderRead() const;
  // Returns the request of this round to `node` that `region` can join, or nullptr.
  PlannedRequest* FindJoinableRequest(NodeId node, const KeyRegion& region);
  // `leader` may be nullptr.
  const Peer* ChooseFirstReplica(const ScanSegment& segment, GroupId group, const Peer* leader);
  // Returns nullptr if the stripe must wait.
  const Peer* ChooseStripeReplica(const ScanSegment& segment, GroupId group);
  PlannedRequest& AddToRequest(const ScanSegment& segment, const OwnerHint& owner,
                               const Peer& target);

  ScanCoverage& coverage_;
  const ClusterView& view_;
  const ReplicaSelector& replicas_;
  const bool is_client_established_;
  const bool has_limit_;
  const std::uint64_t rotation_;
  std::uint64_t next_request_id_ = 1;
  std::uint64_t redirect_count_ = 0;
  std::size_t pending_miss_count_ = 0;
  absl::flat_hash_map<NodeId, ReplicaState> replica_states_;

  // Of the current round.
  std::vector<PlannedRequest> requests_;
  absl::flat_hash_map<NodeId, std::size_t> joinable_indexes_;  // Into `requests_`.
  absl::flat_hash_set<GroupId> busy_groups_;  // No replica of these accepts another stripe.
};

}  // namespace rpstore::client
