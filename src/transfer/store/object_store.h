#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slice.h"
#include "rpstore/status.h"

namespace rpstore {

// A plain backup locks this file of its directory while it runs.
inline constexpr std::string_view kPlainBackupLockName = "backup.lock";

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;  // Not zero.
};

// The files of a backup target. A path is relative to the target, with '/' between directories.
// All calls block and are thread-safe.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Atomic, and durable on return.
  virtual Status Write(const std::string& path, std::string_view bytes) = 0;
  // Returns the whole file, or exactly `range`. kNotFound if it is absent, and kCorruption if it is
  // too short.
  virtual Result<Slice> Read(const std::string& path, std::optional<ByteRange> range) = 0;
  // Returns the names of the files in `directory`, which is empty for the target itself. An absent
  // directory has none.
  virtual Result<std::vector<std::string>> List(const std::string& directory) = 0;
  // An absent file is not an error.
  virtual Status Remove(const std::string& path) = 0;
  // Returns kUnavailable if a plain backup is being written into the target, which must exist.
  virtual Status CheckNoPlainBackupRuns() { return Status::Ok(); }
  // Returns `path` as a user would name it.
  virtual std::string GetLocation(const std::string& path) const = 0;
};

std::unique_ptr<ObjectStore> MakeDirectoryStore(std::string root);

}  // namespace rpstore
