#include "runtime/posix_file_system.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <memory>
#include <thread>
#include <utility>

#include "base/error.h"

namespace rpstore {
namespace {

Status MakeFileStatus(std::string_view action, const std::string& path, std::error_code error) {
  if (!error) return Status::Ok();
  StatusCode code = StatusCode::kIoError;
  if (error.value() == ENOENT) code = StatusCode::kNotFound;
  if (error.value() == ENOSPC || error.value() == EDQUOT) code = StatusCode::kDiskFull;
  return MakeStatus(code, "cannot {} {}: {}", action, path, error.message());
}

Status MakeErrnoStatus(std::string_view action, const std::string& path, int number = errno) {
  return MakeFileStatus(action, path, {number, std::generic_category()});
}

bool IsOnTmpfs(int descriptor) {
  struct statfs information {};
  return fstatfs(descriptor, &information) == 0 && information.f_type == TMPFS_MAGIC;
}

class PosixFile : public File {
 public:
  static Result<std::shared_ptr<PosixFile>> Open(const std::string& path, int flags) {
    const int descriptor = TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, 0640));
    if (descriptor < 0) return MakeError(MakeErrnoStatus("open", path));
    return std::make_shared<PosixFile>(descriptor, path);
  }

  PosixFile(int descriptor, std::string path) : descriptor_(descriptor), path_(std::move(path)) {}
  PosixFile(const PosixFile&) = delete;
  PosixFile& operator=(const PosixFile&) = delete;
  ~PosixFile() override { close(descriptor_); }

  int descriptor() const { return descriptor_; }
  const std::string& path() const { return path_; }

  Result<Slice> Read(std::uint64_t offset, std::size_t length) override {
    const auto buffer = std::make_shared_for_overwrite<char[]>(length);
    for (std::size_t filled = 0; filled < length;) {
      const ssize_t count = TEMP_FAILURE_RETRY(
          pread(descriptor_, buffer.get() + filled, length - filled, offset + filled));
      if (count < 0) return MakeError(MakeErrnoStatus("read", path_));
      if (count == 0) {
        return MakeError(StatusCode::kCorruption, "{} ends before byte {}", path_, offset + length);
      }
      filled += count;
    }
    return Slice(buffer, {buffer.get(), length});
  }

  // Any failure is reported as a cache miss, so that the caller's Read diagnoses it.
  Result<Slice> ReadCached(std::uint64_t offset, std::size_t length) override {
    const auto buffer = std::make_shared_for_overwrite<char[]>(length);
    const iovec target{buffer.get(), length};
    const ssize_t count = preadv2(descriptor_, &target, 1, offset, RWF_NOWAIT);
    // tmpfs rejects the flag, although all its files are in the page cache.
    if (count < 0 && errno == EOPNOTSUPP && IsOnTmpfs(descriptor_)) {
      if (Result<Slice> bytes = Read(offset, length)) return bytes;
    }
    if (count != static_cast<ssize_t>(length)) {
      return MakeError(Status(StatusCode::kUnavailable, "not cached"));
    }
    return Slice(buffer, {buffer.get(), length});
  }

  void StartReading(std::uint64_t offset, std::size_t length) override {
    posix_fadvise(descriptor_, offset, length, POSIX_FADV_WILLNEED);
  }

  void DisableReadahead() override { posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM); }

  Status Write(std::uint64_t offset, std::string_view bytes) override {
    while (!bytes.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pwrite(descriptor_, bytes.data(), bytes.size(), offset));
      if (count < 0) return MakeErrnoStatus("write", path_);
      bytes.remove_prefix(count);
      offset += count;
    }
    return Status::Ok();
  }

  Status Sync() override {
    return TEMP_FAILURE_RETRY(fdatasync(descriptor_)) == 0 ? Status::Ok()
                                                           : MakeErrnoStatus("sync", path_);
  }

  Result<std::uint64_t> GetSize() override {
    struct stat attributes {};
    if (fstat(descriptor_, &attributes) != 0) return MakeError(MakeErrnoStatus("stat", path_));
    return attributes.st_size;
  }

 private:
  const int descriptor_;
  const std::string path_;
};

