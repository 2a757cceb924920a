#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "raft/authorization.h"
#include "raft/log.h"
#include "raft/message.h"
#include "raft/nomination.h"
#include "raft/progress.h"
#include "raft/quorum.h"
#include "raft/urgency.h"

namespace rpstore::raft {

// Timeouts count ticks, and the driver skips missed ticks, so a stall of the local event loop is
// not mistaken for a silent peer.
inline constexpr std::chrono::milliseconds kTickPeriod{50};

struct Options {
  // The incarnation must be new for every Raft object of one node and group.
  ReplicaId self;
  // Whether the witness proves the durable state current. False for a new or reset replica.
  bool verified = false;
  // From the witness, also if the replica starts unverified and awaits MarkVerified.
  Verification verification;
  // Compatibility with 0.6.0: false until the cluster is finalized.
  bool records_verifications = true;
  int heartbeat_ticks = 2;
  int election_ticks = 6;
  // After this long without a new entry, the heartbeat period and every timeout that depends on it
  // grow by idle_extension_ticks.
  int idle_after_ticks = 40;
  int idle_extension_ticks = 4;
  // A leader whose oldest write is pending for this long yields to a follower that has synced it in
  // a fraction of that time.
  int disk_stall_ticks = 20;
  std::size_t max_append_bytes = std::size_t{256} << 10;
  // Unacknowledged bytes per follower.
  std::size_t max_in_flight_bytes = std::size_t{4} << 20;
  std::size_t max_uncommitted_bytes = std::size_t{32} << 20;
};

enum class ReplicaRole : std::uint8_t { kFollower, kPreCandidate, kCandidate, kLeader };

enum class FenceKind : std::uint8_t {
  // Only verified survivors count, so nothing can be lost.
  kProvisional,
  // The survivors count whether verified or not. Their logs may lack committed entries.
  kFinal,
  // Either of those after the survivors' first commit. Each of them then holds every committed
  // entry, so their elections are ordinary ones.
  kCommitted,
};

// How far the node is behind in reading its messages, from any sender.
struct InputDelay {
  std::chrono::nanoseconds queue_delay{};  // Of the recently read ones.
  // Since the arrival of the last one that was read. It is also long if none has arrived.
  std::chrono::nanoseconds newest_input_age{};
  bool has_unread_input = false;
  // How much longer than the election timeout a working peer may be silent.
  std::chrono::nanoseconds stall_allowance{};
  // Bytes of a large frame have just arrived from one of Raft::ListOverduePeers. Its heartbeat or
  // reply may wait behind them.
  bool is_transfer_arriving = false;
};

// The work that the driver owes. The parts are independent and should run in parallel: Raft itself
// withholds each message until the state that it depends on is durable.
struct Effects {
  // Append to the WAL, then call OnPersisted(write->id). If the first entry's index is not above
  // the previous last index, the log was truncated there.
  std::optional<LogWrite> write;
  std::vector<Message> messages;
  // Members that need entries from before the compaction point. Each is named again after every
  // heartbeat until it has a snapshot.
  std::vector<Peer> snapshots_needed;
  // The group has discarded entries that this replica has committed, or its log has forked from
  // another member's (see TermChecksum). Reset it to empty.
  bool diverged = false;
  // Another run under this node's id has started its verification or written entries, so this one
  // is unverified again.
  bool superseded = false;
};

// One replica's consensus state machine. Performs no I/O and is confined to one event loop.
//
// After any batch of inputs the driver calls TakeEffects, applies the entries up to commit_index()
// from log(), calls OnApplied, and copies verification() to the witness.
class Raft {
 public:
  // The state machine must be at state.base.position.
  Raft(const Options& options, DurableState state);

  // Call every kTickPeriod. `delay` postpones an election and a leader's resignation.
  void Tick(const InputDelay& delay = {});
  // Returns the leader if its heartbeat is late, or the members of a leader that lacks a quorum.
  std::vector<NodeId> ListOverduePeers() const;
  // Makes a leader send heartbeats now. Call it instead of Tick if the local event loop was
  // stalled, so that messages may be unread: no timeout may then advance.
  void SendHeartbeats();
  // Returns how many of the next ticks would only count, if no input arrived. It is 0 unless the
  // group is idle and no heartbeat or reply is overdue.
  std::int64_t CountSkippableTicks() const;
  // Replaces `count` of those ticks. Call it before the next input or Tick.
  void SkipTicks(std::int64_t count);
  void Step(Message message);
  // Returns whether a message with these values may be used. If the record of `node` supersedes
  // them, the sender is told so. Step calls it; the driver calls it for every other message.
  bool AdmitSender(NodeId node, const Verification& verification, bool is_verified);
  // Reports a reset or refused connection. If `node` is the leader, a pre-vote starts at once.
  void OnPeerDisconnected(NodeId node);
  // Reports whether this node's calls fail to reach the current leader's port. A leader hands over
  // once all of its eligible successors report that.
  void SetLeaderPortBlocked(bool is_blocked) { blocked_node_ = is_blocked ? leader_ : NodeId{}; }
  // Reports that the write `write_id` and all earlier ones are durable.
  void OnPersisted(std::uint64_t write_id);
  void OnApplied(LogIndex index);
  // Batches everything since the last call into one write and, normally, one message per peer.
  [[nodiscard]] Effects TakeEffects();

