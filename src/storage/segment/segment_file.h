#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "runtime/file_system.h"
#include "runtime/unremoved_files.h"

namespace rpstore::storage {

inline constexpr std::string_view kSegmentSuffix = ".seg";

enum class IoMode : std::uint8_t {
  kCachedOnly,  // For the event loop: fails with kUnavailable instead of waiting for the disk.
  kBlocking,    // For worker threads.
};

class SegmentFile;

// Keeps the most recently used segment files of a node open. Thread-safe.
class OpenFileCache {
 public:
  OpenFileCache(FileSystem& file_system, std::size_t capacity)
      : file_system_(file_system), capacity_(capacity) {}

  // Returns nullptr if `segment` is not open.
  std::shared_ptr<File> Find(const SegmentFile* segment);
  void Insert(const SegmentFile* segment, std::shared_ptr<File> file);
  void Erase(const SegmentFile* segment);

  FileSystem& file_system() const { return file_system_; }
  UnremovedFiles& unremoved_files() { return unremoved_files_; }

 private:
  using FileList = std::list<std::pair<const SegmentFile*, std::shared_ptr<File>>>;

  FileSystem& file_system_;
  UnremovedFiles unremoved_files_{file_system_, "an unused segment file"};
  const std::size_t capacity_;
  std::mutex mutex_;
  FileList files_;  // Most recently used first.
  absl::flat_hash_map<const SegmentFile*, FileList::iterator> positions_;
};

// An immutable file of tables, opened on demand. A reference to it prevents the file's deletion.
// Thread-safe once its writer has published it.
class SegmentFile {
 public:
  SegmentFile(std::shared_ptr<OpenFileCache> open_files, const std::string& directory,
              std::uint64_t id);
  SegmentFile(const SegmentFile&) = delete;
  SegmentFile& operator=(const SegmentFile&) = delete;
  ~SegmentFile() { open_files_->Erase(this); }

  // A missing, short or unreadable file is kCorruption. Every other failure is transient.
  Result<Slice> Read(std::uint64_t offset, std::size_t length, IoMode mode) const;
  // Lets the disk work on a later Read, which reports any error. It may block to open the file.
  void StartReading(std::uint64_t offset, std::size_t length) const;
  // Returns kCorruption unless the file exists and has size_bytes() bytes. It blocks.
  Status VerifySize() const;
  // Opens the path anew, to read what the disk has. Errors are those of VerifySize. It blocks.
  Result<std::shared_ptr<File>> OpenUncached() const;
  // Writes the file again if its open descriptor or the page cache still has the contents that the
  // path has lost. It blocks.
  Status Restore() const;
  // Returns nullptr if the file is not open.
  std::shared_ptr<File> FindOpenFile() const { return open_files_->Find(this); }
  // Closes and deletes the file, or lists it in OpenFileCache::unremoved_files. It blocks.
  void Remove() const;

  std::uint64_t id() const { return id_; }
  std::string GetName() const;
  const std::string& path() const { return path_; }
  std::uint64_t size_bytes() const { return size_bytes_; }
  void set_size_bytes(std::uint64_t size_bytes) { size_bytes_ = size_bytes; }
  // The part of size_bytes() that is the parity section, or 0 if the file has none.
  std::uint64_t parity_section_bytes() const { return parity_section_bytes_; }
  void set_parity_section_bytes(std::uint64_t size_bytes) { parity_section_bytes_ = size_bytes; }

 private:
  Result<std::shared_ptr<File>> Open(IoMode mode) const;
  Result<std::shared_ptr<File>> OpenPath(OpenMode mode) const;
  Status CheckSize(File& file) const;

  const std::shared_ptr<OpenFileCache> open_files_;
  const std::uint64_t id_;
  const std::string path_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t parity_section_bytes_ = 0;
};

using SegmentFiles = std::vector<std::shared_ptr<const SegmentFile>>;

}  // namespace rpstore::storage
