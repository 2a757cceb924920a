#pragma once

#include <limits>
#include <map>
#include <mutex>

#include "base/error.h"
#include "transfer/store/object_store.h"

namespace rpstore {

class MemoryObjectStore final : public ObjectStore {
 public:
  static constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();

  // After `call_count` calls, all fail without an effect, as if the caller had been killed.
  void FailAfter(std::uint64_t call_count) {
    const std::lock_guard lock(mutex_);
    remaining_calls_ = call_count;
  }
  // Only while no call is running.
  std::map<std::string, std::string>& files() { return files_; }

  Status Write(const std::string& path, std::string_view bytes) override {
    const std::lock_guard lock(mutex_);
    RP_RETURN_IF_ERROR(CountCall());
    files_[path] = bytes;
    return Status::Ok();
  }

  Result<Slice> Read(const std::string& path, std::optional<ByteRange> range) override {
    const std::lock_guard lock(mutex_);
    if (Status status = CountCall(); !status.ok()) return MakeError(std::move(status));
    const auto file = files_.find(path);
    if (file == files_.end()) return MakeError(StatusCode::kNotFound, "{} is absent", path);
    const std::string& bytes = file->second;
    if (!range) return Slice(bytes);
    if (range->offset > bytes.size() || range->size_bytes > bytes.size() - range->offset) {
      return MakeError(StatusCode::kCorruption, "{} is too short", path);
    }
    return Slice(bytes.substr(range->offset, range->size_bytes));
  }

  Result<std::vector<std::string>> List(const std::string& directory) override {
    const std::lock_guard lock(mutex_);
    if (Status status = CountCall(); !status.ok()) return MakeError(std::move(status));
    const std::string prefix = directory.empty() ? "" : directory + "/";
    std::vector<std::string> names;
    for (const auto& [path, bytes] : files_) {
      if (path.starts_with(prefix) && path.find('/', prefix.size()) == std::string::npos) {
        names.push_back(path.substr(prefix.size()));
      }
    }
    return names;
  }

  Status Remove(const std::string& path) override {
    const std::lock_guard lock(mutex_);
    RP_RETURN_IF_ERROR(CountCall());
    files_.erase(path);
    return Status::Ok();
  }

  std::string GetLocation(const std::string& path) const override { return "memory/" + path; }

 private:
  Status CountCall() {
    if (remaining_calls_ == 0) return {StatusCode::kUnavailable, "injected failure"};
    --remaining_calls_;
    return Status::Ok();
  }

  std::mutex mutex_;
  std::map<std::string, std::string> files_;
  std::uint64_t remaining_calls_ = kUnlimited;
};

}  // namespace rpstore
