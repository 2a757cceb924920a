#include "client/scan/replica_selector.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace rpstore::client {
namespace {

constexpr std::uint64_t kReplicaCount = 3;
constexpr std::size_t kMaxSamples = 4096;
// A leader that has sent no load sample for longer may have failed.
constexpr Duration kMaxLeaderSilence = std::chrono::milliseconds(250);

}  // namespace

void ReplicaSelector::RecordLoad(NodeId node, const wire::ReplyHeader& header) {
  if (samples_.size() == kMaxSamples) samples_.clear();
  samples_[node] = {100 - std::min(header.busy_percent(), 100U),
                    runtime_.Now() + NodeHealth::kAvoidanceTime};
}

std::shared_ptr<void> ReplicaSelector::RecordOverdueRequest(GroupId group, NodeId node) {
  if (overdue_requests_.size() == kMaxSamples) overdue_requests_.clear();
  std::weak_ptr<void>& reference = overdue_requests_[{group, node}];
  std::shared_ptr<void> token = reference.lock();
  if (!token) reference = token = std::make_shared<char>();
  return token;
}

void ReplicaSelector::RecordPromptReply(GroupId group, NodeId node) {
  overdue_requests_.erase({group, node});
}

bool ReplicaSelector::IsGroupBacklogged(GroupId group) const {
  const GroupRoute* route = overdue_requests_.empty() ? nullptr : view_.FindRoute(group);
  const auto has_overdue_request = [&](const Peer& member) {
    const auto entry = overdue_requests_.find({group, member.id});
    return entry != overdue_requests_.end() && !entry->second.expired();
  };
  return route != nullptr && absl::c_all_of(route->members, has_overdue_request) &&
         absl::c_any_of(route->members,
                        [this](const Peer& member) { return IsSaturated(member.id); });
}

std::optional<std::uint32_t> ReplicaSelector::FindIdlePercent(NodeId node) const {
  const auto sample = samples_.find(node);
  if (sample == samples_.end() || sample->second.expiry_time <= runtime_.Now()) return std::nullopt;
  return sample->second.idle_percent;
}

// A queue's response time is inversely proportional to its idle time. The measured queue delay is
// too short-lived to predict it; see journal/large-scans.md.
bool ReplicaSelector::IsMuchSlower(NodeId node, NodeId other) const {
  const auto idle_percent = FindIdlePercent(node);
  const auto other_idle_percent = FindIdlePercent(other);
  return idle_percent && other_idle_percent && 2 * *idle_percent < *other_idle_percent;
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

ReplicaSelector::PeerList ReplicaSelector::ListSpareReplicas(GroupId group,
                                                             NodeId slow_node) const {
  const GroupRoute* route = view_.FindRoute(group);
  if (route == nullptr) return {};
  PeerList replicas;
  for (const Peer& member : route->members) {
    if (member.id != slow_node && health_.GetSuspicion(member) == Suspicion::kNone)
      replicas.push_back(&member);
  }
  return replicas;
}

// The delay that extra work adds to a queue grows with the inverse square of its idle time.
double ReplicaSelector::GetHedgeDelayFactor(NodeId node) const {
  constexpr double kAmpleIdlePercent = 45;
  const double ratio = kAmpleIdlePercent / std::max(FindIdlePercent(node).value_or(100), 1U);
  return std::max(1.0, ratio * ratio);
}

bool ReplicaSelector::IsSaturated(NodeId node) const {
  constexpr std::uint32_t kMaxIdlePercent = 10;
  return FindIdlePercent(node).value_or(100) <= kMaxIdlePercent;
}

const Peer* ReplicaSelector::FindReadableLeader(GroupId group) const {
  const Peer* leader = view_.FindLeader(group);
  if (leader == nullptr) return nullptr;
  if (IsGroupBacklogged(group)) return leader;
  // No follower of a saturated group is faster, and its barrier would add to the leader's load.
  // The client therefore leaves such a leader only if it has stopped answering.
  const bool is_saturated =
      absl::c_all_of(view_.FindRoute(group)->members,
                     [this](const Peer& member) { return IsSaturated(member.id); });
  const Suspicion suspicion = health_.GetSuspicion(*leader);
  const bool is_only_queued =
      is_saturated && suspicion == Suspicion::kSlow &&
      samples_.at(leader->id).expiry_time - NodeHealth::kAvoidanceTime + kMaxLeaderSilence >
          runtime_.Now();
  if (suspicion != Suspicion::kNone && !is_only_queued) return nullptr;
  // That is the leader itself only if all others are under more suspicion.
  const NodeId follower = ChooseFollower(group, 0).id;
  if (follower == leader->id) return nullptr;
  return is_saturated || !IsMuchSlower(leader->id, follower) ? leader : nullptr;
}

const Peer& ReplicaSelector::ChooseFollower(GroupId group, std::uint64_t rank) const {
  const NodeId leader = view_.FindRoute(group)->leader;
  const Peer& follower = view_.ChooseNode(group, {}, follower_rotation_ + rank, leader);
  const Peer& other = view_.ChooseNode(group, {}, follower_rotation_ + rank + 1, leader);
  // A client that only gets keys has no sample of `other` until it tries it.
  const NodeId reference = FindIdlePercent(other.id) ? other.id : leader;
  return IsMuchSlower(follower.id, reference) ? other : follower;
}

}  // namespace rpstore::client
