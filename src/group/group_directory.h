#pragma once

#include <deque>
#include <string>

#include "raft/durable_state.h"
#include "raft/generation.h"
#include "runtime/file_inventory.h"
#include "runtime/runtime.h"
#include "runtime/unremoved_files.h"
#include "storage/wal/witness.h"

namespace rpstore::replication {

// Returns the removal position of a group that retired in `generation`. Only the snapshot of a
// later generation reaches it.
constexpr LogPosition GetRetiredPosition(std::uint64_t generation) {
  return {raft::GetGenerationEndTerm(generation), LogIndex{UINT64_MAX}};
}

constexpr bool IsRetiredPosition(LogPosition position) {
  return position == GetRetiredPosition(raft::GetGeneration(position.term));
}

// The contents of a group's checkpoint file: a replica, or the tombstone of a deleted one.
struct StoredReplica {
  // The group's WAL records up to this sequence are obsolete.
  WalSequence wal_sequence = 0;
  // Not zero in a tombstone. The node rejoins only from a snapshot at or after it, so a
  // stale member cannot bring an old configuration back to life.
  LogPosition removal_position;
  raft::DurableState raft_state;
  std::string state_directory;  // A name inside the group's directory.
  std::string manifest;
  // The configurations before this position say nothing about this replica's removal.
  LogPosition join_position;
  // The state files count as damaged until all of them pass verification.
  bool damaged = false;
  // The replica was fetched in place of a voter's lost one, and has not been verified since.
  bool recreated = false;
  // Not a field of the file. The replica starts verified. See RaftReplica::ClaimFoundingSnapshot.
  bool founding = false;
  // Not a field of the file. The replica must not start before this checkpoint is written.
  bool is_unwritten = false;

  bool IsTombstone() const { return removal_position != LogPosition{}; }
  LogPosition GetLastPosition() const {
    return raft_state.entries.empty() ? raft_state.base.position
                                      : raft_state.entries.back().position;
  }
};

std::string GetGroupPath(const std::string& data_directory, GroupId group);
std::string GetCheckpointPath(const std::string& group_path);
// Like GroupDirectory::ListGroups, but modifies nothing.
Result<std::vector<GroupId>> ListGroups(FileSystem& file_system, const std::string& data_directory);
// Releases up to 0.6.0 retained a copy as a second checkpoint file in the group's directory, which
// exempts a state directory from removal. Returns the paths of those files. Blocks.
Result<std::vector<std::string>> ListRetainedCheckpoints(FileSystem& file_system,
                                                         const std::string& group_path);
// Both block. Reading returns kCorruption only if the file was read and is damaged.
Status WriteStoredReplica(FileSystem& file_system, const std::string& path,
                          const StoredReplica& stored);
Result<StoredReplica> ReadStoredReplica(FileSystem& file_system, const std::string& path,
                                        OpenMode mode);

// The directory groups/<id>: a checkpoint file, and the state directories of the replica and of a
// snapshot being fetched. Replacing the checkpoint file is the commit point of every change. The
// asynchronous operations run on a worker thread, one at a time and in order.
class GroupDirectory {
 public:
  GroupDirectory(Runtime& runtime, std::shared_ptr<FileInventory> inventory,
                 const std::string& data_directory, GroupId group);

  // Returns the groups that have a directory. Blocks, like the next four methods.
  static Result<std::vector<GroupId>> ListGroups(FileSystem& file_system,
                                                 const std::string& data_directory);
  // kCorruption only if the file was read and is damaged.
  Result<StoredReplica> ReadCheckpoint() const;
  Result<bool> HasStateDirectory() const;
  Status WriteCheckpointNow(const StoredReplica& stored) const;
  Status RemoveUnusedStatesNow(const std::string& used_state_directory) const;

  // `done` receives ok, or kDiskFull with the old file intact. Other errors stop the process.
  void WriteCheckpoint(StoredReplica stored, Callback<Status> done);
  // These two repeat a failed removal until it succeeds.
  void RemoveUnusedStates(std::string used_state_directory);
  void RemoveState(const std::string& state_directory);
  void RemoveAll();
  // Runs `work` after every earlier operation. `done` may be null.
  using Work = absl::AnyInvocable<Status(FileSystem&)>;
  void EnqueueWork(Work work, Callback<Status> done);
  bool IsIdle() const { return jobs_.empty() && removal_status_.ok(); }
  // Returns an error while a state that was to be removed is still on the disk, or the disk is too
  // full for a tombstone.
  const Status& CheckRemovals() const {
    return removal_status_.ok() ? tombstone_status_ : removal_status_;
  }
  // Returns for how long the current operation has been running, or zero.
  Duration GetJobAge() const {
    return jobs_.empty() ? Duration{} : runtime_.Now() - job_start_time_;
  }

  std::string GetCheckpointPath() const;
  std::string GenerateStateName() const;
  std::string GetStatePath(const std::string& state_directory) const {
    return path_ + "/" + state_directory;
  }

 private:
  struct Job {
    Work work;
    Callback<Status> done;
  };

  // `work` removes through the set that it receives.
  void EnqueueRemoval(absl::AnyInvocable<Status(FileSystem&, UnremovedFiles&)> work);
  void StartFirstJob();

  Runtime& runtime_;
  const std::shared_ptr<FileInventory> inventory_;
  const std::string path_;
  std::deque<Job> jobs_;  // The first is running.
  TimePoint job_start_time_;
  const std::shared_ptr<UnremovedFiles> unremoved_states_ =
      std::make_shared<UnremovedFiles>(runtime_.file_system(), "an unused state directory");
  Status removal_status_;
  Status tombstone_status_;
  std::unique_ptr<Timer> removal_timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
