#include "salvage/copy_reader.h"

#include <map>

#include "base/error.h"
#include "group/recovery.h"
#include "group/retained_copy_files.h"
#include "runtime/posix_file_system.h"
#include "storage/wal/wal_reader.h"

namespace rpstore::salvage {
namespace {

// Reads the directory of one event loop.
class LoopReader {
 public:
  // `name_suffix` keeps the names of two loops' replicas of one group apart.
  LoopReader(std::string directory, std::string name_suffix, const CopySelection& selection,
             const std::function<Status(FoundCopy)>& visit)
      : directory_(std::move(directory)),
        name_suffix_(std::move(name_suffix)),
        selection_(selection),
        visit_(visit) {}

  Status VisitAll() {
    RP_RETURN_IF_ERROR(VisitRetainedCopies());
    auto groups = replication::ListGroups(file_system_, directory_);
    if (!groups) {
      return groups.error().code() == StatusCode::kNotFound ? Status::Ok() : groups.error();
    }
    std::erase_if(*groups, [this](GroupId group) { return !selection_.Includes(group); });
    for (const GroupId group : *groups) RP_RETURN_IF_ERROR(VisitRetainedCheckpoints(group));
    return selection_.includes_live_replicas ? VisitLiveReplicas(*groups) : Status::Ok();
  }

 private:
  Status VisitRetainedCopies() {
    const auto names = replication::ListCopyNames(file_system_, directory_);
    if (!names) return names.error();
    for (const std::string& name : *names) {
      const GroupId group = replication::ParseCopyGroup(name);
      if (!selection_.Includes(group)) continue;
      RP_RETURN_IF_ERROR(
          visit_({name, group, replication::ReadCopyCheckpoint(file_system_, directory_, name),
                  replication::GetCopyPath(directory_, name)}));
    }
    return Status::Ok();
  }

  // Releases up to 0.6.0 retained their copies in the group's directory.
  Status VisitRetainedCheckpoints(GroupId group) {
    const auto paths = replication::ListRetainedCheckpoints(file_system_, GetGroupPath(group));
    if (!paths) return paths.error();
    for (const std::string& path : *paths) {
      RP_RETURN_IF_ERROR(visit_(ReadCheckpoint(group, path, path.substr(path.rfind('/') + 1))));
    }
    return Status::Ok();
  }

  Status VisitLiveReplicas(const std::vector<GroupId>& groups) {
    std::vector<FoundCopy> copies;
    std::map<GroupId, WalSequence> sequences;
    for (const GroupId group : groups) {
      FoundCopy copy = ReadCheckpoint(group, replication::GetCheckpointPath(GetGroupPath(group)),
                                      "live" + name_suffix_);
      if (copy.stored && copy.stored->IsTombstone()) continue;
      if (copy.stored) sequences[group] = copy.stored->wal_sequence;
      copies.push_back(std::move(copy));
    }
    if (copies.empty()) return Status::Ok();
    const Result<WalContents> wal =
        ReadWal(file_system_, directory_ + "/wal", sequences, OpenMode::kReadOnly);
    for (FoundCopy& copy : copies) {
      if (copy.stored) copy.log_status = wal ? ReplayWal(*wal, copy) : wal.error();
      RP_RETURN_IF_ERROR(visit_(std::move(copy)));
    }
    return Status::Ok();
  }

  Status ReplayWal(const WalContents& wal, FoundCopy& copy) const {
    const WalChain& chain = wal.chains.at(copy.group);
    RP_RETURN_IF_ERROR(replication::ReplayRecords(chain.records, copy.stored->raft_state));
    if (chain.damaged || !wal.newest_batch) {
      return MakeStatus(StatusCode::kCorruption, "a file of {}/wal is missing or damaged",
                        directory_);
    }
    return CheckWalFilesExist();
  }

  // Only the inventory shows that the newest file of the WAL is missing.
  Status CheckWalFilesExist() const {
    for (const std::string& path : FileInventory::ReadListedPaths(file_system_, directory_)
                                       .value_or(std::set<std::string>())) {
      if (!path.starts_with("wal/")) continue;
      const auto file =
          file_system_.OpenFile(fmt::format("{}/{}", directory_, path), OpenMode::kReadOnly);
      if (!file) return file.error();
    }
    return Status::Ok();
  }

  FoundCopy ReadCheckpoint(GroupId group, const std::string& path, std::string_view kind) const {
    FoundCopy copy{fmt::format("{:016x}-{}", ToInteger(group), kind), group,
                   replication::ReadStoredReplica(file_system_, path, OpenMode::kReadOnly)};
    if (copy.stored) copy.state_path = GetGroupPath(group) + "/" + copy.stored->state_directory;
    return copy;
  }

  std::string GetGroupPath(GroupId group) const {
    return replication::GetGroupPath(directory_, group);
  }

  FileSystem& file_system_ = GetPosixFileSystem();
  const std::string directory_;
  const std::string name_suffix_;
  const CopySelection& selection_;
  const std::function<Status(FoundCopy)>& visit_;
};

}  // namespace

Status VisitCopies(const std::string& data_directory, const CopySelection& selection,
                   const std::function<Status(FoundCopy)>& visit) {
  const auto names = GetPosixFileSystem().ListDirectory(data_directory);
  if (!names) return names.error();
  RP_RETURN_IF_ERROR(LoopReader(data_directory, "", selection, visit).VisitAll());
  for (const std::string& name : *names) {
    if (!name.starts_with("thread-")) continue;
    RP_RETURN_IF_ERROR(
        LoopReader(fmt::format("{}/{}", data_directory, name), "-" + name, selection, visit)
            .VisitAll());
  }
  return Status::Ok();
}

}  // namespace rpstore::salvage
