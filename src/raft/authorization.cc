// Quorums of voters that an operator has authorized after a reboot, and the durable mark that
// excludes a replica from them. See docs/internals/replication.md and spec/disk_confirmation.pml.
#include <absl/algorithm/container.h>

#include "base/error.h"
#include "base/planted_bug.h"
#include "raft/raft.h"

namespace rpstore::raft {

Status Raft::Authorize(Authorization authorization) {
  if (!absl::c_linear_search(authorization.voters, options_.self)) {
    return {StatusCode::kUnavailable, "the replica has restarted since the survey"};
  }
  if (MayHaveLostEntries()) {
    return {StatusCode::kUnavailable, "the replica may have lost log entries"};
  }
  // If the statement is false, an absent voter has entries that the group is about to lose. The new
  // generation outranks them, and makes that voter retain its copy.
  if (term() < authorization.GetStartTerm()) {
    if (HasLiveLeader()) return {StatusCode::kUnavailable, "the group has a leader"};
    BecomeFollower(authorization.GetStartTerm(), NodeId{});
  }
  authorized_voters_ = std::move(authorization.voters);
  return Status::Ok();
}

bool Raft::IsAuthorized(const ReplicaId& replica) const {
  return absl::c_linear_search(authorized_voters_, replica);
}

Support Raft::ApplyAuthorization(const ReplicaId& replica, Support support) const {
  return support == Support::kUnverified && IsAuthorized(replica) ? Support::kVerified : support;
}

Support Raft::GetOwnSupport() const {
  return ApplyAuthorization(options_.self, ToSupport(verified_));
}

// The run `replica` may acknowledge entries that the authorized run of its node lacks.
void Raft::EndAuthorizationOfOtherRuns(const ReplicaId& replica) {
  std::erase_if(authorized_voters_, [&replica](const ReplicaId& voter) {
    return voter.node == replica.node && voter.incarnation != replica.incarnation;
  });
}

bool Raft::MayHaveLostEntries() const {
  return hard_state_.may_have_lost_entries && !IsBugPlanted("authorize_lost_log");
}

void Raft::RecordPossibleLoss() {
  if (verified_) return;
  authorized_voters_.clear();
  if (!std::exchange(hard_state_.may_have_lost_entries, true)) MarkHardStateChanged();
}

void Raft::ClearPossibleLoss() {
  if (std::exchange(hard_state_.may_have_lost_entries, false)) MarkHardStateChanged();
}

}  // namespace rpstore::raft
