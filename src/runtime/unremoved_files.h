#pragma once

#include <mutex>
#include <set>
#include <string>

#include "runtime/file_system.h"

namespace rpstore {

// Removes files and directory trees, and remembers those whose removal has failed. They may hold
// erased values, and nothing else refers to them. Thread-safe.
class UnremovedFiles {
 public:
  // The log calls a path `description`, such as "an unused segment file".
  UnremovedFiles(FileSystem& file_system, const char* description)
      : file_system_(file_system), description_(description) {}

  // `path` must never be created again. Both block, and return the first error.
  Status Remove(const std::string& path);
  Status RetryRemovals();

  bool empty() const;

 private:
  FileSystem& file_system_;
  const char* const description_;
  mutable std::mutex mutex_;
  std::set<std::string> paths_;
};

}  // namespace rpstore
