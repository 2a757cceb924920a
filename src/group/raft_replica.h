#pragma once

#include <map>
#include <optional>
#include <set>

#include "group/member_replacer.h"
#include "group/read_barriers.h"
#include "group/replica_repair.h"
#include "group/snapshot_source.h"
#include "group/state_rebuilder.h"
#include "group/state_verifier.h"

namespace rpstore::replication {

// One run of one replica: connects Raft to the WAL, the peers and the state machine. Installing a
// snapshot replaces the whole object, like a restart. Inputs only change state; Process acts on
// them, once per loop iteration.
class RaftReplica final : public Replica {
 public:
  static constexpr Duration kFoundingTimeout = std::chrono::seconds(10);

  // `stored` must be durable. The replica starts verified if the witness or
  // `stored.founding` says so.
  RaftReplica(HostContext& context, GroupId group, GroupDirectory& directory, StoredReplica stored);
  ~RaftReplica() override;

  GroupId group() const override { return group_; }
  bool IsLeader() const override { return applier_.leader_term() != Term{}; }
  GroupRoute GetRoute() const override;
  ReplicaStatus GetStatus() const override;
  Result<LogPosition> Propose(Slice command, Urgency urgency) override;
  void ResumeApply() override;
  void StartReadBarrier(std::vector<KeyRange> ranges, const BarrierOptions& options,
                        Callback<Status> done) override;
  bool ConfirmTerm(NodeId leader, Term term) const override;
  LogPosition GetExchangedPosition() const override { return raft_.exchanged_position(); }
  Verification GetVerification() const override { return raft_.verification(); }
  Verification GetVerificationRecord(NodeId member) const override {
    return raft_.log().GetVerificationRecord(member);
  }
  LogIndex GetAppliedIndex() const override { return applier_.applied().index; }
  LogPosition GetAppliedPosition() const override { return applier_.applied(); }
  LogPosition FindRequiredPosition(std::span<const KeyRange> ranges,
                                   LogPosition last) const override {
    return barriers_.FindRequiredPosition(ranges, last);
  }
  void ReportCorruption(const Status& cause) override;
  void ReportDamagedFile(const Status& cause) override;
  void RetainAppliedState(CopyReason reason) override;
  Status ReplaceMember(NodeId member, const Peer& replacement) override;
  Status ReplaceStalledMember(NodeId member, const Peer& replacement) override;
  Status ReplaceHealthyMember(NodeId member, const Peer& replacement) override;
  void TransferLeadership(NodeId target) override;
  Status FenceMembers(const std::vector<NodeId>& dead_members) override;
  Status Nominate(Incarnation incarnation, raft::Nomination nomination) override;
  void CancelNomination() override { raft_.CancelNomination(); }
  Status Authorize(raft::Authorization authorization) override;

  // Inputs from the host.
  void HandleRaftMessage(raft::Message message, SenderState sender_state);
  void HandleControlMessage(const Peer& sender, const wire::GroupControlMessage& message);
  void HandleRequest(const Incoming& call, const wire::OpenSnapshotRequest& request);
  void HandleRequest(const Incoming& call, const wire::ReadSnapshotRequest& request);
  void ConfirmRestart();
  // See GroupHost::RecordRollback.
  bool RecordPossibleLoss();
  void OnPeerDisconnected(NodeId node);
  void OnWalPressure() { checkpointer_.Request(); }
  // Campaigns until this replica leads a new group whose members are all verified.
  void StartFounding(Callback<Status> done);
  void Tick();
  // While the host is idle, the first tick that it must not skip.
  std::int64_t due_tick() const { return due_tick_; }
  // Returns an error while a disk operation of this replica fails or hangs.
  Status CheckDisk() const;
  // Sets the progress of the current fetch, which the leader learns with each message.
  void SetFetchedBytes(std::uint64_t fetched_bytes) { fetched_bytes_ = fetched_bytes; }
  // Frees a bounded part of the log before the checkpoint. Unless `force` is set, it keeps what
  // another member may still need.
  void CompactLog(bool force);
  void Process();
  // Fails the pending callbacks and destroys the state machine, before a deletion or replacement.
  void Shutdown();

  // Repair. The log and the vote are intact, so the replica keeps voting meanwhile.
  const ReplicaRepair& repair() const { return repair_; }
  bool IsRecreated() const { return checkpointer_.recreated(); }
  // Returns each of the other members, and of the former ones that still have a replica, in turn.
  std::optional<Peer> SelectRepairSource();
  // Returns the oldest position of a snapshot with which `source` may repair this replica.
  LogPosition GetMinRepairPosition(NodeId source) const;
  void OnRepairFailed();
  // Records whether `peer` refused the latest fetch because its files have wrong contents.
  void RecordPeerDamage(NodeId peer, bool is_damaged);

