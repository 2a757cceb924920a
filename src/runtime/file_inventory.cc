#include "runtime/file_inventory.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <tuple>

#include "base/error.h"
#include "base/planted_bug.h"

namespace rpstore {
namespace {

// The payload is one relative path per line.
constexpr std::uint32_t kInventoryFormatVersion = 1;

Status MakeMissingFileStatus(const std::string& path) {
  return MakeStatus(StatusCode::kNotFound,
                    "{} is missing; put it back and start the node again or, if it is lost, move "
                    "the data directory away to start as a new node",
                    path);
}

}  // namespace

Status CheckFileExists(FileSystem& file_system, const std::string& path) {
  const auto file = file_system.OpenFile(path, OpenMode::kExisting);
  if (file || IsBugPlanted("ignore_missing_files")) return Status::Ok();
  return file.error().code() == StatusCode::kNotFound ? MakeMissingFileStatus(path) : file.error();
}

std::string DescribeRebuildConfirmation(const std::string& directory) {
  return fmt::format("pass --{1} once, or create the empty file {0}/{1}, and start the node again",
                     directory, kRebuildConfirmationName);
}

Result<std::shared_ptr<FileInventory>> FileInventory::Open(FileSystem& file_system,
                                                           const std::string& directory) {
  auto inventory = std::make_shared<FileInventory>(file_system, directory);
  if (Status status = inventory->Load(); !status.ok()) return MakeError(std::move(status));
  return inventory;
}

Result<std::set<std::string>> FileInventory::ReadListedPaths(FileSystem& file_system,
                                                             const std::string& directory) {
  return ReadCheckedFile(file_system, directory + "/inventory", kInventoryFormatVersion,
                         OpenMode::kReadOnly)
      .map([](const std::string& payload) -> std::set<std::string> {
        return absl::StrSplit(payload, '\n', absl::SkipEmpty());
      });
}

Status FileInventory::Load() {
  auto paths = ReadListedPaths(file_system_, GetParentDirectory(path_));
  if (!paths) return paths.error().code() == StatusCode::kNotFound ? Status::Ok() : paths.error();
  is_stored_ = true;
  relative_paths_ = std::move(*paths);
  // After a process crash the last rename may be visible but not yet durable.
  RP_RETURN_IF_ERROR(file_system_.SyncDirectory(GetParentDirectory(path_)));
  for (const std::string& relative_path : relative_paths_) {
    RP_RETURN_IF_ERROR(CheckFileExists(file_system_, prefix_ + relative_path));
  }
  return Status::Ok();
}

std::shared_ptr<FileInventory> FileInventory::StartRebuild(FileSystem& file_system,
                                                           const std::string& directory,
                                                           bool is_confirmed) {
  auto inventory = std::make_shared<FileInventory>(file_system, directory);
  inventory->is_rebuilding_ = true;
  inventory->is_rebuild_confirmed_ = is_confirmed;
  return inventory;
}

Status FileInventory::FinishRebuild() {
  const std::lock_guard lock(mutex_);
  is_rebuilding_ = false;
  return SaveIfChanged();
}

bool FileInventory::IsRebuilding() {
  const std::lock_guard lock(mutex_);
  return is_rebuilding_;
}

Status FileInventory::CheckStored() {
  const std::lock_guard lock(mutex_);
  return is_stored_ ? Status::Ok() : MakeMissingFileStatus(path_);
}

Status FileInventory::Add(const std::string& path) {
  const std::lock_guard lock(mutex_);
  const auto [position, is_new] = relative_paths_.insert(ToRelativePath(path));
  if (!is_new) return Status::Ok();
  is_changed_ = true;
  Status status = SaveIfChanged();
  if (!status.ok()) relative_paths_.erase(position);
  return status;
}

Status FileInventory::AddRecovered(const std::vector<std::string>& paths) {
  const std::lock_guard lock(mutex_);
  for (const std::string& path : paths) {
    is_changed_ |= relative_paths_.insert(ToRelativePath(path)).second;
  }
  const Status status = SaveIfChanged();
  return status.code() == StatusCode::kDiskFull ? Status::Ok() : status;
}

Status FileInventory::Remove(const std::string& path) {
  {
    const std::lock_guard lock(mutex_);
    is_changed_ |= relative_paths_.erase(ToRelativePath(path)) > 0;
    RP_RETURN_IF_ERROR(SaveIfChanged());
  }
  return file_system_.Remove(path);
}

bool FileInventory::IsListed(const std::string& path) {
  const std::lock_guard lock(mutex_);
  return relative_paths_.contains(ToRelativePath(path));
}

Status FileInventory::CheckFile(const std::string& path) {
  const std::lock_guard lock(mutex_);
  if (!relative_paths_.contains(ToRelativePath(path))) return Status::Ok();
  return CheckFileExists(file_system_, path);
}

Status FileInventory::CheckAllFiles() {
  const std::lock_guard lock(mutex_);
  if (is_stored_) RP_RETURN_IF_ERROR(CheckFileExists(file_system_, path_));
  for (const std::string& relative_path : relative_paths_) {
    RP_RETURN_IF_ERROR(CheckFileExists(file_system_, prefix_ + relative_path));
  }
  std::ignore = SaveIfChanged();  // The next call retries.
  return Status::Ok();
}

Status FileInventory::SaveIfChanged() {
  if (!is_changed_ || is_rebuilding_) return Status::Ok();
  // A file that was moved away would replace the new version when it is put back.
  if (is_stored_) RP_RETURN_IF_ERROR(CheckFileExists(file_system_, path_));
  RP_RETURN_IF_ERROR(WriteCheckedFile(file_system_, path_, kInventoryFormatVersion,
                                      absl::StrJoin(relative_paths_, "\n")));
  is_stored_ = true;
  is_changed_ = false;
  return Status::Ok();
}

std::string FileInventory::ToRelativePath(const std::string& path) const {
  RP_CHECK(path.starts_with(prefix_));
  return path.substr(prefix_.size());
}

}  // namespace rpstore
