#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "runtime/file_system.h"
#include "simulated_runtime/event_queue.h"
#include "simulated_runtime/inode.h"

namespace rpstore {

// Maps each path to its file, or to null for a directory.
using DiskImage = std::map<std::string, std::shared_ptr<SimulatedInode>>;

// A machine's tmpfs, with what makes its witness valid.
struct MappedImage {
  std::map<std::string, std::shared_ptr<std::string>> files;
  std::uint64_t change_time_ns = 0;
  std::uint64_t boot_id = 0;
};

enum class FileOperation : std::uint8_t {
  kOpen,
  kMap,
  kRead,
  kWrite,
  kSync,
  kGetSize,
  kCreateDirectories,
  kListDirectory,
  kRename,  // Also CreateLink.
  kRemove,
  kSyncDirectory,
  kGetDiskSpace,
};
inline constexpr std::size_t kFileOperationCount =
    static_cast<std::size_t>(FileOperation::kGetDiskSpace) + 1;

// Selects calls that fail with kIoError and have no effect, as with EACCES, EMFILE or ENOMEM.
struct FileErrorRule {
  std::string path_substring;
  std::optional<FileOperation> operation;  // All by default.
  double probability = 1;
};

// A machine's disk, page cache and tmpfs. It outlives the machine's processes.
class SimulatedDisk {
 public:
  explicit SimulatedDisk(SimulatedEventQueue& events)
      : events_(events), boot_id_(events.random()()) {}

  // Faults. Those that replace the contents require that no process is running.