  // Returns why Propose would refuse: kUnavailable unless this is a leader that reaches a quorum
  // and is not transferring leadership; kOverloaded beyond max_uncommitted_bytes.
  Status CheckCanPropose() const;
  // Appends a kCommand entry. The command is committed if and only if an entry with the returned
  // position is. After an error nothing was appended.
  Result<LogPosition> Propose(Slice command, Urgency urgency = Urgency::kHigh);
  // Ends any batching delay of the entries up to `index` for the member `node`, which needs them.
  void ExpediteEntries(NodeId node, LogIndex index);
  // Changes the members, through joint consensus if `voters` differ from the current ones. Raft
  // leaves the joint configuration by itself, and a leader that was removed hands over. Returns
  // kUnavailable during another change or before this term's first commit.
  Result<LogPosition> ProposeConfiguration(std::vector<Peer> voters, std::vector<Peer> learners);
  // Starts a pre-vote now, as a new group's founder does.
  void StartCampaign();
  // While `is_suspended`, an unverified replica votes and follows but starts no election.
  void SetCampaignSuspended(bool is_suspended) { is_campaign_suspended_ = is_suspended; }
  bool IsCampaignSuspended() const {
    return is_campaign_suspended_ && GetOwnSupport() != Support::kVerified;
  }
  // Refuses proposals until `target` has taken over or election_ticks have passed. A zero `target`
  // selects the reachable voter with the longest log.
  Status TransferLeadership(NodeId target);
  bool IsEligibleSuccessor(const Progress& follower) const;

  // Commits up to `committed`, a position that any replica reported as committed, if the local log
  // contains it. Otherwise followers learn of a commit only from the next append or heartbeat.
  void AdvanceCommit(LogPosition committed);
  // Commits, together with another follower, all entries of this term that either of them has. Call
  // it when the leader is silent. It ends when the leader's next append arrives.
  void StartLogExchange();
  // An exchange with this replica may have committed the entries up to here without the leader's
  // knowledge, so a read must not rely on a lower commit position of the leader.
  LogPosition exchanged_position() const { return exchanged_position_; }

  // Declares `node` permanently lost. Its messages are ignored, the fence spreads to the other
  // members, a new term starts, and every quorum needs all remaining voters until `node` is
  // removed. Passing kFinal may lose data if a survivor is unverified. With two of three voters
  // fenced, only a nominated replica campaigns.
  void FenceNode(NodeId node, FenceKind kind);
  // Starts a forced recovery: fences the dead voters and, unless this replica leads, begins a new
  // generation. It can then be elected at any step of a membership change, even as a learner. If it
  // is elected alone, it accepts no command until it has promoted a second voter. The nomination
  // ends with this object, with an append from another leader, with the fence of another voter, and
  // with a commit in a configuration that has an unfenced majority.
  void Nominate(const Peer& nominee, const Nomination& nomination);
  void CancelNomination();
  bool IsNominated() const { return is_nominated_; }
  // Returns the configuration whose quorum elects this replica, and which it then leads.
  const Configuration& GetCampaignConfiguration() const;
  // Enters the generation of `authorization`, and counts its voters as verified in elections and
  // commits, but not in reads. Refused unless they include this run, if it may have lost entries,
  // and if it has a leader of an earlier generation.
  Status Authorize(Authorization authorization);
  // Sets HardState::may_have_lost_entries, unless the replica is verified.
  void RecordPossibleLoss();
  bool MayHaveLostEntries() const;
  // Makes the replica verified, like Options::verified, unless its own log supersedes it.
  void MarkVerified();
  void EnableVerificationRecords() { options_.records_verifications = true; }

  // Returns what a checkpoint of the state machine at `base` must store. It supersedes every
  // LogWrite taken so far. `base` is log().GetBaseAt(applied index), or that of a received
  // snapshot, which is installed by starting a new Raft object from the result.
  DurableState GetDurableState(const LogBase& base) const;
  // Frees the entries up to `index`, which must be applied. A member that still needs them gets a
  // snapshot. Independent of checkpoints.
  void CompactLog(LogIndex index);

