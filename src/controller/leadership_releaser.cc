#include "controller/leadership_releaser.h"

#include <utility>

#include "lease/membership_lease.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kReleasePollInterval = 10ms;
constexpr Duration kReleaseRetryInterval = 400ms;

}  // namespace

void LeadershipReleaser::ReleaseLeaderships(Task done) {
  release_callbacks_.push_back(std::move(done));
  if (release_timer_) return;
  next_transfer_time_ = context_.runtime.Now();
  release_deadline_ = next_transfer_time_ + kReleaseTimeout - kReleasePollInterval;
  release_timer_ =
      context_.runtime.ScheduleRepeating(kReleasePollInterval, [this] { ContinueRelease(); });
}

void LeadershipReleaser::ReleaseLeadershipsWithoutLease() {
  if (context_.lease.IsHeld()) return;
  for (Replica* replica : context_.groups.ListReplicas()) {
    if (!replica->IsLeader()) continue;
    std::vector<NodeId> successors;
    for (const MemberStatus& member : replica->GetStatus().members) {
      if (member.caught_up && !member.learner && member.peer.id != context_.GetSelfId() &&
          !context_.LacksLease(member.peer.id) && !context_.IsDraining(member.peer.id)) {
        successors.push_back(member.peer.id);
      }
    }
    if (successors.empty()) continue;
    context_.runtime.HitProbe("lease.leadership_released");
    context_.CountTransfer("lease");
    replica->TransferLeadership(successors[context_.runtime.random()() % successors.size()]);
  }
}

// A group without a leader is waited for too, since its election may need this node's vote.
void LeadershipReleaser::ContinueRelease() {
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
