#pragma once

#include <filesystem>
#include <string>

namespace rpstore {

// Created empty, and removed with its contents.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(
      const std::filesystem::path& parent = std::filesystem::temp_directory_path());
  ~TemporaryDirectory();
  const std::string& path() const { return path_; }

 private:
  std::string path_;
};

// Returns a loopback address whose port stays reserved until the process exits, so that parallel
// tests cannot take it.
std::string PickFreeAddress();

}  // namespace rpstore
