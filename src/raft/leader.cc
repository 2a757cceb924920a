// A leader's decisions: proposals, commits, membership changes and handing over.
#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "base/planted_bug.h"
#include "raft/codec.h"
#include "raft/raft.h"

namespace rpstore::raft {
namespace {

// A leader that has lost its quorum refuses proposals at once and steps down this much later.
constexpr int kStepDownTicks = 4;
// Stepping down lets the followers elect another leader, which takes both of them. If one had
// failed before, the other is probably only slow, and an election would need it just as much.
constexpr int kDegradedStepDownTicks = std::chrono::seconds(4) / kTickPeriod;
constexpr std::int64_t kMaxFirstReplyTicks = std::chrono::seconds(2) / kTickPeriod;
// A write may wait for the previous sync as well as its own, so equal disks already differ by a
// factor of two.
constexpr int kMinSyncTimeRatio = 4;

Status MakeUnavailable(std::string message) {
  return {StatusCode::kUnavailable, std::move(message)};
}

std::set<NodeId> CollectIds(const std::vector<Peer>& peers) {
  std::set<NodeId> ids;
  for (const Peer& peer : peers) ids.insert(peer.id);
  return ids;
}

}  // namespace

void Raft::BecomeLeader() {
  role_ = ReplicaRole::kLeader;
  leader_ = self();
  leaderless_term_count_ = 0;
  quorum_contact_tick_ = tick_count_;
  uncommitted_bytes_ = 0;
  for (const Entry& entry : log_.CopyEntries(commit_index_ + 1)) {
    uncommitted_bytes_ += GetEntryBytes(entry);
  }
  AddMissingFollowers();
  for (Progress& follower : followers_) {
    follower.state = ReplicationState::kReplicating;  // Saves a round trip if the logs are equal.
    follower.last_support = votes_[follower.node];
    // Its first reply takes as long as its vote did.
    follower.ticks_since_reply = std::max(campaign_start_tick_ - tick_count_, -kMaxFirstReplyTicks);
  }
  term_start_index_ =
      AppendAsLeader(EntryType::kNoOp, IsElectionForced() ? Slice(std::string("forced")) : Slice())
          .index;
  const std::optional<Configuration> elected = std::exchange(recovery_configuration_, std::nullopt);
  if (elected && *elected != log_.configuration()) {
    AppendAsLeader(EntryType::kConfiguration, EncodeConfiguration(*elected));
  }
  if (!verified_) AppendVerification(options_.self, verification_);
}

// Acknowledged entries replace heartbeats. Unacknowledged ones do not: they may be lost, or wait
// for a slow disk.
void Raft::TickFollower(Progress& follower) const {
  follower.AddTicks(1);
  follower.heartbeat_due |= follower.CountTicksSinceExchange() >= options_.heartbeat_ticks;
}

bool Raft::IsIdle(const Progress& follower) const {
  return tick_count_ - last_append_tick_ >= options_.idle_after_ticks &&
         std::min(follower.verified_match_index, commit_index_) == log_.GetLastIndex();
}

void Raft::TickLeader(std::int64_t reply_delay_ticks) {
  for (Progress& follower : followers_) TickFollower(follower);
  if (HasActiveQuorum()) quorum_contact_tick_ = tick_count_;
  const std::int64_t ticks_without_quorum = tick_count_ - quorum_contact_tick_;
  if (ticks_without_quorum >= kStepDownTicks + reply_delay_ticks &&
      (ticks_without_quorum >= kDegradedStepDownTicks || !HasVoterThatFailedEarlier())) {
    return BecomeFollower(term(), NodeId{});
  }
  if (tick_count_ - reply_delay_ticks >= transfer_deadline_tick_) transfer_target_ = NodeId{};
  YieldToFasterDisk();
  YieldIfPortIsBlocked();
}

// Returns whether a voter was silent well before the quorum was lost.
bool Raft::HasVoterThatFailedEarlier() const {
  const std::int64_t min_silent_ticks =
      tick_count_ - quorum_contact_tick_ + 3 * options_.election_ticks;
  return absl::c_any_of(followers_, [&](const Progress& follower) {
    return log_.configuration().IsVoter(follower.node) &&
           follower.ticks_since_reply > min_silent_ticks;
  });
}

bool Raft::HasLostQuorum() const {
  return IsLeader() && tick_count_ - quorum_contact_tick_ >= kStepDownTicks;
}

// If every disk is slow, an election would gain nothing.
void Raft::YieldToFasterDisk() {
  const Progress* successor = FindBestSuccessor();
  if (successor == nullptr) return;
  bool is_successor_faster = false;
  for (PendingWrite& write : pending_writes_) {
    if (write.last_index > successor->match_index) break;
    if (write.last_index <= persisted_index_) continue;
    const std::int64_t age_ticks = tick_count_ - write.start_tick;
    write.successor_sync_ticks = write.successor_sync_ticks.value_or(age_ticks);
    is_successor_faster |= age_ticks >= kMinSyncTimeRatio * *write.successor_sync_ticks;
  }
  if (is_successor_faster && IsDiskStalled() && transfer_target_ == NodeId{}) {
    std::ignore = TransferLeadership(successor->node);
  }
}

// Raft messages can use connections that this node has opened, but no write can.
void Raft::YieldIfPortIsBlocked() {
  const bool is_callable = absl::c_any_of(followers_, [this](const Progress& follower) {
    return IsEligibleSuccessor(follower) && !follower.reports_blocked_port;
  });
  if (!is_callable && transfer_target_ == NodeId{}) std::ignore = TransferLeadership(NodeId{});
}

bool Raft::IsReachable(const Progress& follower) const {
  return follower.last_support != Support::kNone &&
         follower.ticks_since_reply <= options_.election_ticks;
}

bool Raft::HasActiveQuorum(NodeId only_follower) const {
  return IsQuorum(log_.configuration(), hard_state_, [&](NodeId node) {
    if (node == self()) return GetOwnSupport();
    if (only_follower != NodeId{} && node != only_follower) return Support::kNone;
    const Progress& follower = *FindProgress(followers_, node);
    if (!IsReachable(follower)) return Support::kNone;
    return ApplyAuthorization({node, follower.incarnation}, follower.last_support);
  });
}

Status Raft::CheckActiveLeader() const {
  if (!IsLeader()) return MakeUnavailable("the replica is not the leader");
  if (transfer_target_ != NodeId{} || !log_.configuration().IsVoter(self())) {
    return MakeUnavailable("leadership is being transferred");
  }
  if (!HasActiveQuorum()) return MakeUnavailable("the leader cannot reach a quorum");
  return Status::Ok();
}

Status Raft::CheckCanPropose() const {
  RP_RETURN_IF_ERROR(CheckActiveLeader());
  const std::vector<Peer>& voters = log_.configuration().voters;
  if (voters.size() > 1 &&
      absl::c_count_if(voters, [&](const Peer& voter) { return !IsFenced(voter.id); }) < 2) {
    return MakeUnavailable("the group is being rebuilt from its only remaining replica");
  }
  if (uncommitted_bytes_ >= options_.max_uncommitted_bytes) {
    return MakeStatus(StatusCode::kOverloaded, "{} bytes are uncommitted; the limit is {}",
                      uncommitted_bytes_, options_.max_uncommitted_bytes);
  }
  return Status::Ok();
}

Result<LogPosition> Raft::Propose(Slice command, Urgency urgency) {
  if (Status status = CheckCanPropose(); !status.ok()) return MakeError(std::move(status));
  return AppendAsLeader(EntryType::kCommand, std::move(command), urgency);
}

LogPosition Raft::AppendAsLeader(EntryType type, Slice payload, Urgency urgency) {
  Entry entry{{term(), log_.GetLastIndex() + 1}, type, std::move(payload)};
  uncommitted_bytes_ += GetEntryBytes(entry);
  AppendToLog(std::move(entry));
  last_append_tick_ = tick_count_;
  if (urgency == Urgency::kHigh) broadcast_index_ = log_.GetLastIndex();
  if (type == EntryType::kConfiguration) AddMissingFollowers();
  return log_.GetLastPosition();
}

bool Raft::IsDurableOnQuorum(LogIndex index) const {
  return IsBugPlanted("commit_without_quorum") ||
         IsQuorum(log_.configuration(), hard_state_, [&](NodeId node) {
           if (node == self()) return persisted_index_ >= index ? GetOwnSupport() : Support::kNone;
           const Progress& follower = *FindProgress(followers_, node);
           return ApplyAuthorization({node, follower.incarnation}, follower.GetSupportFor(index));
         });
}

void Raft::UpdateLeaderCommit() {
  if (!IsLeader()) return;
  LogIndex committed = commit_index_;
  const auto try_index = [&](LogIndex index) {
    // Only entries of this term commit by counting (section 3.6.2 of Ongaro's dissertation).
    if (index > committed && index >= term_start_index_ && IsDurableOnQuorum(index)) {
      committed = index;
    }
  };
  try_index(persisted_index_);
  for (const Progress& follower : followers_) {
    try_index(follower.match_index);
    try_index(follower.verified_match_index);
  }
  if (committed > commit_index_) CommitFences();
  AdvanceCommit(log_.GetPosition(committed));
}

// This term began after the fence of any voter, so every survivor now holds every committed entry.
void Raft::CommitFences() {
  if (!hard_state_.provisionally_fenced.empty()) {
    hard_state_.provisionally_fenced.clear();
    MarkHardStateChanged();
  }
  if (commit_index_ >= term_start_index_) return;
  for (const Peer& member : log_.configuration().GetMembers()) {
    if (IsFenced(member.id) && log_.configuration().IsVoter(member.id)) {
      FenceNode(member.id, FenceKind::kCommitted);
    }
  }
}

Result<LogPosition> Raft::ProposeConfiguration(std::vector<Peer> voters,
                                               std::vector<Peer> learners) {
  if (Status status = CheckActiveLeader(); !status.ok()) return MakeError(std::move(status));
  const Configuration& current = log_.configuration();
  if (current.IsJoint() ||
      commit_index_ < std::max(term_start_index_, log_.configuration_index())) {
    return MakeError(MakeUnavailable("an earlier membership change may be uncommitted"));
  }
  Configuration next{.voters = std::move(voters), .learners = std::move(learners)};
  if (next.voters.empty() ||
      CollectIds(next.GetMembers()).size() != next.voters.size() + next.learners.size()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a configuration needs at least one voter and distinct members");
  }
  if (CollectIds(next.voters) != CollectIds(current.voters)) next.outgoing_voters = current.voters;
  return AppendAsLeader(EntryType::kConfiguration, EncodeConfiguration(next));
}

void Raft::AddMissingFollowers() {
  for (const Peer& member : log_.configuration().GetMembers()) {
    if (member.id == self() || FindProgress(followers_, member.id) != nullptr) continue;
    followers_.push_back(
        {.node = member.id, .next_index = log_.GetLastIndex() + 1, .heartbeat_due = true});
  }
}

// Takes the next step once the latest configuration is committed.
void Raft::FinishConfigurationChange() {
  if (log_.configuration_index() > commit_index_) return;
  const Configuration& current = log_.configuration();
  if (current.IsJoint()) {
    if (commit_index_ < term_start_index_) return;
    AppendAsLeader(EntryType::kConfiguration,
                   EncodeConfiguration({.voters = current.voters, .learners = current.learners}));
    return;
  }
  if (HasUnfencedMajority(current, hard_state_)) is_nominated_ = false;
  const bool is_removed = !current.IsVoter(self());
  const auto has_left = [&](const Progress& follower) {
    return current.FindMember(follower.node) == nullptr;
  };
  // The last message to a follower tells it that the change is committed.
  for (Progress& follower : followers_) {
    if (is_removed || has_left(follower)) FlushFollower(follower);
  }
  std::erase_if(followers_, has_left);
  if (!is_removed) return;
  if (const Progress* successor = FindBestSuccessor()) {
    effects_.messages.push_back(MakeMessage(MessageKind::kTimeoutNow, successor->node));
  }
  BecomeFollower(term(), NodeId{});
}

bool Raft::IsEligibleSuccessor(const Progress& follower) const {
  return follower.state == ReplicationState::kReplicating && IsReachable(follower) &&
         !IsFenced(follower.node) &&
         CollectIds(log_.configuration().voters).contains(follower.node);
}

const Progress* Raft::FindBestSuccessor() const {
  const Progress* best = nullptr;
  for (const Progress& follower : followers_) {
    if (!IsEligibleSuccessor(follower)) continue;
    if (best == nullptr || follower.match_index > best->match_index) best = &follower;
  }
  return best;
}

Status Raft::TransferLeadership(NodeId target) {
  RP_RETURN_IF_ERROR(CheckActiveLeader());
  if (target == self()) return Status::Ok();
  const Progress* successor =
      target == NodeId{} ? FindBestSuccessor() : FindProgress(followers_, target);
  if (successor == nullptr || !IsEligibleSuccessor(*successor)) {
    return MakeUnavailable("the target of the leadership transfer is not a reachable voter");
  }
  transfer_target_ = successor->node;
  transfer_deadline_tick_ = tick_count_ + options_.election_ticks;
  timeout_now_sent_ = false;
  return Status::Ok();
}

}  // namespace rpstore::raft