  // Keeps none, some or all of the unsynced sectors and directory operations, removes the mapped
  // files and changes the boot id.
  void LosePower();
  // Returns the current contents, including unsynced writes and hidden files. Mapped files are not
  // included.
  DiskImage CopyImage() const;
  // Rolls the disk back to `image`. Mapped files and the boot id are unchanged, as with Wipe.
  void RestoreImage(const DiskImage& image);
  void Wipe() { RestoreImage({}); }
  void RemoveMappedFiles() {
    mapped_files_.clear();
    ++mapped_change_time_ns_;
  }
  // Like RemoveMappedFiles, but returns the files.
  MappedImage TakeMappedFiles();
  void RestoreMappedFiles(MappedImage image);
  // Requires a file at `path` that is longer than `offset`.
  void FlipBit(const std::string& path, std::uint64_t offset);
  // Flips a bit before the trailing zeros of a random file whose path contains `path_substring`.
  // Returns the path, or nothing if there is no such file.
  std::optional<std::string> FlipRandomBit(std::string_view path_substring = "");
  // Each RunBlocking job takes a uniform time in [minimum, maximum].
  void SetLatency(Duration minimum, Duration maximum);
  // While the disk is hung, no RunBlocking job starts.
  void SetHung(bool hung) { hung_ = hung; }
  // The same for only the jobs of WorkClass::kBackground.
  void SetBackgroundHung(bool hung) { background_hung_ = hung; }
  // Extending a file beyond the capacity fails with kDiskFull. Overwriting still works.
  void SetCapacity(std::uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  // While the disk is full, no space is available, whatever is removed.
  void SetFull(bool full) { full_ = full; }
  // With `copy_on_write`, overwriting needs available space too, as on Btrfs and ZFS.
  void SetCopyOnWrite(bool copy_on_write) { copy_on_write_ = copy_on_write; }
  // The next File::Sync fails with kIoError and discards that file's unsynced writes.
  void FailNextSync() { fail_next_sync_ = true; }
  // Replaces the previous rule.
  void InjectErrors(FileErrorRule rule) { error_rule_ = std::move(rule); }
  void ClearErrors() { error_rule_.reset(); }
  // Moves the files and directories whose path contains `path_substring` elsewhere on the disk.
  // Open files stay usable.
  void HideFiles(std::string_view path_substring);
  // Moves them back, over any newer file. Those whose directory was removed are dropped.
  void RestoreHiddenFiles();
  // The next SyncDirectory fails with kDiskFull, as it can on a copy-on-write file system.
  void FailNextDirectorySync() { fail_next_directory_sync_ = true; }
  // Undoes SetLatency, SetHung, SetBackgroundHung, SetFull, FailNextSync, InjectErrors and
  // HideFiles.
  void ClearFaults() {
    SetLatency(kDefaultMinLatency, kDefaultMaxLatency);
    hung_ = background_hung_ = full_ = fail_next_sync_ = false;
    ClearErrors();
    RestoreHiddenFiles();
  }

  // Inspection.

  // Returns the sorted paths of the files whose path contains `path_substring`.
  std::vector<std::string> ListFiles(std::string_view path_substring = "") const;
  // Counts a file with several links once.
  std::uint64_t GetUsedBytes() const;
  DiskSpace GetSpace() const;
  bool IsHung() const { return hung_; }
  bool IsBackgroundHung() const { return background_hung_; }
  bool IsCopyOnWrite() const { return copy_on_write_; }
  std::uint64_t boot_id() const { return boot_id_; }
  std::uint64_t read_bytes() const { return read_bytes_; }

  // Operations of the running process. Paths have no trailing or repeated separators.

  Duration DrawLatency() { return events_.DrawDuration(min_latency_, max_latency_); }
  void CountRead(std::size_t size_bytes) { read_bytes_ += size_bytes; }
  Result<std::shared_ptr<SimulatedInode>> OpenFile(const std::string& path, OpenMode mode);
  Result<std::shared_ptr<std::string>> MapFile(const std::string& path, std::size_t size_bytes);
  // Of every mapped file. It differs for one that is created again after RemoveMappedFiles.
  std::uint64_t mapped_change_time_ns() const { return mapped_change_time_ns_; }
  // Makes later stores through the existing mappings invisible.
  void DetachMappings();
  // Returns the injected error of this call, or ok.
  Status DrawError(FileOperation operation, const std::string& path);
  [[nodiscard]] bool SyncFile(SimulatedInode& inode);
  void CreateDirectories(const std::string& path);
  Result<std::vector<std::string>> ListDirectory(const std::string& path) const;
  Status Rename(const std::string& from, const std::string& to);
  Status CreateLink(const std::string& target, const std::string& path);
  void Remove(const std::string& path);
  Status SyncDirectory(const std::string& path);

 private:
  static constexpr std::chrono::microseconds kDefaultMinLatency{50};
  static constexpr std::chrono::microseconds kDefaultMaxLatency{1000};

  // An atomic creation, removal or rename in `directory`. An unused path is empty.
  struct DirectoryOperation {
    std::string directory;
    std::string removed_path;
    std::string added_path;
    std::shared_ptr<SimulatedInode> inode;

    void ApplyTo(DiskImage& image) const;
  };

  bool IsDirectory(const std::string& path) const;
  void Execute(DirectoryOperation operation);
  void CommitOperations(absl::FunctionRef<bool(const std::string&)> matches_directory);

  SimulatedEventQueue& events_;
  std::uint64_t boot_id_;
  DiskImage entries_;
  DiskImage durable_entries_;
  DiskImage hidden_entries_;
  std::optional<FileErrorRule> error_rule_;
  std::vector<DirectoryOperation> unsynced_operations_;
  std::map<std::string, std::shared_ptr<std::string>> mapped_files_;
  std::uint64_t mapped_change_time_ns_ = 1;
  Duration min_latency_ = kDefaultMinLatency;
  Duration max_latency_ = kDefaultMaxLatency;
  std::uint64_t capacity_bytes_ = std::uint64_t{100} << 30;
  std::uint64_t read_bytes_ = 0;
  bool has_links_ = false;  // Whether CreateLink was ever called.
  bool copy_on_write_ = false;
  bool hung_ = false;
  bool background_hung_ = false;
  bool full_ = false;
  bool fail_next_sync_ = false;
  bool fail_next_directory_sync_ = false;
};

}  // namespace rpstore
