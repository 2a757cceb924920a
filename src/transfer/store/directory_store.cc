#include <random>

#include "base/error.h"
#include "runtime/posix_file_system.h"
#include "transfer/store/object_store.h"

namespace rpstore {
namespace {

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(std::string root) : root_(std::move(root)) {}

  Status Write(const std::string& path, std::string_view bytes) override {
    const std::string location = GetLocation(path);
    const std::string directory = GetParentDirectory(location);
    RP_RETURN_IF_ERROR(file_system_.CreateDirectories(directory));
    // Two processes may write one path.
    const std::string temporary_path =
        fmt::format("{}.{:08x}.tmp", location, std::random_device()());
    Status status = WriteAndSync(temporary_path, bytes);
    if (status.ok()) status = file_system_.Rename(temporary_path, location);
    if (status.ok()) return file_system_.SyncDirectory(directory);
    (void)file_system_.Remove(temporary_path);
    return status;
  }

  Result<Slice> Read(const std::string& path, std::optional<ByteRange> range) override {
    const auto file = file_system_.OpenFile(GetLocation(path), OpenMode::kReadOnly);
    if (!file) return MakeError(file.error());
    if (range) return (*file)->Read(range->offset, range->size_bytes);
    const Result<std::uint64_t> size_bytes = (*file)->GetSize();
    if (!size_bytes) return MakeError(size_bytes.error());
    return (*file)->Read(0, *size_bytes);
  }

  Result<std::vector<std::string>> List(const std::string& directory) override {
    auto names = file_system_.ListDirectory(GetLocation(directory));
    if (!names && names.error().code() == StatusCode::kNotFound) return {};
    return names;
  }

  Status Remove(const std::string& path) override { return file_system_.Remove(GetLocation(path)); }

  Status CheckNoPlainBackupRuns() override {
    const auto lock = file_system_.LockFile(GetLocation(std::string(kPlainBackupLockName)));
    // A plain backup cannot run on a file system without locks.
    if (lock || lock.error().code() != StatusCode::kUnavailable) return Status::Ok();
    return lock.error().AddContext("a plain backup is running");
  }

  std::string GetLocation(const std::string& path) const override {
    return path.empty() ? root_ : root_ + "/" + path;
  }

 private:
  Status WriteAndSync(const std::string& location, std::string_view bytes) {
    const auto file = file_system_.OpenFile(location, OpenMode::kCreateOrTruncate);
    if (!file) return file.error();
    RP_RETURN_IF_ERROR((*file)->Write(0, bytes));
    return (*file)->Sync();
  }

  const std::string root_;
  FileSystem& file_system_ = GetPosixFileSystem();
};

}  // namespace

std::unique_ptr<ObjectStore> MakeDirectoryStore(std::string root) {
  return std::make_unique<DirectoryStore>(std::move(root));
}

}  // namespace rpstore