  // Returns whether a copy with the whole log is durable, or would have no record. Otherwise it
  // starts writing one: discard nothing, and call again later.
  bool RetainCopy(CopyReason reason);
  // Returns the durable checkpoint and the log up to `last_index`, for RetainedCopySet::AddCopy.
  CopySource CaptureCopy(CopyReason reason, LogIndex last_index) const;
  // Returns the copies that were started and are not durable yet. The replica's files have to
  // outlive them.
  std::vector<CopySource> ListPendingCopies() const;
  // Returns the end of the log or, if later, that of the log from which its snapshot was taken.
  LogPosition GetNewestPosition() const { return members_.GetNewestPosition(); }
  // Returns whether `term` belongs to a forced recovery of which the log has no entry.
  bool PredatesRecovery(Term term) const;
  // Returns whether the committed log that `history` describes up to `last` has all entries of this
  // one, and no forced recovery after them.
  bool IsContinuedBy(const raft::TermHistory& history, LogPosition last) const;
  // Whether a member's probe reply has shown that.
  bool is_continued_by_group() const { return is_continued_by_group_; }
  // Returns whether the committed log that `history` describes up to `last` lacks an entry that
  // this replica knows to be committed.
  bool IsContradictedBy(const raft::TermHistory& history, LogIndex last) const;
  // Whether a member's probe reply has shown that.
  bool has_contradicted_commit() const { return has_contradicted_commit_; }

  const raft::Raft& raft() const { return raft_; }
  std::size_t GetUnappliedBytes() const { return applier_.GetUnappliedBytes(); }
  LogPosition GetCheckpointPosition() const { return checkpointer_.base().position; }
  const std::optional<Removal>& removal() const { return members_.removal(); }

 private:
  using CopyKey = std::pair<CopyReason, LogIndex>;
  struct PendingCopy {
    CopySource source;  // Pins its files, so later entries may discard their records.
    std::unique_ptr<Timer> retry_timer;
  };

  bool AwaitsConfirmation() const { return !raft_.verification().IsEmpty() && !raft_.verified(); }
  bool IsDamaged() const { return repair_.IsDamaged(); }
  bool IsImpaired() const;
  bool IsPortBlocked(NodeId node) const;
  SenderState GetSenderState() const;
  bool AdmitSender(NodeId sender, const Verification& verification, bool is_verified);
  void UpdateWitness();
  void RequestConfirmation();
  void HandleProbeReply(NodeId sender, const wire::MemberProbeReply& reply);
  // Call before an input that reads or resets a timeout.
  void CountSkippedTicks();
  // Both make Process run in this loop iteration. MarkChanged also ends the host's idle state.
  void MarkChanged();
  void ScheduleProcessing();
  void OpenStateMachine();
  void CloseStateMachine();
  void ScheduleStateClose();
  // Handles `event`, and makes the next checkpoint store whether the replica is damaged.
  void RecordDamage(RepairEvent event);
  void StartLogExchange();
  void ApplyCommittedEntries();
  void ServeEntryBoundary();
  void ExecuteEffects();
  void PublishRouteChange();
  bool ClaimFoundingSnapshot(NodeId requester, std::uint64_t fetch_id);
  void TickFounding();
  void TickClosedState();
  void TickImpairedState();
  bool CanReopenState(std::int64_t delay_ticks) const;
  void VerifyDamagedState();
  void HandleRebuildOutcome(const StateRebuilder::Outcome& outcome);
  Status CheckCanServeDamagedSnapshot(NodeId requester, bool has_replica);
  Status CheckCanServeSnapshot(NodeId requester, const wire::OpenSnapshotRequest& request);
  void StartCopy(CopyReason reason, LogIndex last_index);
  void WritePendingCopy(CopyKey key);
  std::vector<KeyRange> ListCopyRanges(LogIndex last_index) const;
  std::optional<CopyReason> FindReasonToRetain(const raft::Message& message) const;

  HostContext& context_;
  const GroupId group_;
  GroupDirectory& directory_;
  const std::int64_t start_tick_;
  Checkpointer checkpointer_;
  SnapshotSource snapshots_;
  StateVerifier verifier_{context_, checkpointer_};
  StateRebuilder rebuilder_{context_, checkpointer_};
  raft::Raft raft_;
  Applier applier_;
  ReadBarriers barriers_;
  MemberTracker members_;
  MemberReplacer replacer_;

  bool changed_ = false;
  bool destroying_ = false;
  std::int64_t due_tick_ = 0;
  std::int64_t skipped_tick_count_ = context_.ticks.skipped_tick_count();  // Known to `raft_`.
  Verification witness_verification_;
  // The leader, term and committed configuration index of the latest route change.
  std::tuple<NodeId, Term, LogIndex> published_route_;
  Term transfer_term_{};  // The last term that a leader asked this replica to start.
  Callback<Status> on_founded_;
  std::map<NodeId, std::uint64_t> founding_fetch_ids_;

  ReplicaRepair repair_{checkpointer_.damaged()};
  bool has_contradicted_commit_ = false;
  bool is_continued_by_group_ = false;
  std::set<NodeId> damaged_peers_;
  // When each member last asked this damaged replica for a snapshot in order to catch up.
  std::map<NodeId, std::int64_t> catch_up_request_ticks_;
  std::size_t repair_attempt_count_ = 0;
  std::int64_t close_tick_ = 0;  // Of the latest RepairEvent::kCloseStarted.
  std::int64_t apply_wait_ticks_ = 0;
  std::int64_t open_wait_ticks_ = 0;
  std::uint64_t fetched_bytes_ = 0;
  std::map<CopyKey, PendingCopy> pending_copies_;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