class UncachedFile final : public PosixFile {
 public:
  using PosixFile::PosixFile;

  static Result<std::shared_ptr<File>> Open(const std::string& path) {
    const int descriptor = TEMP_FAILURE_RETRY(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (descriptor < 0) return MakeError(MakeErrnoStatus("open", path));
    fcntl(descriptor, F_SETFL, O_DIRECT);  // Fails on a file system without direct I/O.
    return std::make_shared<UncachedFile>(descriptor, path);
  }

  Result<Slice> Read(std::uint64_t offset, std::size_t length) override {
    const std::size_t skipped_bytes = offset % kAlignment;
    const std::size_t aligned_bytes =
        (skipped_bytes + length + kAlignment - 1) / kAlignment * kAlignment;
    std::size_t buffer_bytes = aligned_bytes + kAlignment;
    const auto buffer = std::make_shared_for_overwrite<char[]>(buffer_bytes);
    void* start = buffer.get();
    std::align(kAlignment, aligned_bytes, start, buffer_bytes);
    const ssize_t count =
        TEMP_FAILURE_RETRY(pread(descriptor(), start, aligned_bytes, offset - skipped_bytes));
    if (std::cmp_greater_equal(count, skipped_bytes + length)) {
      return Slice(buffer, {static_cast<char*>(start) + skipped_bytes, length});
    }
    if (count < 0 && errno != EINVAL) return MakeError(MakeErrnoStatus("read", path()));
    // The read was short, or the file system requires a larger alignment.
    fcntl(descriptor(), F_SETFL, 0);
    return PosixFile::Read(offset, length);
  }

 private:
  static constexpr std::size_t kAlignment = 4096;
};

class PosixMapping final : public MappedFile {
 public:
  PosixMapping(std::shared_ptr<File> locked_file, std::span<char> bytes,
               const timespec& change_time)
      : locked_file_(std::move(locked_file)),
        bytes_(bytes),
        change_time_ns_(change_time.tv_sec * 1'000'000'000ULL + change_time.tv_nsec) {}
  PosixMapping(const PosixMapping&) = delete;
  PosixMapping& operator=(const PosixMapping&) = delete;
  ~PosixMapping() override { munmap(bytes_.data(), bytes_.size()); }

  std::span<char> bytes() override { return bytes_; }
  std::uint64_t change_time_ns() const override { return change_time_ns_; }

 private:
  const std::shared_ptr<File> locked_file_;
  const std::span<char> bytes_;
  const std::uint64_t change_time_ns_;
};

Result<std::shared_ptr<PosixFile>> OpenAndLock(const std::string& path, int flags) {
  auto file = PosixFile::Open(path, flags);
  // A killed process keeps its locks until the kernel has freed its memory.
  constexpr int kAttemptCount = 100;
  constexpr std::chrono::milliseconds kRetryDelay{20};
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    if (!file || flock((*file)->descriptor(), LOCK_EX | LOCK_NB) == 0) return file;
    if (errno != EWOULDBLOCK) return MakeError(MakeErrnoStatus("lock", path));
    std::this_thread::sleep_for(kRetryDelay);
  }
  return MakeError(StatusCode::kUnavailable, "{} is locked by another process", path);
}

class PosixFileSystem final : public FileSystem {
 public:
  Result<std::shared_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override {
    if (mode == OpenMode::kUncached) return UncachedFile::Open(path);
    if (mode == OpenMode::kReadOnly) return PosixFile::Open(path, O_RDONLY);
    return PosixFile::Open(path, mode == OpenMode::kExisting ? O_RDWR : O_RDWR | O_CREAT | O_TRUNC);
  }

