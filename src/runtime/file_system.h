#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/slice.h"
#include "rpstore/status.h"

namespace rpstore {

// All calls in this file block and are thread-safe. Make them on a worker thread, or during
// start-up. Errors are kNotFound, kDiskFull or kIoError, and name the path.

// An open file. It stays readable after its path is removed.
class File {
 public:
  virtual ~File() = default;
  // Returns exactly `length` bytes. Reading past the end is kCorruption.
  virtual Result<Slice> Read(std::uint64_t offset, std::size_t length) = 0;
  // Like Read, but never waits for the disk, so the event loop may call it. Returns kUnavailable
  // if some of the bytes are not in the page cache.
  virtual Result<Slice> ReadCached(std::uint64_t offset, std::size_t length) = 0;
  // Hints, which affect no result. StartReading starts loading bytes into the page cache without
  // waiting for them. After DisableReadahead, a read loads only the pages that it returns.
  virtual void StartReading(std::uint64_t /*offset*/, std::size_t /*length*/) {}
  virtual void DisableReadahead() {}
  // A power loss before Sync may keep any subset of the written 512-byte sectors.
  virtual Status Write(std::uint64_t offset, std::string_view bytes) = 0;
  virtual Status Sync() = 0;
  virtual Result<std::uint64_t> GetSize() = 0;
};

// A shared mapping of a file on tmpfs. Stores survive a process crash, but not a reboot.
class MappedFile {
 public:
  virtual ~MappedFile() = default;
  virtual std::span<char> bytes() = 0;
  // The file's ctime when it was mapped, in nanoseconds. Copying, overwriting or moving the file
  // changes it, and no call can set it. On tmpfs, mapping the file and storing to it do not.
  virtual std::uint64_t change_time_ns() const = 0;
};

struct DiskSpace {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t available_bytes = 0;
};

enum class OpenMode : std::uint8_t {
  kExisting,
  kCreateOrTruncate,
  kReadOnly,
  kUncached,  // Like kReadOnly, but Read bypasses the page cache if the file system allows that.
};

// Creations, renames and removals are durable only after SyncDirectory on the parent.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual Result<std::shared_ptr<File>> OpenFile(const std::string& path, OpenMode mode) = 0;
  // Creates the file, filled with zeros, if it does not exist, and locks it like LockFile.
  virtual Result<std::unique_ptr<MappedFile>> MapFile(const std::string& path,
                                                      std::size_t size_bytes) = 0;
  // Holds an exclusive lock until the result is destroyed. kUnavailable if it is already held;
  // the call may first block for up to 2 s, for a holder that is exiting.
  virtual Result<std::shared_ptr<File>> LockFile(const std::string& path) = 0;
  // Like LockFile, for the existing directory `path`. No deletion of a file in it ends the lock.
  virtual Result<std::shared_ptr<File>> LockDirectory(const std::string& path) = 0;
  // Creates `path` and its missing parents, and syncs the parent of each.
  virtual Status CreateDirectories(const std::string& path) = 0;
  // Returns the entries' names, sorted.
  virtual Result<std::vector<std::string>> ListDirectory(const std::string& path) = 0;
  virtual Status Rename(const std::string& from, const std::string& to) = 0;
  // Makes the new name `path` a hard link to the immutable file `target`, or a synced copy of it if
  // the file system cannot link them.
  virtual Status CreateLink(const std::string& target, const std::string& path) = 0;
  // Removes a file or a directory tree. A missing `path` is not an error.
  virtual Status Remove(const std::string& path) = 0;
  virtual Status SyncDirectory(const std::string& path) = 0;
  virtual Result<DiskSpace> GetDiskSpace(const std::string& path) = 0;
  // Returns a value that changes at every boot of the machine.
  virtual std::string GetBootId() = 0;
};

// Returns `path` without its last component, or "." if it has only one.
std::string GetParentDirectory(const std::string& path);

// Atomically and durably replaces `path` with `payload`, a format version and a checksum.
Status WriteCheckedFile(FileSystem& file_system, const std::string& path,
                        std::uint32_t format_version, std::string_view payload);
// Like WriteCheckedFile, but in place, which needs no free space on most file systems. It is atomic
// only if the file keeps its size and fits into one sector.
Status OverwriteCheckedFile(FileSystem& file_system, const std::string& path,
                            std::uint32_t format_version, std::string_view payload);
// Returns the payload. kCorruption if damaged; kInvalidArgument for another format version.
Result<std::string> ReadCheckedFile(FileSystem& file_system, const std::string& path,
                                    std::uint32_t format_version,
                                    OpenMode mode = OpenMode::kExisting);

}  // namespace rpstore
