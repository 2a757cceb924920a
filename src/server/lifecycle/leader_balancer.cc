#include "server/lifecycle/leader_balancer.h"

#include <absl/algorithm/container.h>

#include <functional>
#include <utility>

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// A restarted node warms its caches for this many rounds before it leads again.
constexpr int kRoundsBeforeTransfer = 5;
// Several nodes see the same underused peer, so each acts in only one round in this many.
constexpr std::uint64_t kTransferOdds = 3;
// After this many rounds of excess load, a node sheds one leadership in every round, because the
// clients of a saturated node time out soon.
constexpr int kRoundsBeforeShedding = 2;
// Elections ignore load, so for this long after one the winner may shed a leadership. So may a node
// that leads more groups than the target, after any node has failed, returned or joined. At other
// times ranges move instead, and a steady cluster holds no election.
constexpr Duration kSheddingPeriod = 60s;
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kReleasePollInterval = 10ms;
constexpr Duration kReleaseRetryInterval = 400ms;

}  // namespace

void LeaderBalancer::RunRound() {
  RecordTakeovers();
  const std::size_t node_count = context_.GetTopology().eligible_node_count;
  if (std::exchange(eligible_node_count_, node_count) != node_count) {
    node_change_end_time_ = context_.runtime.Now() + kSheddingPeriod;
  }
  const NodeInfo& self = context_.membership.self();
  if (placement::IsEligible(self) && !placement::HasDiskPressure(self) &&
      context_.runtime.Now() >= std::max(takeover_end_time_, node_change_end_time_)) {
    excess_round_count_ = imbalanced_round_count_ = 0;
    return;
  }
  const placement::LoadModel model(context_.membership.nodes(), context_.GetMeans());
  const std::vector<placement::LedGroup> groups = ListTransferableGroups();
  if (!ShedExcessLoad(model, groups)) BalanceCounts(model, groups);
}

void LeaderBalancer::RecordTakeovers() {
  const std::vector<GroupId> previous_groups = std::exchange(followed_groups_, {});
  for (const Replica* replica : context_.groups.ListReplicas()) {
    const bool was_followed = absl::c_linear_search(previous_groups, replica->group());
    if (replica->IsLeader()) {
      if (was_followed) takeover_end_time_ = context_.runtime.Now() + kSheddingPeriod;
    } else if (const NodeId leader = replica->GetRoute().leader;
               was_followed || (leader != NodeId{} && leader != context_.GetSelfId())) {
      followed_groups_.push_back(replica->group());
    }
  }
}

std::vector<placement::LedGroup> LeaderBalancer::ListTransferableGroups() const {
  std::vector<placement::LedGroup> groups;
  for (const Replica* replica : context_.groups.ListReplicas()) {
    if (!replica->IsLeader()) continue;
    const ReplicaStatus status = replica->GetStatus();
    // A new leader would abandon the change of members.
    if (status.changing_members) continue;
    groups.push_back({replica->group()});
    for (const MemberStatus& member : status.members) {
      if (member.caught_up && !member.learner && member.peer.id != context_.GetSelfId()) {
        groups.back().followers.push_back(member.peer.id);
      }
    }
    if (const BucketGroup* group = context_.buckets.FindGroup(replica->group())) {
      const placement::RequestRates rates{group->GetWritesPerSecond(), group->GetReadsPerSecond(),
                                          group->GetSentBytesPerSecond()};
      groups.back().load = rates.GetLeaderLoad();
    }
  }
  return groups;
}

bool LeaderBalancer::ShedExcessLoad(const placement::LoadModel& model,
                                    const std::vector<placement::LedGroup>& groups) {
  const TimePoint now = context_.runtime.Now();
  const bool has_excess = placement::IsEligible(context_.membership.self()) &&
                          placement::HasExcessLoad(model, context_.GetSelfId());
  excess_round_count_ = has_excess ? std::min(excess_round_count_ + 1, kRoundsBeforeShedding) : 0;
  if (excess_round_count_ < kRoundsBeforeShedding || !IsGossipedLeaderCountCurrent()) return false;
  const std::optional<placement::LeaderTransfer> transfer =
      placement::SelectLeadershipToShed(model, context_.GetTopology(), context_.GetSelfId(), groups,
                                        /*may_unbalance_counts=*/now < takeover_end_time_);
  if (!transfer) return false;
  context_.runtime.HitProbe("lifecycle.leadership_shed");
  TransferLeadership(*transfer);
  return true;
}

void LeaderBalancer::BalanceCounts(const placement::LoadModel& model,
                                   const std::vector<placement::LedGroup>& groups) {
  std::vector<placement::LeaderTransfer> transfers;
  for (const placement::LedGroup& group : groups) {
    const NodeId target = placement::SelectNewLeader(
        model, context_.GetTopology(), context_.GetSelfId(), group.followers, group.load);
    if (target != NodeId{}) transfers.push_back({group.group, target});
  }
  imbalanced_round_count_ = transfers.empty() ? 0 : imbalanced_round_count_ + 1;
  std::mt19937_64& random = context_.runtime.random();
  if (placement::IsEligible(context_.membership.self())) {
    if (imbalanced_round_count_ < kRoundsBeforeTransfer || random() % kTransferOdds != 0 ||
        !IsGossipedLeaderCountCurrent()) {
      return;
    }
    transfers = {transfers[random() % transfers.size()]};
  }
  for (const placement::LeaderTransfer& transfer : transfers) TransferLeadership(transfer);
}

// Gossip that is wrong about this node is probably wrong about its peers too.
bool LeaderBalancer::IsGossipedLeaderCountCurrent() const {
  const std::size_t leader_count =
      absl::c_count_if(context_.groups.ListReplicas(), std::mem_fn(&Replica::IsLeader));
  return leader_count == context_.GetTopology().GetLeaderCount(context_.GetSelfId());
}

void LeaderBalancer::TransferLeadership(const placement::LeaderTransfer& transfer) {
  context_.runtime.HitProbe("lifecycle.leader_transfer");
  context_.groups.FindReplica(transfer.group)->TransferLeadership(transfer.target);
}

void LeaderBalancer::ReleaseLeaderships(Task done) {
  release_callbacks_.push_back(std::move(done));
  if (release_timer_) return;
  next_transfer_time_ = context_.runtime.Now();
  release_deadline_ = next_transfer_time_ + kReleaseTimeout - kReleasePollInterval;
  release_timer_ =
      context_.runtime.ScheduleRepeating(kReleasePollInterval, [this] { ContinueRelease(); });
}

// A group without a leader is waited for too, since its election may need this node's vote.
void LeaderBalancer::ContinueRelease() {
  const TimePoint now = context_.runtime.Now();
  const bool transfers = now >= next_transfer_time_;
  if (transfers) next_transfer_time_ = now + kReleaseRetryInterval;
  bool released = true;
  for (Replica* replica : context_.groups.ListReplicas()) {
    const NodeId leader = replica->GetRoute().leader;
    released &= leader != context_.GetSelfId() && leader != NodeId{};
    if (transfers && replica->IsLeader()) replica->TransferLeadership(NodeId{});
  }
  if (!released && now < release_deadline_) return;
  for (Task& callback : std::exchange(release_callbacks_, {})) {
    context_.runtime.Post(std::move(callback));
  }
  release_timer_.reset();
}

}  // namespace rpstore