  ReplicaRole role() const { return role_; }
  bool IsLeader() const { return role_ == ReplicaRole::kLeader; }
  // Zero if unknown.
  NodeId leader() const { return leader_; }
  Incarnation incarnation() const { return options_.self.incarnation; }
  Term term() const { return hard_state_.term; }
  bool verified() const { return verified_; }
  // Not empty if the replica is verified, or awaits MarkVerified with Options::verification.
  const Verification& verification() const { return verification_; }
  const std::vector<NodeId>& fenced() const { return hard_state_.fenced; }
  const HardState& hard_state() const { return hard_state_; }
  bool IsHardStateDurable() const { return hard_state_write_id_ <= persisted_write_id_; }
  // Returns whether `node` has a fence of at least `kind`.
  bool IsFenced(NodeId node, FenceKind kind = FenceKind::kProvisional) const;
  const Log& log() const { return log_; }
  LogIndex commit_index() const { return commit_index_; }
  LogPosition GetCommitPosition() const { return log_.GetPosition(commit_index_); }
  // Includes the commits that an earlier run has stored with its log writes. It serves only to
  // notice a loss: no decision of Raft depends on it.
  LogPosition GetKnownCommitPosition() const {
    return log_.GetPosition(std::max(commit_index_, recovered_commit_index_));
  }
  // The other members, on a leader. A learner is ready for promotion once its verified_match_index
  // is near commit_index().
  const std::vector<Progress>& followers() const { return followers_; }
  // Returns whether this is a leader whose resignation only an InputDelay postpones.
  bool HasLostQuorum() const;
  // Returns the age of the oldest unsynced write, or 0.
  std::int64_t GetSyncDelayTicks() const;
  bool IsDiskStalled() const { return GetSyncDelayTicks() >= options_.disk_stall_ticks; }

 private:
  struct PendingWrite {
    std::uint64_t id = 0;
    LogIndex last_index{};
    std::int64_t start_tick = 0;
    // On a leader: how long a follower that could lead took to sync the same entries.
    std::optional<std::int64_t> successor_sync_ticks;
  };

  struct LogExchange {
    LogPosition durable_position;         // That the peer reported in this term, while verified.
    std::optional<MessageKind> due_kind;  // Sent once the local log is synced.
  };

  // raft.cc: terms and persistence.
  NodeId self() const { return options_.self.node; }
  Message MakeMessage(MessageKind kind, NodeId to) const;
  bool ObserveTerm(const Message& message);
  void BecomeFollower(Term new_term, NodeId leader);
  void MarkHardStateChanged();
  void AppendToLog(Entry entry);
  void TruncateLogFrom(LogIndex first);
  std::optional<LogWrite> TakeWrite();

  // verification.cc
  bool IsSuperseded(NodeId node, const Verification& verification) const;
  void RevokeVerificationIfSuperseded();
  void RevokeVerification();
  void ObserveVerificationEntry(const Entry& entry);
  void UpdateVerified();
  bool CanRecordVerifications() const;
  LogIndex AppendVerification(const ReplicaId& replica, const Verification& from_witness);
  void RecordVerificationIfMissing(NodeId node, const Verification& verification);

  // authorization.cc
  bool IsAuthorized(const ReplicaId& replica) const;
  // Returns what `support` of `replica` counts as in an election or a commit.
  Support ApplyAuthorization(const ReplicaId& replica, Support support) const;
  Support GetOwnSupport() const;
  void EndAuthorizationOfOtherRuns(const ReplicaId& replica);
  void ClearPossibleLoss();

  // election.cc
  void ResetElectionDeadline();
  bool CanCampaign() const;
  bool HasLiveLeader() const;
  void RequestVotes(MessageKind kind, Term proposed_term);
  void BecomeCandidate(Term min_term = {});
  Message MakeVoteReply(MessageKind kind, const Message& request, bool granted) const;
  void HandlePreVote(const Message& request);
  void HandleVote(const Message& request);
  void HandleVoteReply(const Message& reply);
  // Votes that are a quorum only because of uncommitted fences, or that come from a minority of the
  // voters, do not prove that this log is complete.
  bool IsElectionForced();
  void CountVotes();

  // follower.cc
  bool ContradictsCommittedPrefix(LogPosition position) const;
  std::optional<LogPosition> FindCommitConflict(const Message& request) const;
  void HandleAppend(Message request);
  void RejectAppend(const Message& request, LogPosition last_possible_match);
  void FlushAppendReply();

