#pragma once

#include <string>

#include "group/applier.h"
#include "group/group_directory.h"
#include "group/host_context.h"

namespace rpstore::replication {

// Writes a replica's checkpoints, one at a time, and pins the files of the durable one. The log in
// memory always reaches back to base(), so that checkpoint can be sent as a snapshot, reopened, or
// rewritten with a longer log at any time.
class Checkpointer {
 public:
  // While a retained copy is not durable, the durable checkpoint and its log take its place.
  enum class Hold : std::uint8_t {
    kNone,
    kWait,     // Until the copy's first attempt has ended.
    kLogOnly,  // Checkpoints keep their state, and only release the WAL.
  };

  // `stored` is the durable checkpoint; its entries are not kept.
  Checkpointer(HostContext& context, GroupId group, GroupDirectory& directory,
               const StoredReplica& stored);

  // Makes a checkpoint due, unless one is in progress. Repeat it for as long as the reason lasts.
  void Request() { requested_ |= IsIdle(); }
  // Starts a checkpoint if one is due. Without a state machine only the log is saved.
  void StartIfDue(const raft::Raft& raft, const Applier& applier);
  // Returns the durable checkpoint with every entry that `raft` has logged since.
  StoredReplica GetStoredReplica(const raft::Raft& raft) const;
  void OnStateOpened(Checkpoint checkpoint) { checkpoint_ = std::move(checkpoint); }
  void OnStateClosed();
  // Each sets a flag of StoredReplica, and makes a checkpoint due until the file has that value.
  void SetDamaged(bool damaged) { flags_.damaged = damaged; }
  void ClearRecreated() { flags_.recreated = false; }

  void set_hold(Hold hold) { hold_ = hold; }

  bool IsIdle() const { return phase_ == Phase::kIdle; }
  const Status& last_status() const { return last_status_; }
  bool damaged() const { return flags_.damaged; }
  bool recreated() const { return flags_.recreated; }
  GroupDirectory& directory() const { return directory_; }
  const std::string& state_directory() const { return state_directory_; }
  const raft::LogBase& base() const { return base_; }
  WalSequence wal_sequence() const { return wal_sequence_; }
  // Its files are listed and pinned only while the state machine is open.
  const Checkpoint& checkpoint() const { return checkpoint_; }
  std::string GetStatePath() const { return directory_.GetStatePath(state_directory_); }
  LogPosition join_position() const { return join_position_; }
  // The end of the log with which the replica started.
  LogIndex initial_last_index() const { return initial_last_index_; }
  std::int64_t GetAgeTicks() const { return context_.tick_count - finish_tick_; }

 private:
  enum class Phase : std::uint8_t { kIdle, kCapturing, kWriting };

  struct Flags {
    bool damaged = false;
    bool recreated = false;
    bool operator==(const Flags&) const = default;
  };

  // The result has no manifest.
  StoredReplica MakeStoredReplica(const raft::Raft& raft, const raft::LogBase& base) const;
  void WriteFile(StoredReplica stored, Checkpoint checkpoint, const Applier& applier);
  void Finish(const Status& status);

  HostContext& context_;
  const GroupId group_;
  GroupDirectory& directory_;
  const std::string state_directory_;
  const LogPosition join_position_;
  const LogIndex initial_last_index_;
  const std::int64_t start_tick_;
  raft::LogBase base_;
  WalSequence wal_sequence_;
  Checkpoint checkpoint_;
  Checkpoint unwritten_checkpoint_;
  Flags flags_;
  Flags stored_flags_ = flags_;  // Those of the durable checkpoint.
  Phase phase_ = Phase::kIdle;
  Hold hold_ = Hold::kNone;
  bool requested_ = false;
  Status last_status_;
  std::int64_t finish_tick_;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
