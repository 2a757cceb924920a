#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "runtime/file_system.h"

namespace rpstore {

// Returns kNotFound if `path` does not exist, and another error if that is unknown. Blocks.
Status CheckFileExists(FileSystem& file_system, const std::string& path);

// The operator creates this file in a data directory to confirm that no file is moved away.
inline constexpr std::string_view kRebuildConfirmationName = "rebuild-inventory";
// Returns the end of an error message, which says how to give that confirmation.
std::string DescribeRebuildConfirmation(const std::string& directory);

// The durable list of the files that a data directory must contain. It distinguishes a missing file
// from one that never existed. A file is listed after it is durable and before anything depends on
// it, and is unlisted before its deletion. Every `path` starts with the directory. All methods
// block and are thread-safe.
class FileInventory {
 public:
  // Reads `directory`/inventory, or starts an empty list if there is none. Returns kNotFound if a
  // listed file is missing, and kCorruption if the list is damaged. Modifies nothing.
  static Result<std::shared_ptr<FileInventory>> Open(FileSystem& file_system,
                                                     const std::string& directory);
  // Returns the listed paths, relative to `directory`. It needs only read access.
  static Result<std::set<std::string>> ReadListedPaths(FileSystem& file_system,
                                                       const std::string& directory);
  FileInventory(FileSystem& file_system, const std::string& directory)
      : file_system_(file_system), prefix_(directory + "/"), path_(prefix_ + "inventory") {}

  // Returns an empty list for a directory with data but no usable inventory. It stays in memory
  // until FinishRebuild, so a failed start leaves no partial list that the next one would trust.
  static std::shared_ptr<FileInventory> StartRebuild(FileSystem& file_system,
                                                     const std::string& directory,
                                                     bool is_confirmed);
  Status FinishRebuild();
  // While this is true, an absent file may be a missing one although it is not listed.
  bool IsRebuilding();
  // Whether the operator has confirmed, for this start, that no file is moved away.
  bool is_rebuild_confirmed() const { return is_rebuild_confirmed_; }

  // Returns kNotFound unless the inventory file was read or written.
  Status CheckStored();
  // Durably lists the existing file `path`. After an error, delete the file only through Remove.
  Status Add(const std::string& path);
  // Lists files that were found at start-up. On a full disk, CheckAllFiles saves the list later.
  Status AddRecovered(const std::vector<std::string>& paths);
  // Durably unlists `path`, and then deletes it.
  Status Remove(const std::string& path);

  bool IsListed(const std::string& path);
  // Like CheckFileExists, for `path` if it is listed, and for all listed files.
  Status CheckFile(const std::string& path);
  Status CheckAllFiles();

 private:
  Status Load();
  // Requires mutex_.
  Status SaveIfChanged();
  std::string ToRelativePath(const std::string& path) const;

  FileSystem& file_system_;
  const std::string prefix_;
  const std::string path_;
  std::mutex mutex_;
  std::set<std::string> relative_paths_;
  bool is_stored_ = false;
  bool is_rebuilding_ = false;
  bool is_rebuild_confirmed_ = false;  // Constant after StartRebuild.
  // The file may differ from relative_paths_.
  bool is_changed_ = false;
};

}  // namespace rpstore