  // log_exchange.cc
  bool CanExchangeLogs() const;
  void HandleExchange(Message message);
  bool CanRelayEntriesAfter(LogPosition position) const;
  void CommitExchangedEntries();
  void FlushExchanges();

  // leader.cc: proposals, commits, membership and transfer.
  void BecomeLeader();
  void TickLeader(std::int64_t reply_delay_ticks);
  void YieldToFasterDisk();
  void YieldIfPortIsBlocked();
  LogPosition AppendAsLeader(EntryType type, Slice payload, Urgency urgency = Urgency::kHigh);
  void TickFollower(Progress& follower) const;
  bool IsIdle(const Progress& follower) const;
  bool IsReachable(const Progress& follower) const;
  bool HasVoterThatFailedEarlier() const;
  // Counts no other follower than `only_follower`, unless that is zero.
  bool HasActiveQuorum(NodeId only_follower = {}) const;
  bool IsDurableOnQuorum(LogIndex index) const;
  Status CheckActiveLeader() const;
  void UpdateLeaderCommit();
  void CommitFences();
  void FinishConfigurationChange();
  void AddMissingFollowers();
  const Progress* FindBestSuccessor() const;

  // replication.cc: the leader's exchange with one follower.
  void HandleAppendReply(const Message& reply);
  // Returns whether `reply` names an entry of this term that this leader has forgotten.
  bool ProvesRollback(const Message& reply) const;
  void HandleAppendRejection(Progress& follower, const Message& reply);
  bool CanDelayEntries(const Progress& follower) const;
  void FlushFollower(Progress& follower);
  void SendAppend(Progress& follower, std::vector<Entry> entries);

  Options options_;
  std::minstd_rand random_;
  HardState hard_state_;
  Log log_;
  Effects effects_;
  ReplicaRole role_ = ReplicaRole::kFollower;
  NodeId leader_{};
  LogIndex commit_index_{};
  LogIndex applied_index_{};
  LogIndex recovered_commit_index_{};  // At most the last index.
  bool verified_ = false;
  Verification verification_;
  bool is_campaign_suspended_ = false;
  std::vector<ReplicaId> authorized_voters_;
  bool is_nominated_ = false;
  // Set from the nomination until the election.
  std::optional<Configuration> recovery_configuration_;
  // The first entry in the log that carries options_.self, or zero.
  LogIndex verification_index_{};
  Verification pending_verification_;  // What that entry grants.

  // persisted_index_ <= written_index_, the last entry handed to the driver.
  LogIndex persisted_index_{};
  LogIndex written_index_{};
  std::uint64_t next_write_id_ = 1;
  std::uint64_t persisted_write_id_ = 0;
  std::uint64_t hard_state_write_id_ = 0;
  std::deque<PendingWrite> pending_writes_;

  std::int64_t tick_count_ = 0;
  std::int64_t queue_delay_ticks_ = 0;  // The decaying peak of InputDelay::queue_delay.
  std::int64_t transfer_end_tick_ = 0;  // An election timeout after the last arriving transfer.
  std::int64_t leader_contact_tick_ = 0;
  std::int64_t campaign_start_tick_ = 0;
  std::int64_t election_deadline_tick_ = 0;
  int leaderless_term_count_ = 0;  // Entered since this replica last knew a leader.
  std::map<NodeId, Support> votes_;
  // A grant that waits for the vote to become durable.
  std::optional<Message> pending_vote_reply_;

  // Follower: the prefix known to match this term's leader, and how much of it was acknowledged.
  LogIndex matched_index_{};
  LogIndex acknowledged_index_{};
  bool append_reply_due_ = false;
  bool leader_idle_ = false;
  NodeId blocked_node_{};
  std::map<NodeId, LogExchange> exchanges_;
  // The last entry that was relayed to another follower, and when it counts as lost.
  LogPosition relayed_position_;
  std::int64_t relay_expiry_tick_ = 0;
  // It is not persisted, so a replica assumes that its whole log was exchanged when it starts, and
  // again when it becomes verified.
  LogPosition exchanged_position_ = log_.GetLastPosition();

  // Leader.
  std::vector<Progress> followers_;
  LogIndex term_start_index_{};
  LogIndex broadcast_index_{};  // The last entry with Urgency::kHigh.
  // The voter that was first to acknowledge the latest acknowledged entry. Its entries never wait.
  NodeId fastest_follower_{};
  std::size_t uncommitted_bytes_ = 0;
  std::int64_t quorum_contact_tick_ = 0;
  std::int64_t last_append_tick_ = 0;
  NodeId transfer_target_{};
  std::int64_t transfer_deadline_tick_ = 0;
  bool timeout_now_sent_ = false;
};

}  // namespace rpstore::raft