  Result<std::unique_ptr<MappedFile>> MapFile(const std::string& path,
                                              std::size_t size_bytes) override {
    const auto file = OpenAndLock(path, O_RDWR | O_CREAT | O_NOFOLLOW);
    if (!file) return MakeError(file.error());
    const int descriptor = (*file)->descriptor();
    struct stat attributes {};
    if (fstat(descriptor, &attributes) != 0) return MakeError(MakeErrnoStatus("stat", path));
    // A store to an unallocated page of a full file system would raise SIGBUS. An allocation
    // changes the ctime even if it adds no page.
    if (std::cmp_less(std::min(attributes.st_size, attributes.st_blocks * S_BLKSIZE), size_bytes)) {
      int error = EINTR;
      while (error == EINTR) error = posix_fallocate(descriptor, 0, size_bytes);
      if (error != 0) return MakeError(MakeErrnoStatus("allocate", path, error));
      if (fstat(descriptor, &attributes) != 0) return MakeError(MakeErrnoStatus("stat", path));
    }
    // So does a page fault on a store. The pages are therefore mapped now, and kept out of swap if
    // RLIMIT_MEMLOCK allows it.
    void* start =
        mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, descriptor, 0);
    if (start == MAP_FAILED) {  // NOLINT(performance-no-int-to-ptr)
      return MakeError(MakeErrnoStatus("map", path));
    }
    mlock(start, size_bytes);
    return std::make_unique<PosixMapping>(*file, std::span(static_cast<char*>(start), size_bytes),
                                          attributes.st_ctim);
  }

  Result<std::shared_ptr<File>> LockFile(const std::string& path) override {
    return OpenAndLock(path, O_RDWR | O_CREAT);
  }

  Result<std::shared_ptr<File>> LockDirectory(const std::string& path) override {
    return OpenAndLock(path, O_RDONLY | O_DIRECTORY);
  }

  Status CreateDirectories(const std::string& path) override {
    std::error_code error;
    if (std::filesystem::is_directory(path, error)) return Status::Ok();
    const std::string parent = GetParentDirectory(path);
    if (parent != path) RP_RETURN_IF_ERROR(CreateDirectories(parent));
    std::filesystem::create_directory(path, error);
    RP_RETURN_IF_ERROR(MakeFileStatus("create directory", path, error));
    Status status = SyncDirectory(parent);
    // Otherwise a retry would find the directory and skip the sync.
    if (!status.ok()) std::filesystem::remove(path, error);
    return status;
  }

  Result<std::vector<std::string>> ListDirectory(const std::string& path) override {
    std::error_code error;
    std::vector<std::string> names;
    for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return MakeError(MakeFileStatus("list", path, error));
    std::sort(names.begin(), names.end());
    return names;
  }

  Status Rename(const std::string& from, const std::string& to) override {
    return rename(from.c_str(), to.c_str()) == 0 ? Status::Ok() : MakeErrnoStatus("rename", from);
  }

  Status CreateLink(const std::string& target, const std::string& path) override {
    if (link(target.c_str(), path.c_str()) == 0) return Status::Ok();
    if (errno != EXDEV && errno != EPERM && errno != EOPNOTSUPP) {
      return MakeErrnoStatus("link", target);
    }
    std::error_code error;
    std::filesystem::copy_file(target, path, error);
    RP_RETURN_IF_ERROR(MakeFileStatus("copy", target, error));
    const auto file = PosixFile::Open(path, O_RDONLY);
    return file ? (*file)->Sync() : file.error();
  }

  Status Remove(const std::string& path) override {
    std::error_code error;
    std::filesystem::remove_all(path, error);
    return MakeFileStatus("remove", path, error);
  }

  Status SyncDirectory(const std::string& path) override {
    const auto directory = PosixFile::Open(path, O_RDONLY | O_DIRECTORY);
    if (!directory) return directory.error();
    return TEMP_FAILURE_RETRY(fsync((*directory)->descriptor())) == 0
               ? Status::Ok()
               : MakeErrnoStatus("sync", path);
  }

  Result<DiskSpace> GetDiskSpace(const std::string& path) override {
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(path, error);
    if (error) return MakeError(MakeFileStatus("measure", path, error));
    return DiskSpace{space.capacity, space.available};
  }

  std::string GetBootId() override {
    std::string boot_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
    RP_CHECK(!boot_id.empty());
    return boot_id;
  }
};

}  // namespace

FileSystem& GetPosixFileSystem() {
  static auto* const file_system = new PosixFileSystem();
  return *file_system;
}

}  // namespace rpstore
