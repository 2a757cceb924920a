#include "simulated_runtime/disk.h"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "base/error.h"

namespace rpstore {
namespace {

Status MakeNotFoundStatus(const std::string& path) {
  return MakeStatus(StatusCode::kNotFound, "{}: No such file or directory", path);
}

// Returns the entries below `directory`. '0' is the character after '/'.
template <typename Map>
auto FindDescendants(Map& entries, const std::string& directory) {
  return std::pair(entries.lower_bound(directory + '/'), entries.lower_bound(directory + '0'));
}

template <typename Map>
void EraseTree(Map& entries, const std::string& path) {
  entries.erase(path);
  const auto [first, last] = FindDescendants(entries, path);
  entries.erase(first, last);
}

DiskImage CloneImage(DiskImage image) {
  for (auto& [path, inode] : image) {
    if (!inode) continue;
    inode = std::make_shared<SimulatedInode>(*inode);
    inode->Sync();
  }
  return image;
}

DiskImage MergeHiddenEntries(DiskImage image, const DiskImage& hidden_entries) {
  for (const auto& [path, inode] : hidden_entries) {
    const std::string parent = GetParentDirectory(path);
    if (parent == "/" || image.contains(parent)) image[path] = inode;
  }
  return image;
}

}  // namespace

void SimulatedDisk::DirectoryOperation::ApplyTo(DiskImage& image) const {
  if (!removed_path.empty()) EraseTree(image, removed_path);
  if (!added_path.empty()) image[added_path] = inode;
}

void SimulatedDisk::LosePower() {
  constexpr std::array kSurvivalProbabilities = {0.0, 0.0, 0.5, 0.9, 1.0};
  const auto draw_probability = [&] {
    return kSurvivalProbabilities[events_.random()() % kSurvivalProbabilities.size()];
  };
  // Operations on one path persist in order. Those on different paths are independent.
  const double operation_probability = draw_probability();
  std::set<std::string> stale_paths;
  for (const DirectoryOperation& operation : std::exchange(unsynced_operations_, {})) {
    if (!stale_paths.contains(operation.removed_path) &&
        !stale_paths.contains(operation.added_path) && events_.DrawBoolean(operation_probability)) {
      operation.ApplyTo(durable_entries_);
    } else {
      stale_paths.insert({operation.removed_path, operation.added_path});
      stale_paths.erase("");
    }
  }
  entries_ = durable_entries_;
  for (const auto& [path, inode] : MergeHiddenEntries(entries_, hidden_entries_)) {
    if (inode) inode->LosePower(events_, draw_probability());
  }
  RemoveMappedFiles();
  boot_id_ = events_.random()();
}

DiskImage SimulatedDisk::CopyImage() const {
  return CloneImage(MergeHiddenEntries(entries_, hidden_entries_));
}

void SimulatedDisk::RestoreImage(const DiskImage& image) {
  durable_entries_ = entries_ = CloneImage(image);
  unsynced_operations_.clear();
  hidden_entries_.clear();
}

MappedImage SimulatedDisk::TakeMappedFiles() {
  MappedImage image{mapped_files_, mapped_change_time_ns_, boot_id_};
  RemoveMappedFiles();
  return image;
}

void SimulatedDisk::RestoreMappedFiles(MappedImage image) {
  mapped_files_ = std::move(image.files);
  mapped_change_time_ns_ = image.change_time_ns;
  boot_id_ = image.boot_id;
}

// As in Rename, a move between directories is a journal commit.
void SimulatedDisk::HideFiles(std::string_view path_substring) {
  std::erase_if(entries_, [&](const auto& entry) {
    if (entry.first.find(path_substring) == std::string::npos) return false;
    hidden_entries_.insert_or_assign(entry.first, entry.second);
    return true;
  });
  durable_entries_ = entries_;
  unsynced_operations_.clear();
}

void SimulatedDisk::RestoreHiddenFiles() {
  if (hidden_entries_.empty()) return;
  durable_entries_ = entries_ = MergeHiddenEntries(entries_, std::exchange(hidden_entries_, {}));
  unsynced_operations_.clear();
}

Status SimulatedDisk::DrawError(FileOperation operation, const std::string& path) {
  if (!error_rule_ || error_rule_->operation.value_or(operation) != operation ||
      path.find(error_rule_->path_substring) == std::string::npos ||
      !events_.DrawBoolean(error_rule_->probability)) {
    return Status::Ok();
  }
  return MakeStatus(StatusCode::kIoError, "{}: injected error of operation {}", path,
                    static_cast<int>(operation));
}

void SimulatedDisk::FlipBit(const std::string& path, std::uint64_t offset) {
  SimulatedInode& inode = *entries_.at(path);
  RP_CHECK(offset < inode.size());
  inode.FlipBit(offset, static_cast<int>(events_.random()() % 8));
}

std::optional<std::string> SimulatedDisk::FlipRandomBit(std::string_view path_substring) {
  std::vector<std::string> paths = ListFiles(path_substring);
  std::erase_if(paths, [&](const auto& path) { return entries_[path]->GetNonZeroLength() == 0; });
  if (paths.empty()) return std::nullopt;
  const std::string& path = paths[events_.random()() % paths.size()];
  FlipBit(path, events_.random()() % entries_[path]->GetNonZeroLength());
  return path;
}

void SimulatedDisk::SetLatency(Duration minimum, Duration maximum) {
  min_latency_ = minimum;
  max_latency_ = maximum;
}

std::vector<std::string> SimulatedDisk::ListFiles(std::string_view path_substring) const {
  std::vector<std::string> paths;
  for (const auto& [path, inode] : entries_) {
    if (inode && path.find(path_substring) != std::string::npos) paths.push_back(path);
  }
  return paths;
}

std::uint64_t SimulatedDisk::GetUsedBytes() const {
  std::uint64_t used_bytes = 0;
  std::set<const SimulatedInode*> counted_inodes;
  for (const auto& [path, inode] : entries_) {
    if (inode && (!has_links_ || counted_inodes.insert(inode.get()).second)) {
      used_bytes += inode->size();
    }
  }
  return used_bytes;
}

DiskSpace SimulatedDisk::GetSpace() const {
  return {capacity_bytes_, full_ ? 0 : capacity_bytes_ - std::min(capacity_bytes_, GetUsedBytes())};
}

bool SimulatedDisk::IsDirectory(const std::string& path) const {
  if (path == "/" || path == ".") return true;
  const auto entry = entries_.find(path);
  return entry != entries_.end() && !entry->second;
}

void SimulatedDisk::Execute(DirectoryOperation operation) {
  operation.ApplyTo(entries_);
  unsynced_operations_.push_back(std::move(operation));
}

void SimulatedDisk::CommitOperations(
    absl::FunctionRef<bool(const std::string&)> matches_directory) {
  for (DirectoryOperation& operation : std::exchange(unsynced_operations_, {})) {
    if (matches_directory(operation.directory)) {
      operation.ApplyTo(durable_entries_);
    } else {
      unsynced_operations_.push_back(std::move(operation));
    }
  }
}

Result<std::shared_ptr<SimulatedInode>> SimulatedDisk::OpenFile(const std::string& path,
                                                                OpenMode mode) {
  if (IsDirectory(path)) return MakeError(StatusCode::kIoError, "{}: Is a directory", path);
  if (const auto entry = entries_.find(path); entry != entries_.end()) {
    if (mode == OpenMode::kCreateOrTruncate) entry->second->Truncate();
    return entry->second;
  }
  const std::string directory = GetParentDirectory(path);
  if (mode != OpenMode::kCreateOrTruncate || !IsDirectory(directory)) {
    return MakeError(MakeNotFoundStatus(path));
  }
  auto inode = std::make_shared<SimulatedInode>();
  Execute({.directory = directory, .added_path = path, .inode = inode});
  return inode;
}

Result<std::shared_ptr<std::string>> SimulatedDisk::MapFile(const std::string& path,
                                                            std::size_t size_bytes) {
  if (!IsDirectory(GetParentDirectory(path))) return MakeError(MakeNotFoundStatus(path));
  std::shared_ptr<std::string>& bytes = mapped_files_[path];
  if (!bytes) bytes = std::make_shared<std::string>();
  bytes->resize(size_bytes);
  return bytes;
}

void SimulatedDisk::DetachMappings() {
  for (auto& [path, bytes] : mapped_files_) bytes = std::make_shared<std::string>(*bytes);
}

bool SimulatedDisk::SyncFile(SimulatedInode& inode) {
  if (std::exchange(fail_next_sync_, false)) {
    inode.DiscardUnsyncedWrites();
    return false;
  }
  inode.Sync();
  return true;
}

void SimulatedDisk::CreateDirectories(const std::string& path) {
  if (IsDirectory(path)) return;
  const std::string parent = GetParentDirectory(path);
  CreateDirectories(parent);
  Execute({.directory = parent, .added_path = path});
  RP_CHECK(SyncDirectory(parent).ok());
}

Result<std::vector<std::string>> SimulatedDisk::ListDirectory(const std::string& path) const {
  if (!IsDirectory(path)) return MakeError(MakeNotFoundStatus(path));
  std::vector<std::string> names;
  for (const auto& [entry_path, inode] : entries_) {
    if (GetParentDirectory(entry_path) != path) continue;
    names.push_back(entry_path.substr(entry_path.rfind('/') + 1));
  }
  return names;
}

Status SimulatedDisk::Rename(const std::string& from, const std::string& to) {
  const std::string directory = GetParentDirectory(to);
  const auto source = entries_.find(from);
  if (source == entries_.end()) return MakeNotFoundStatus(from);
  if (!IsDirectory(directory)) return MakeNotFoundStatus(to);
  const bool is_simple = source->second && GetParentDirectory(from) == directory;
  const auto [first, last] = FindDescendants(entries_, from);
  const DiskImage descendants(first, last);
  Execute({directory, from, to, source->second});
  for (const auto& [path, inode] : descendants) {
    Execute({.added_path = to + path.substr(from.size()), .inode = inode});
  }
  // Moving a directory, or a file between directories, is modelled as a journal commit.
  if (!is_simple) CommitOperations([](const std::string&) { return true; });
  return Status::Ok();
}

Status SimulatedDisk::CreateLink(const std::string& target, const std::string& path) {
  const std::string directory = GetParentDirectory(path);
  const auto source = entries_.find(target);
  if (source == entries_.end()) return MakeNotFoundStatus(target);
  if (!IsDirectory(directory)) return MakeNotFoundStatus(path);
  if (!source->second || entries_.contains(path)) {
    return MakeStatus(StatusCode::kIoError, "cannot link {} to {}", path, target);
  }
  has_links_ = true;
  Execute({.directory = directory, .added_path = path, .inode = source->second});
  return Status::Ok();
}

void SimulatedDisk::Remove(const std::string& path) {
  EraseTree(mapped_files_, path);
  if (!entries_.contains(path)) return;
  // An operation inside the tree must not persist after the removal of its directory.
  CommitOperations([&](const std::string& other) { return (other + '/').starts_with(path + '/'); });
  Execute({.directory = GetParentDirectory(path), .removed_path = path});
}

Status SimulatedDisk::SyncDirectory(const std::string& path) {
  if (std::exchange(fail_next_directory_sync_, false)) return {StatusCode::kDiskFull, path};
  if (!IsDirectory(path)) return MakeNotFoundStatus(path);
  CommitOperations([&](const std::string& directory) { return directory == path; });
  return Status::Ok();
}

}  // namespace rpstore
