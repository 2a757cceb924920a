#include "client/scan/replica_selector.h"

#include <absl/algorithm/container.h>

namespace rpstore::client {
namespace {

constexpr std::uint64_t kReplicaCount = 3;
constexpr std::size_t kMaxSamples = 4096;
// An avoided node is tried again after this long.
constexpr Duration kSampleLifetime = std::chrono::seconds(2);
// Differences above this are noise.
constexpr std::uint32_t kMaxBusyPercent = 90;

}  // namespace

void ReplicaSelector::RecordLoad(NodeId node, const wire::ReplyHeader& header) {
  constexpr int kSmoothedSampleCount = 16;
  const double idle_percent = 100 - std::min(header.busy_percent(), kMaxBusyPercent);
  if (samples_.size() == kMaxSamples) samples_.clear();
  samples_[node] = {idle_percent, runtime_.Now() + kSampleLifetime};
  mean_idle_percent_ += (idle_percent - mean_idle_percent_) / kSmoothedSampleCount;
}

double ReplicaSelector::GetIdlePercent(NodeId node) const {
  const auto sample = samples_.find(node);
  const bool is_known = sample != samples_.end() && runtime_.Now() < sample->second.expiry_time;
  return is_known ? sample->second.idle_percent : mean_idle_percent_;
}

// A queue's response time is inversely proportional to its idle time. The measured queue delay is
// too short-lived to predict it; see journal/large-scans.md.
bool ReplicaSelector::IsMuchSlower(NodeId node, NodeId other) const {
  return 2 * GetIdlePercent(node) < GetIdlePercent(other);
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
