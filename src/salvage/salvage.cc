#include "salvage/salvage.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <thread>

#include "base/error.h"
#include "membership/saved_view_file.h"
#include "runtime/posix_file_system.h"
#include "salvage/copy_export.h"

namespace rpstore {
namespace {

// Keeps a node from starting on a directory, but not another `salvage` from reading it.
class SharedDirectoryLock {
 public:
  explicit SharedDirectoryLock(const std::string& path)
      : descriptor_(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {}
  SharedDirectoryLock(const SharedDirectoryLock&) = delete;
  SharedDirectoryLock& operator=(const SharedDirectoryLock&) = delete;
  ~SharedDirectoryLock() { close(descriptor_); }

  // Returns false if a node runs. A read-only network file system may refuse the lock, and has
  // none.
  bool Acquire() const {
    // A killed process keeps its locks until the kernel has freed its memory.
    for (int attempt = 0; attempt < 20; ++attempt) {
      if (flock(descriptor_, LOCK_SH | LOCK_NB) == 0 || errno != EWOULDBLOCK) return true;
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    return false;
  }

 private:
  const int descriptor_;
};

Status CheckDataDirectory(const std::string& path) {
  const auto names = GetPosixFileSystem().ListDirectory(path);
  if (!names) return {StatusCode::kInvalidArgument, names.error().message()};
  if (std::ranges::any_of(*names, [](const std::string& name) {
        return name == "groups" || name == "retained" || name.starts_with("thread-");
      })) {
    return Status::Ok();
  }
  return MakeStatus(StatusCode::kInvalidArgument,
                    "{} is not the data directory of a node: it has neither groups/ nor retained/",
                    path);
}

Status CreateOutputDirectory(const SalvageOptions& options) {
  namespace fs = std::filesystem;
  std::error_code error;
  const fs::path relative_path =
      fs::relative(fs::absolute(options.output_directory, error), options.data_directory, error);
  if (!relative_path.empty() && *relative_path.begin() != "..") {
    return MakeStatus(StatusCode::kInvalidArgument, "--output {} is inside the data directory {}",
                      options.output_directory, options.data_directory);
  }
  FileSystem& file_system = GetPosixFileSystem();
  if (const Status status = file_system.CreateDirectories(options.output_directory); !status.ok()) {
    return {StatusCode::kInvalidArgument, status.message()};
  }
  const auto names = file_system.ListDirectory(options.output_directory);
  if (!names) return names.error();
  if (names->empty()) return Status::Ok();
  return MakeStatus(StatusCode::kInvalidArgument,
                    "--output {} is not empty; choose a new directory", options.output_directory);
}

// Fails only if `output_directory` does.
Result<SalvagedCopy> WriteCopyBackup(const salvage::FoundCopy& copy, const BackupSummary& header,
                                     const std::string& output_directory) {
  if (!copy.stored) return SalvagedCopy{copy.name, MakeError(copy.stored.error())};
  FileSystem& file_system = GetPosixFileSystem();
  const std::string path = fmt::format("{}/{}", output_directory, copy.name);
  const std::string work_directory = path + "/work";
  SalvagedCopy result{.name = copy.name, .log_status = copy.log_status};
  Status output_status = file_system.CreateDirectories(work_directory);
  if (!output_status.ok()) return MakeError(output_status);
  result.summary = salvage::ExportCopy(copy, header, path, work_directory, result);
  const bool is_kept = result.summary && (!result.summary->salvage_origin->regions.empty() ||
                                          result.staged_count > 0);
  output_status = file_system.Remove(is_kept ? work_directory : path);
  // A failed read of the copy is kCorruption.
  if (!result.summary && (result.summary.error().code() == StatusCode::kDiskFull ||
                          result.summary.error().code() == StatusCode::kIoError)) {
    output_status = result.summary.error();
  }
  if (!output_status.ok()) return MakeError(output_status);
  return result;
}

}  // namespace

Status SalvageDirectory(const SalvageOptions& options) {
  RP_RETURN_IF_ERROR(CheckDataDirectory(options.data_directory));
  RP_RETURN_IF_ERROR(CreateOutputDirectory(options));
  FileSystem& file_system = GetPosixFileSystem();
  const SharedDirectoryLock lock(options.data_directory);
  const bool is_running = !lock.Acquire();
  if (is_running) options.report_running_node();
  BackupSummary header{.start_time =
                           std::chrono::floor<Timestamp::duration>(Timestamp::clock::now())};
  if (const ClusterId id = ReadSavedClusterId(file_system, options.data_directory);
      id != ClusterId{}) {
    header.cluster_id = fmt::format("{:016x}", ToInteger(id));
  }
  return salvage::VisitCopies(
      options.data_directory, {options.group, /*includes_live_replicas=*/!is_running},
      [&](const salvage::FoundCopy& copy) {
        const Result<SalvagedCopy> result = WriteCopyBackup(copy, header, options.output_directory);
        if (!result) return result.error().AddContext("cannot write to --output");
        options.report_copy(*result);
        return Status::Ok();
      });
}

}  // namespace rpstore
