// Terms, persistence and fencing: the state that every role shares.
#include "raft/raft.h"

#include <algorithm>
#include <utility>

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "base/planted_bug.h"

namespace rpstore::raft {
namespace {

// The oldest fence is dropped beyond this count. Its node has long left the configuration.
constexpr std::size_t kMaxFencedNodes = 256;
// The most that a slow disk, or the queue of received messages, adds to an election timeout.
constexpr std::int64_t kMaxExtensionTicks = std::chrono::seconds(2) / kTickPeriod;
// The most that transfers add. They may belong to other groups of a peer that this one has lost.
constexpr std::int64_t kMaxTransferTicks = std::chrono::seconds(5) / kTickPeriod;
// A queue delay is measured only once it is over, so the recent peak has to predict it.
constexpr int kQueueDelayDecayTicks = 2;

std::int64_t ToExtensionTicks(std::chrono::nanoseconds delay) {
  return std::min(delay / kTickPeriod, kMaxExtensionTicks);
}

// `Fences` is HardState or Message, whose `fenced` contains `node`.
template <typename Fences>
FenceKind GetFenceKind(const Fences& fences, NodeId node) {
  if (absl::c_linear_search(fences.provisionally_fenced, node)) return FenceKind::kProvisional;
  return absl::c_linear_search(fences.committed_fences, node) ? FenceKind::kCommitted
                                                              : FenceKind::kFinal;
}

}  // namespace

Raft::Raft(const Options& options, DurableState state)
    : options_(options),
      random_(ToInteger(options.self.incarnation) ^ ToInteger(options.self.node)),
      hard_state_(std::move(state.hard_state)),
      log_(state.base, std::move(state.entries)),
      commit_index_(state.base.position.index),
      applied_index_(commit_index_),
      recovered_commit_index_(std::min(state.commit_index, log_.GetLastIndex())),
      verified_(options.verified || IsBugPlanted("trust_old_disk")),
      verification_(options.verification),
      persisted_index_(log_.GetLastIndex()),
      written_index_(persisted_index_) {
  if (verified_ && verification_.IsEmpty()) verification_ = {kFoundingPosition, incarnation()};
  RevokeVerificationIfSuperseded();
  if (verified_) ClearPossibleLoss();
  ResetElectionDeadline();
}

void Raft::Tick(const InputDelay& delay) {
  ++tick_count_;
  if (tick_count_ % kQueueDelayDecayTicks == 0) --queue_delay_ticks_;
  queue_delay_ticks_ = std::max(queue_delay_ticks_, ToExtensionTicks(delay.queue_delay));
  if (delay.is_transfer_arriving) transfer_end_tick_ = tick_count_ + options_.election_ticks;
  const std::int64_t transfer_ticks = tick_count_ < transfer_end_tick_ ? kMaxTransferTicks : 0;
  const std::int64_t stall_ticks =
      leader_ == NodeId{} ? 0 : ToExtensionTicks(delay.stall_allowance) + transfer_ticks;
  // A reply passes the follower's queue, which may be as long as this one, and then may be unread.
  if (IsLeader()) {
    return TickLeader(queue_delay_ticks_ + stall_ticks +
                      (delay.has_unread_input ? ToExtensionTicks(delay.newest_input_age) : 0));
  }
  // An overdue heartbeat may be unread, and a leader on an idle node cannot allow for that.
  append_reply_due_ |= leader_ != NodeId{} &&
                       tick_count_ - leader_contact_tick_ > options_.heartbeat_ticks &&
                       (queue_delay_ticks_ > 0 || delay.is_transfer_arriving ||
                        delay.newest_input_age >= kTickPeriod);
  // A candidate cannot win before its own vote is durable, nor campaign again.
  if (role_ == ReplicaRole::kCandidate && !IsHardStateDurable()) return;
  if (tick_count_ >= election_deadline_tick_ + queue_delay_ticks_ + stall_ticks) StartCampaign();
}

std::vector<NodeId> Raft::ListOverduePeers() const {
  std::vector<NodeId> peers;
  if (IsLeader() && tick_count_ > quorum_contact_tick_) {
    for (const Progress& follower : followers_) peers.push_back(follower.node);
  } else if (!IsLeader() && leader_ != NodeId{} &&
             tick_count_ - leader_contact_tick_ > options_.heartbeat_ticks) {
    peers.push_back(leader_);
  }
  return peers;
}

void Raft::SendHeartbeats() {
  for (Progress& follower : followers_) follower.heartbeat_due = true;
}

void Raft::Step(Message message) {
  if (message.to != self() || message.from.node == self() || IsFenced(message.from.node)) return;
  if (message.kind == MessageKind::kSuperseded) {
    if (!verification_.IsEmpty() && message.verification == verification_) RevokeVerification();
    return;
  }
  if (!AdmitSender(message.from.node, message.verification, message.verified)) return;
  for (const NodeId node : message.fenced) {
    FenceNode(node, GetFenceKind(message, node));
  }
  if (!ObserveTerm(message)) return;
  switch (message.kind) {
    case MessageKind::kAppend:
      return HandleAppend(std::move(message));
    case MessageKind::kAppendReply:
      return HandleAppendReply(message);
    case MessageKind::kExchange:
    case MessageKind::kExchangeReply:
      return HandleExchange(std::move(message));
    case MessageKind::kPreVote:
      return HandlePreVote(message);
    case MessageKind::kVote:
      return HandleVote(message);
    case MessageKind::kPreVoteReply:
    case MessageKind::kVoteReply:
      return HandleVoteReply(message);
    case MessageKind::kTimeoutNow:
      if (CanCampaign()) BecomeCandidate();
      return;
    case MessageKind::kSuperseded:
      return;
  }
}

// Adopts a higher term, and returns whether `message` still has to be handled.
bool Raft::ObserveTerm(const Message& message) {
  const bool is_proposed_term = message.kind == MessageKind::kPreVote ||
                                (message.kind == MessageKind::kPreVoteReply && !message.rejected);
  if (is_proposed_term) return true;
  if (message.term > term()) BecomeFollower(message.term, NodeId{});
  if (message.term == term()) return true;
  // The rejection deposes a stale leader.
  if (message.kind == MessageKind::kAppend) RejectAppend(message, message.position);
  return false;
}

void Raft::BecomeFollower(Term new_term, NodeId leader) {
  if (new_term > term()) {
    hard_state_.term = new_term;
    hard_state_.vote = {};
    ++leaderless_term_count_;
    MarkHardStateChanged();
    matched_index_ = acknowledged_index_ = LogIndex{};
    append_reply_due_ = false;
    pending_vote_reply_.reset();
  }
  role_ = ReplicaRole::kFollower;
  leader_ = leader;
  followers_.clear();
  exchanges_.clear();
  transfer_target_ = NodeId{};
  ResetElectionDeadline();
}

void Raft::OnPeerDisconnected(NodeId node) {
  if (Progress* follower = FindProgress(followers_, node)) {
    follower->last_support = Support::kNone;
    if (follower->state != ReplicationState::kReplicating) return;
    follower->StartProbing(follower->next_index);
    follower->heartbeat_due = true;
  } else if (node == leader_ && node != NodeId{}) {
    StartCampaign();
  }
}

Message Raft::MakeMessage(MessageKind kind, NodeId to) const {
  Message message{.kind = kind,
                  .from = options_.self,
                  .to = to,
                  .term = term(),
                  .verified = verified_,
                  .verification = verification_};
  for (const NodeId node : fenced()) {
    if (log_.configuration().FindMember(node) == nullptr) continue;
    message.fenced.push_back(node);
    const FenceKind fence = GetFenceKind(hard_state_, node);
    if (fence == FenceKind::kProvisional) message.provisionally_fenced.push_back(node);
    if (fence == FenceKind::kCommitted) message.committed_fences.push_back(node);
  }
  return message;
}

Effects Raft::TakeEffects() {
  for (Progress& follower : followers_) FlushFollower(follower);
  if (IsHardStateDurable()) {
    if (pending_vote_reply_) effects_.messages.push_back(*std::exchange(pending_vote_reply_, {}));
    FlushAppendReply();
    FlushExchanges();
  }
  effects_.write = TakeWrite();
  return std::exchange(effects_, {});
}

void Raft::MarkHardStateChanged() { hard_state_write_id_ = next_write_id_; }

std::optional<LogWrite> Raft::TakeWrite() {
  const bool hard_state_changed = hard_state_write_id_ == next_write_id_;
  if (!hard_state_changed && written_index_ == log_.GetLastIndex()) return std::nullopt;
  LogWrite write{.id = next_write_id_++,
                 .entries = log_.CopyEntries(written_index_ + 1),
                 .commit_index = GetKnownCommitPosition().index};
  if (hard_state_changed) write.hard_state = hard_state_;
  written_index_ = log_.GetLastIndex();
  pending_writes_.push_back({write.id, written_index_, tick_count_});
  return write;
}

void Raft::OnPersisted(std::uint64_t write_id) {
  // The time spent on syncing a vote does not count against the election that it belongs to.
  // The other voters may need as long again.
  if (!IsHardStateDurable()) {
    ResetElectionDeadline();
    election_deadline_tick_ += std::min(GetSyncDelayTicks(), kMaxExtensionTicks);
  }
  persisted_write_id_ = std::max(persisted_write_id_, write_id);
  while (!pending_writes_.empty() && pending_writes_.front().id <= write_id) {
    persisted_index_ = std::max(persisted_index_, pending_writes_.front().last_index);
    pending_writes_.pop_front();
  }
  UpdateVerified();
  if (role_ == ReplicaRole::kCandidate) CountVotes();
  UpdateLeaderCommit();
  CommitExchangedEntries();
}

std::int64_t Raft::GetSyncDelayTicks() const {
  return pending_writes_.empty() ? 0 : tick_count_ - pending_writes_.front().start_tick;
}

void Raft::AppendToLog(Entry entry) {
  const EntryType type = entry.type;
  log_.Append(std::move(entry));
  if (type == EntryType::kVerification)
    ObserveVerificationEntry(log_.GetEntry(log_.GetLastIndex()));
}

void Raft::TruncateLogFrom(LogIndex first) {
  log_.TruncateFrom(first);
  recovered_commit_index_ = std::min(recovered_commit_index_, first - 1);
  persisted_index_ = std::min(persisted_index_, first - 1);
  written_index_ = std::min(written_index_, first - 1);
  for (PendingWrite& write : pending_writes_)
    write.last_index = std::min(write.last_index, first - 1);
  if (verification_index_ >= first) verification_index_ = LogIndex{};
}

void Raft::AdvanceCommit(LogPosition committed) {
  if (committed.index <= commit_index_ || !log_.Contains(committed)) return;
  const LogIndex previous = std::exchange(commit_index_, committed.index);
  if (!IsLeader()) return;
  for (LogIndex index = commit_index_; index > previous; index = index - 1) {
    const Entry& entry = log_.GetEntry(index);
    uncommitted_bytes_ -= GetEntryBytes(entry);
    if (entry.type == EntryType::kCommand) continue;
    // Verification and membership changes are rare, and followers act on their commit.
    for (Progress& follower : followers_) follower.heartbeat_due = true;
  }
  FinishConfigurationChange();
}

void Raft::OnApplied(LogIndex index) {
  RP_CHECK(index <= commit_index_);
  applied_index_ = std::max(applied_index_, index);
  UpdateVerified();
}

bool Raft::IsFenced(NodeId node, FenceKind kind) const {
  return absl::c_linear_search(fenced(), node) && GetFenceKind(hard_state_, node) >= kind;
}

void Raft::FenceNode(NodeId node, FenceKind kind) {
  if (node == self() || IsFenced(node, kind)) return;
  MarkHardStateChanged();
  if (kind == FenceKind::kCommitted) hard_state_.committed_fences.push_back(node);
  std::erase(hard_state_.provisionally_fenced, node);
  if (IsFenced(node)) return;
  if (fenced().size() >= kMaxFencedNodes) {
    std::erase(hard_state_.committed_fences, fenced().front());
    std::erase(hard_state_.provisionally_fenced, fenced().front());
    hard_state_.fenced.erase(hard_state_.fenced.begin());
  }
  hard_state_.fenced.push_back(node);
  if (kind == FenceKind::kProvisional) hard_state_.provisionally_fenced.push_back(node);
  if (!log_.configuration().IsVoter(node)) return;
  CancelNomination();
  BecomeFollower(term(), NodeId{});
}

DurableState Raft::GetDurableState(const LogBase& base) const {
  DurableState state{.hard_state = hard_state_, .base = base};
  if (log_.Contains(base.position)) {
    state.entries = log_.CopyEntries(base.position.index + 1);
    state.commit_index = GetKnownCommitPosition().index;
  }
  return state;
}

void Raft::CompactLog(LogIndex index) {
  RP_CHECK(index <= commit_index_);
  log_.CompactThrough(std::min(index, persisted_index_));
}

}  // namespace rpstore::raft
