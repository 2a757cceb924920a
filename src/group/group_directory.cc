#include "group/group_directory.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/error.h"
#include "group/group.pb.h"
#include "group/wire_position.h"
#include "raft/codec.h"

namespace rpstore::replication {
namespace {

constexpr std::uint32_t kCheckpointFormatVersion = 1;
constexpr Duration kRemovalRetryDelay = std::chrono::seconds(1);
constexpr std::string_view kStatePrefix = "state-";
constexpr std::string_view kRetainedPrefix = "retained-";

std::string GetGroupsPath(const std::string& data_directory) { return data_directory + "/groups"; }

Status WriteCheckpointFile(FileSystem& file_system, FileInventory& inventory,
                           const std::string& path, const StoredReplica& stored) {
  // A checkpoint that was moved away needs the WAL records and files that this one would release.
  RP_RETURN_IF_ERROR(inventory.CheckFile(path));
  std::string directory = GetParentDirectory(path);
  if (!stored.IsTombstone()) directory += "/" + stored.state_directory;
  RP_RETURN_IF_ERROR(file_system.CreateDirectories(directory));
  RP_RETURN_IF_ERROR(WriteStoredReplica(file_system, path, stored));
  return inventory.Add(path);
}

Status RemoveOtherStates(FileSystem& file_system, UnremovedFiles& states,
                         const std::string& group_path, const std::string& used_state_directory) {
  const auto names = file_system.ListDirectory(group_path);
  if (!names) return names.error();
  Status first_error;
  for (const std::string& name : *names) {
    if (!name.starts_with(kStatePrefix) || name == used_state_directory ||
        std::ranges::binary_search(*names, fmt::format("{}{}", kRetainedPrefix, name))) {
      continue;
    }
    Status status = states.Remove(fmt::format("{}/{}", group_path, name));
    if (first_error.ok()) first_error = std::move(status);
  }
  return first_error;
}

}  // namespace

std::string GetGroupPath(const std::string& data_directory, GroupId group) {
  return fmt::format("{}/{:016x}", GetGroupsPath(data_directory), ToInteger(group));
}

std::string GetCheckpointPath(const std::string& group_path) { return group_path + "/checkpoint"; }

Result<std::vector<GroupId>> ListGroups(FileSystem& file_system,
                                        const std::string& data_directory) {
  const auto names = file_system.ListDirectory(GetGroupsPath(data_directory));
  if (!names) return MakeError(names.error());
  std::vector<GroupId> groups;
  for (const std::string& name : *names) {
    std::uint64_t id = 0;
    if (name.size() == 16 && absl::SimpleHexAtoi(name, &id)) groups.push_back(GroupId{id});
  }
  return groups;
}

Result<std::vector<std::string>> ListRetainedCheckpoints(FileSystem& file_system,
                                                         const std::string& group_path) {
  return file_system.ListDirectory(group_path).map([&group_path](const auto& names) {
    std::vector<std::string> paths;
    for (const std::string& name : names) {
      if (name.starts_with(kRetainedPrefix) && !name.ends_with(".tmp")) {
        paths.push_back(fmt::format("{}/{}", group_path, name));
      }
    }
    return paths;
  });
}

Status WriteStoredReplica(FileSystem& file_system, const std::string& path,
                          const StoredReplica& stored) {
  wire::GroupCheckpointFile file;
  file.set_wal_sequence(stored.wal_sequence);
  EncodePosition(stored.removal_position, *file.mutable_removal_position());
  if (!stored.IsTombstone()) {
    file.set_raft_state(raft::EncodeDurableState(stored.raft_state));
    file.set_state_directory(stored.state_directory);
    file.set_manifest(stored.manifest);
    EncodePosition(stored.join_position, *file.mutable_join_position());
    file.set_damaged(stored.damaged);
    file.set_recreated(stored.recreated);
  }
  return WriteCheckedFile(file_system, path, kCheckpointFormatVersion, file.SerializeAsString());
}

Result<StoredReplica> ReadStoredReplica(FileSystem& file_system, const std::string& path,
                                        OpenMode mode) {
  const auto bytes = ReadCheckedFile(file_system, path, kCheckpointFormatVersion, mode);
  if (!bytes) return MakeError(bytes.error());
  wire::GroupCheckpointFile file;
  if (!file.ParseFromString(*bytes)) {
    return MakeError(StatusCode::kCorruption, "{} is malformed", path);
  }
  StoredReplica stored{.wal_sequence = file.wal_sequence(),
                       .removal_position = DecodePosition(file.removal_position()),
                       .state_directory = file.state_directory(),
                       .manifest = file.manifest(),
                       .join_position = DecodePosition(file.join_position()),
                       .damaged = file.damaged(),
                       .recreated = file.recreated()};
  if (stored.IsTombstone()) return stored;
  auto raft_state = raft::DecodeDurableState(file.raft_state());
  if (!raft_state) return MakeError(raft_state.error().AddContext(path));
  stored.raft_state = std::move(*raft_state);
  return stored;
}

GroupDirectory::GroupDirectory(Runtime& runtime, std::shared_ptr<FileInventory> inventory,
                               const std::string& data_directory, GroupId group)
    : runtime_(runtime),
      inventory_(std::move(inventory)),
      path_(GetGroupPath(data_directory, group)) {}

Result<std::vector<GroupId>> GroupDirectory::ListGroups(FileSystem& file_system,
                                                        const std::string& data_directory) {
  const std::string path = GetGroupsPath(data_directory);
  if (Status status = file_system.CreateDirectories(path); !status.ok()) return MakeError(status);
  // After a process crash a group's directory may be visible but not yet durable.
  if (Status status = file_system.SyncDirectory(path); !status.ok()) return MakeError(status);
  return replication::ListGroups(file_system, data_directory);
}

Result<StoredReplica> GroupDirectory::ReadCheckpoint() const {
  // After a process crash the last rename may be visible but not yet durable.
  FileSystem& file_system = runtime_.file_system();
  if (Status status = file_system.SyncDirectory(path_); !status.ok()) return MakeError(status);
  return ReadStoredReplica(file_system, GetCheckpointPath(), OpenMode::kExisting);
}

Result<bool> GroupDirectory::HasStateDirectory() const {
  return runtime_.file_system().ListDirectory(path_).map([](const std::vector<std::string>& names) {
    return std::ranges::any_of(
        names, [](const std::string& name) { return name.starts_with(kStatePrefix); });
  });
}

Status GroupDirectory::WriteCheckpointNow(const StoredReplica& stored) const {
  return WriteCheckpointFile(runtime_.file_system(), *inventory_, GetCheckpointPath(), stored);
}

Status GroupDirectory::RemoveUnusedStatesNow(const std::string& used_state_directory) const {
  return RemoveOtherStates(runtime_.file_system(), *unremoved_states_, path_, used_state_directory);
}

void GroupDirectory::WriteCheckpoint(StoredReplica stored, Callback<Status> done) {
  const bool is_tombstone = stored.IsTombstone();
  EnqueueWork(
      [inventory = inventory_, path = GetCheckpointPath(),
       stored = std::move(stored)](FileSystem& file_system) {
        return WriteCheckpointFile(file_system, *inventory, path, stored);
      },
      [this, is_tombstone, done = std::move(done)](Status status) mutable {
        if (!status.ok() && status.code() != StatusCode::kDiskFull) {
          return runtime_.StopProcess(status.AddContext("writing a checkpoint"));
        }
        if (is_tombstone) tombstone_status_ = status;
        // The state's files may be all that can free space. If the node restarts before the
        // tombstone is written, it finds a damaged replica, and learns of the removal again.
        if (is_tombstone && !status.ok()) RemoveUnusedStates("");
        done(std::move(status));
      });
}

void GroupDirectory::RemoveUnusedStates(std::string used_state_directory) {
  EnqueueRemoval([path = path_, used = std::move(used_state_directory)](FileSystem& file_system,
                                                                        UnremovedFiles& states) {
    return RemoveOtherStates(file_system, states, path, used);
  });
}

void GroupDirectory::RemoveState(const std::string& state_directory) {
  EnqueueRemoval(
      [path = GetStatePath(state_directory)](FileSystem& /*file_system*/, UnremovedFiles& states) {
        return states.Remove(path);
      });
}

// A retry removes only the paths that have failed, since a fetch may have created another state.
void GroupDirectory::EnqueueRemoval(absl::AnyInvocable<Status(FileSystem&, UnremovedFiles&)> work) {
  EnqueueWork([states = unremoved_states_, work = std::move(work)](
                  FileSystem& file_system) mutable { return work(file_system, *states); },
              [this](const Status& status) {
                if (!status.ok() || unremoved_states_->empty()) removal_status_ = status;
                if (removal_status_.ok()) return;
                removal_timer_ = runtime_.Schedule(kRemovalRetryDelay, [this] {
                  EnqueueRemoval([](FileSystem& /*file_system*/, UnremovedFiles& states) {
                    return states.RetryRemovals();
                  });
                });
              });
}

void GroupDirectory::RemoveAll() {
  EnqueueWork(
      [inventory = inventory_, path = GetCheckpointPath()](FileSystem& file_system) {
        RP_RETURN_IF_ERROR(inventory->Remove(path));
        return file_system.Remove(GetParentDirectory(path));
      },
      nullptr);
}

std::string GroupDirectory::GetCheckpointPath() const {
  return replication::GetCheckpointPath(path_);
}

std::string GroupDirectory::GenerateStateName() const {
  return fmt::format("{}{:016x}", kStatePrefix, runtime_.random()());
}

void GroupDirectory::EnqueueWork(Work work, Callback<Status> done) {
  jobs_.push_back({std::move(work), std::move(done)});
  if (jobs_.size() == 1) StartFirstJob();
}

void GroupDirectory::StartFirstJob() {
  job_start_time_ = runtime_.Now();
  RunOnWorker(
      runtime_, WorkClass::kBackground,
      [&file_system = runtime_.file_system(), work = std::move(jobs_.front().work)]() mutable {
        return work(file_system);
      },
      guard_.Wrap([this](Status status) {
        Callback<Status> done = std::move(jobs_.front().done);
        jobs_.pop_front();
        if (!jobs_.empty()) StartFirstJob();
        if (done) done(std::move(status));
      }));
}

}  // namespace rpstore::replication
