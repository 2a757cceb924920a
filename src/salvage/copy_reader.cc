#include "salvage/copy_reader.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <map>
#include <set>

#include "base/error.h"
#include "group/recovery.h"
#include "group/retained_copy_files.h"
#include "runtime/posix_file_system.h"
#include "storage/wal/wal_reader.h"

namespace rpstore::salvage {
namespace {

constexpr std::string_view kLoopPrefix = "thread-";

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
    auto listed_paths = FileInventory::ReadListedPaths(file_system_, directory_);
    if (!listed_paths) RP_RETURN_IF_ERROR(ReportUnlessAbsent("inventory", listed_paths.error()));
    listed_paths_ = std::move(listed_paths).value_or(std::set<std::string>());
    const auto present_groups = replication::ListGroups(file_system_, directory_);
    if (!present_groups) RP_RETURN_IF_ERROR(ReportUnlessAbsent("groups", present_groups.error()));
    std::set<GroupId> groups = ListInventoryGroups();
    for (const GroupId group : present_groups.value_or(std::vector<GroupId>()))
      groups.insert(group);
    std::erase_if(groups, [this](GroupId group) { return !selection_.Includes(group); });
    for (const GroupId group : groups) RP_RETURN_IF_ERROR(VisitRetainedCheckpoints(group));
    RP_RETURN_IF_ERROR(ReportMissingLoops());
    return selection_.includes_live_replicas ? VisitLiveReplicas(groups) : Status::Ok();
  }

 private:
  // Reports a part of the directory that may hide any number of copies.
  Status ReportUnreadable(const std::string& name, const Status& cause) const {
    return visit_({name + name_suffix_, GroupId{}, MakeError(cause)});
  }

  Status ReportUnlessAbsent(const std::string& name, const Status& cause) const {
    return cause.code() == StatusCode::kNotFound ? Status::Ok() : ReportUnreadable(name, cause);
  }

  Status CheckListedFile(const std::string& path) const {
    const auto file =
        file_system_.OpenFile(fmt::format("{}/{}", directory_, path), OpenMode::kReadOnly);
    return file ? Status::Ok() : file.error();
  }

  std::set<GroupId> ListInventoryGroups() const {
    std::set<GroupId> groups;
    for (absl::string_view path : listed_paths_) {
      std::uint64_t id = 0;
      if (absl::ConsumePrefix(&path, "groups/") &&
          absl::SimpleHexAtoi(path.substr(0, path.find('/')), &id)) {
        groups.insert(GroupId{id});
      }
    }
    return groups;
  }

  Status ReportMissingLoops() const {
    for (const std::string& path : listed_paths_) {
      if (!path.starts_with(kLoopPrefix)) continue;
      if (const Status status = CheckListedFile(path); !status.ok()) {
        RP_RETURN_IF_ERROR(ReportUnreadable(GetParentDirectory(path), status));
      }
    }
    return Status::Ok();
  }

  Status VisitRetainedCopies() {
    const auto names = replication::ListCopyNames(file_system_, directory_);
    if (!names) return ReportUnreadable("retained", names.error());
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
    if (!paths) return ReportUnlessAbsent(fmt::format("{:016x}", ToInteger(group)), paths.error());
    for (const std::string& path : *paths) {
      RP_RETURN_IF_ERROR(visit_(ReadCheckpoint(group, path, path.substr(path.rfind('/') + 1))));
    }
    return Status::Ok();
  }

  Status VisitLiveReplicas(const std::set<GroupId>& groups) {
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
    RP_RETURN_IF_ERROR(wal.read_error);  // The sector may belong to the newest batch.
    if (chain.damaged || !wal.newest_batch) {
      return MakeStatus(StatusCode::kCorruption, "a file of {}/wal is missing or damaged",
                        directory_);
    }
    return CheckWalFilesExist();
  }

  // Only the inventory shows that the newest file of the WAL is missing.
  Status CheckWalFilesExist() const {
    for (const std::string& path : listed_paths_) {
      if (path.starts_with("wal/")) RP_RETURN_IF_ERROR(CheckListedFile(path));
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
  std::set<std::string> listed_paths_;  // Empty if a release without an inventory wrote the files.
};

}  // namespace

Status VisitCopies(const std::string& data_directory, const CopySelection& selection,
                   const std::function<Status(FoundCopy)>& visit) {
  const auto names = GetPosixFileSystem().ListDirectory(data_directory);
  if (!names) return names.error();
  RP_RETURN_IF_ERROR(LoopReader(data_directory, "", selection, visit).VisitAll());
  for (const std::string& name : *names) {
    if (!name.starts_with(kLoopPrefix)) continue;
    RP_RETURN_IF_ERROR(
        LoopReader(fmt::format("{}/{}", data_directory, name), "-" + name, selection, visit)
            .VisitAll());
  }
  return Status::Ok();
}

}  // namespace rpstore::salvage
