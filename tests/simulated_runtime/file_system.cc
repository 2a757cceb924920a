#include "simulated_runtime/file_system.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/error.h"
#include "simulated_runtime/process.h"
#include "simulated_runtime/world.h"

namespace rpstore {
namespace {

Status MakeProcessEndedStatus() { return {StatusCode::kIoError, "the process has ended"}; }

std::string NormalizePath(std::string path) {
  const auto both_separators = [](char left, char right) { return left == '/' && right == '/'; };
  path.erase(std::unique(path.begin(), path.end(), both_separators), path.end());
  if (path.size() > 1 && path.back() == '/') path.pop_back();
  return path;
}

// Runs `operation`, which modifies the disk, and injects any error or power loss armed for it.
Status ModifyDisk(SimulatedProcess& process, FileOperation kind, const std::string& path,
                  absl::FunctionRef<Status()> operation) {
  if (!process.IsRunning()) return MakeProcessEndedStatus();
  SimulatedMachine& machine = process.machine();
  RP_RETURN_IF_ERROR(machine.disk().DrawError(kind, path));
  if (!machine.CountFileOperation()) return operation();
  if (machine.world().events().DrawBoolean(0.5)) std::ignore = operation();
  machine.world().RunInsideProcess([&] { machine.CutPower(); });
  return MakeProcessEndedStatus();
}

class SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedProcess& process, std::string path, std::shared_ptr<SimulatedInode> inode)
      : process_(process), path_(std::move(path)), inode_(std::move(inode)) {}

  Result<Slice> Read(std::uint64_t offset, std::size_t length) override {
    if (Status status = process_.machine().disk().DrawError(FileOperation::kRead, path_);
        !status.ok()) {
      return MakeError(std::move(status));
    }
    if (offset > inode_->size() || length > inode_->size() - offset) {
      return MakeError(StatusCode::kCorruption, "{}: read of {} bytes at offset {} passes the end",
                       path_, length, offset);
    }
    process_.machine().disk().CountRead(length);
    return Slice(inode_->Read(offset, length));
  }

  Result<Slice> ReadCached(std::uint64_t offset, std::size_t length) override {
    constexpr double kCacheMissProbability = 0.2;
    if (process_.machine().world().events().DrawBoolean(kCacheMissProbability)) {
      return MakeError(StatusCode::kUnavailable, "not cached");
    }
    return Read(offset, length);
  }

  Status Write(std::uint64_t offset, std::string_view bytes) override {
    return ModifyDisk(process_, FileOperation::kWrite, path_, [&] {
      const SimulatedDisk& disk = process_.machine().disk();
      const std::uint64_t end = offset + bytes.size();
      const std::uint64_t allocation_offset = disk.IsCopyOnWrite() ? offset : inode_->size();
      if (end > allocation_offset && end - allocation_offset > disk.GetSpace().available_bytes) {
        return MakeStatus(StatusCode::kDiskFull, "{}: No space left on device", path_);
      }
      inode_->Write(offset, bytes);
      return Status::Ok();
    });
  }

  Status Sync() override {
    return ModifyDisk(process_, FileOperation::kSync, path_, [&] {
      if (process_.machine().disk().SyncFile(*inode_)) return Status::Ok();
      return MakeStatus(StatusCode::kIoError, "cannot sync {}: Input/output error", path_);
    });
  }

  Result<std::uint64_t> GetSize() override {
    if (Status status = process_.machine().disk().DrawError(FileOperation::kGetSize, path_);
        !status.ok()) {
      return MakeError(std::move(status));
    }
    return inode_->size();
  }

 private:
  SimulatedProcess& process_;
  const std::string path_;
  const std::shared_ptr<SimulatedInode> inode_;
};

class SimulatedMapping final : public MappedFile {
 public:
  SimulatedMapping(std::shared_ptr<std::string> bytes, std::uint64_t change_time_ns)
      : bytes_(std::move(bytes)), change_time_ns_(change_time_ns) {}
  std::span<char> bytes() override { return *bytes_; }
  std::uint64_t change_time_ns() const override { return change_time_ns_; }

 private:
  std::shared_ptr<std::string> bytes_;
  const std::uint64_t change_time_ns_;
};

class SimulatedFileSystem final : public FileSystem {
 public:
  explicit SimulatedFileSystem(SimulatedProcess& process)
      : process_(process), disk_(process.machine().disk()) {}

