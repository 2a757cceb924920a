#pragma once

#include <memory>
#include <optional>

#include "group/raft_replica.h"
#include "group/snapshot_fetcher.h"

namespace rpstore::replication {

// Everything that a node has of one group, and the transitions between its forms:
//
//   nothing, a tombstone or a damaged checkpoint --founding or a snapshot--> a replica
//   a replica that lags or is damaged            --a snapshot-------------> a new replica
//   a replica that was removed or retired        --deletion---------------> a tombstone
//
// A node without a replica neither votes nor answers read barriers.
class ReplicaSlot {
 public:
  ReplicaSlot(HostContext& context, GroupId group);

  // `stored` is nullopt for a damaged checkpoint.
  void Recover(std::optional<StoredReplica> stored);
  void Found(std::vector<Peer> members, Callback<Status> done);
  // Deletes the replica at the next tick, unless it is past `position` by then.
  void Retire(LogPosition position) { pending_retirement_ = position; }
  // See the methods of GroupHost with these names.
  bool HasDiscardableState() const { return retired_copy_.has_value(); }
  void DiscardRetiredState();
  void KeepRetiredState() {
    keeps_state_ = true;
    retired_copy_.reset();
  }

  void HandleRaftMessage(const Peer& sender, raft::Message message, SenderState sender_state);
  void HandleControlMessage(const Peer& sender, const wire::GroupControlMessage& message);
  void Tick();
  // Returns an error while a disk operation of this slot fails or hangs.
  Status CheckDisk() const;
  const Status& CheckRemovals() const { return directory_.CheckRemovals(); }
  // Stops the replica for the rest of the process, and keeps its files.
  void Suspend();
  // See GroupHost::RecordRollback.
  bool RecordPossibleLoss();

  RaftReplica* replica() const { return replica_.get(); }
  // Returns whether the slot has no replica and no work in progress, and so needs no ticks.
  bool IsDormant() const;
  // See GroupHost::ListHeldGroups.
  bool MayStoreRecords() const;
  // See GroupHost::ListAwaitedGroups.
  bool AwaitsSnapshot() const;
  // Such a slot needs ticks although it is dormant.
  bool HasDamagedCheckpoint() const;
  LogPosition removal_position() const { return removal_position_; }
  bool HasTombstone() const { return removal_position_ != LogPosition{}; }
  bool IsRetired() const { return IsRetiredPosition(removal_position_); }
  // Orders dormant slots by age. A slot with a damaged checkpoint is the newest.
  WalSequence tombstone_sequence() const { return tombstone_sequence_; }
  // Removes the files of a dormant slot. It can be destroyed once it is dormant again.
  void Purge();
  bool purged() const { return purged_; }

 private:
  void FetchSnapshot(const Peer& source, LogPosition min_position);
  void HandleFetchResult(Result<StoredReplica> fetched);
  void InstallSnapshot(StoredReplica snapshot);
  const GroupRoute* FindRoute() const;
  void TickDamagedCheckpoint();
  void Delete(Removal removal);
  std::optional<CopyReason> FindReasonToRetain(const StoredReplica& snapshot) const;
  std::optional<CopyReason> FindReasonToRetain(const Removal& removal) const;
  // Makes the next Commit wait for the copies that the replica has started, and for a new one if
  // `reason` is set.
  void CapturePendingCopies(std::optional<CopyReason> reason);
  void StopReplica();
  // Makes `stored` the durable checkpoint and, unless it is a tombstone, starts a replica from it.
  void Commit(StoredReplica stored);
  void WritePendingCopies();
  void WritePendingCheckpoint();
  void StartPendingReplica();

  HostContext& context_;
  const GroupId group_;
  GroupDirectory directory_;
  LogPosition removal_position_;
  WalSequence tombstone_sequence_ = 0;
  std::optional<LogPosition> pending_retirement_;
  // The position of the copy that this process has retained at a retirement, unless it must stay.
  std::optional<LogPosition> retired_copy_;
  bool keeps_state_ = false;
  bool purged_ = false;
  bool has_suspended_replica_ = false;
  // The checkpoint being committed. There is no replica meanwhile.
  std::optional<StoredReplica> pending_;
  std::vector<CopySource> pending_copies_;  // Written before `pending_`.
  std::int64_t commit_start_tick_ = 0;
  Callback<Status> on_founded_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<SnapshotFetcher> fetcher_;
  int failed_fetch_count_ = 0;
  int local_fetch_error_count_ = 0;  // Both count since the last successful fetch.
  std::uint64_t fetch_id_ = 0;       // See OpenSnapshotRequest.
  std::int64_t next_fetch_tick_ = 0;
  std::int64_t offer_expiry_tick_ = 0;
  // For a damaged checkpoint, while gossip does not list this node as a voter.
  std::optional<RemovalTracker> removal_tracker_;
  std::unique_ptr<RaftReplica> replica_;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
