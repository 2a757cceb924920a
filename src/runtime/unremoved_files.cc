#include "runtime/unremoved_files.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace rpstore {

Status UnremovedFiles::Remove(const std::string& path) {
  Status status = file_system_.Remove(path);
  const std::lock_guard lock(mutex_);
  if (status.ok()) {
    paths_.erase(path);
  } else if (paths_.insert(path).second) {
    spdlog::warn("cannot delete {}, and will retry: {}", description_, status.ToString());
  }
  return status;
}

Status UnremovedFiles::RetryRemovals() {
  std::unique_lock lock(mutex_);
  const std::set<std::string> paths = paths_;
  lock.unlock();
  Status first_error;
  for (const std::string& path : paths) {
    if (Status status = Remove(path); first_error.ok()) first_error = std::move(status);
  }
  return first_error;
}

bool UnremovedFiles::empty() const {
  const std::lock_guard lock(mutex_);
  return paths_.empty();
}

}  // namespace rpstore