  Result<std::shared_ptr<File>> OpenFile(const std::string& path, OpenMode mode) override {
    std::shared_ptr<File> file;
    const auto open_file = [&] {
      auto inode = disk_.OpenFile(NormalizePath(path), mode);
      if (!inode) return inode.error();
      file = std::make_shared<SimulatedFile>(process_, path, std::move(*inode));
      return Status::Ok();
    };
    const auto open_existing_file = [&] {
      RP_RETURN_IF_ERROR(disk_.DrawError(FileOperation::kOpen, path));
      return open_file();
    };
    Status status = mode != OpenMode::kCreateOrTruncate
                        ? open_existing_file()
                        : ModifyDisk(process_, FileOperation::kOpen, path, open_file);
    if (!status.ok()) return MakeError(std::move(status));
    return file;
  }

  Result<std::unique_ptr<MappedFile>> MapFile(const std::string& path,
                                              std::size_t size_bytes) override {
    if (!process_.IsRunning()) return MakeError(MakeProcessEndedStatus());
    if (Status status = disk_.DrawError(FileOperation::kMap, path); !status.ok()) {
      return MakeError(std::move(status));
    }
    auto bytes = disk_.MapFile(NormalizePath(path), size_bytes);
    if (!bytes) return MakeError(bytes.error());
    return std::make_unique<SimulatedMapping>(std::move(*bytes), disk_.mapped_change_time_ns());
  }

  Result<std::shared_ptr<File>> LockFile(const std::string& path) override {
    std::weak_ptr<File>& holder = locks_[NormalizePath(path)];
    if (!holder.expired()) {
      return MakeError(StatusCode::kUnavailable, "{} is locked by another process", path);
    }
    auto file = OpenFile(path, OpenMode::kExisting);
    if (!file) file = OpenFile(path, OpenMode::kCreateOrTruncate);
    if (file) holder = *file;
    return file;
  }

  // A machine runs one process at a time, so no other process can hold the lock.
  Result<std::shared_ptr<File>> LockDirectory(const std::string& /*path*/) override {
    return std::shared_ptr<File>();
  }

  Status CreateDirectories(const std::string& path) override {
    return ModifyDisk(process_, FileOperation::kCreateDirectories, path, [&] {
      disk_.CreateDirectories(NormalizePath(path));
      return Status::Ok();
    });
  }

  Result<std::vector<std::string>> ListDirectory(const std::string& path) override {
    if (Status status = disk_.DrawError(FileOperation::kListDirectory, path); !status.ok()) {
      return MakeError(std::move(status));
    }
    return disk_.ListDirectory(NormalizePath(path));
  }

  Status Rename(const std::string& from, const std::string& to) override {
    return ModifyDisk(process_, FileOperation::kRename, to,
                      [&] { return disk_.Rename(NormalizePath(from), NormalizePath(to)); });
  }

  Status CreateLink(const std::string& target, const std::string& path) override {
    return ModifyDisk(process_, FileOperation::kRename, path,
                      [&] { return disk_.CreateLink(NormalizePath(target), NormalizePath(path)); });
  }

  Status Remove(const std::string& path) override {
    return ModifyDisk(process_, FileOperation::kRemove, path, [&] {
      disk_.Remove(NormalizePath(path));
      return Status::Ok();
    });
  }

  Status SyncDirectory(const std::string& path) override {
    return ModifyDisk(process_, FileOperation::kSyncDirectory, path,
                      [&] { return disk_.SyncDirectory(NormalizePath(path)); });
  }

  Result<DiskSpace> GetDiskSpace(const std::string& path) override {
    if (Status status = disk_.DrawError(FileOperation::kGetDiskSpace, path); !status.ok()) {
      return MakeError(std::move(status));
    }
    return disk_.GetSpace();
  }
  std::string GetBootId() override { return fmt::format("{:036x}", disk_.boot_id()); }

 private:
  SimulatedProcess& process_;
  SimulatedDisk& disk_;
  std::map<std::string, std::weak_ptr<File>> locks_;
};

}  // namespace

std::unique_ptr<FileSystem> CreateSimulatedFileSystem(SimulatedProcess& process) {
  return std::make_unique<SimulatedFileSystem>(process);
}

}  // namespace rpstore
