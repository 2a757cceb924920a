#include "client/scan/replica_selector.h"

#include <absl/algorithm/container.h>

namespace rpstore::client {
namespace {

constexpr std::uint64_t kReplicaCount = 3;
constexpr std::size_t kMaxSamples = 4096;
// An avoided node is tried again after this long.
constexpr Duration kSampleLifetime = std::chrono::seconds(2);
constexpr Duration kRoundTripTime = std::chrono::milliseconds(1);

}  // namespace

void ReplicaSelector::RecordQueueDelay(NodeId node, Duration queue_delay) {
  constexpr int kSmoothedSampleCount = 16;
  if (samples_.size() == kMaxSamples) samples_.clear();
  samples_[node] = {queue_delay, runtime_.Now() + kSampleLifetime};
  mean_queue_delay_ += (queue_delay - mean_queue_delay_) / kSmoothedSampleCount;
}

Duration ReplicaSelector::GetQueueDelay(NodeId node) const {
  const auto sample = samples_.find(node);
  const bool is_known = sample != samples_.end() && runtime_.Now() < sample->second.expiry_time;
  return is_known ? sample->second.queue_delay : mean_queue_delay_;
}

bool ReplicaSelector::IsMuchSlower(NodeId node, NodeId other) const {
  const Duration delay = GetQueueDelay(node);
  return delay > kRoundTripTime && delay > kRoundTripTime + 2 * GetQueueDelay(other);
}

ReplicaSelector::PeerList ReplicaSelector::ListReplicas(GroupId group, const RetryState& retry,
                                                        std::uint64_t rotation) const {
  PeerList healthy;
  for (std::uint64_t offset = 0; offset < kReplicaCount; ++offset) {
    const Peer* replica = &view_.ChooseNode(group, retry, rotation + offset);
    if (!absl::c_linear_search(healthy, replica)) healthy.push_back(replica);
  }
  PeerList replicas;
  for (const Peer* replica : healthy) {
    const auto is_much_faster = [&](const Peer* other) {
      return IsMuchSlower(replica->id, other->id);
    };
    if (absl::c_none_of(healthy, is_much_faster)) replicas.push_back(replica);
  }
  return replicas;
}

const Peer* ReplicaSelector::FindReadableLeader(GroupId group) const {
  const Peer* leader = view_.FindLeader(group);
  if (leader == nullptr || health_.GetSuspicion(*leader) != Suspicion::kNone) return nullptr;
  // That is the leader itself only if all others are suspected.
  const NodeId follower = ChooseFollower(group, 0).id;
  return follower == leader->id || IsMuchSlower(leader->id, follower) ? nullptr : leader;
}

const Peer& ReplicaSelector::ChooseFollower(GroupId group, std::uint64_t rank) const {
  const NodeId leader = view_.FindRoute(group)->leader;
  const Peer& follower = view_.ChooseNode(group, {}, follower_rotation_ + rank, leader);
  const Peer& other = view_.ChooseNode(group, {}, follower_rotation_ + rank + 1, leader);
  return IsMuchSlower(follower.id, other.id) ? other : follower;
}

}  // namespace rpstore::client
