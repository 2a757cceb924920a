#pragma once

#include <memory>
#include <string>
#include <vector>

#include "group/group_directory.h"
#include "group/retained_copy.h"
#include "storage/checkpoint.h"

namespace rpstore::wire {
class RetainedCopy;
}  // namespace rpstore::wire

// The directory retained/<name> of a copy: hard links to the state files, a checkpoint file with
// the whole log, and a description. It has a temporary name while it is written or deleted, so a
// copy that merely lacks a file is never removed. The functions that take a file system block.
namespace rpstore::replication {

// What a copy is written from.
struct CopySource {
  RetainedCopy copy;
  StoredReplica stored;
  std::string state_path;
  // Lists and pins the state files. If it lists none, all files in `state_path` are linked.
  Checkpoint checkpoint;
};

wire::RetainedCopy EncodeCopy(const RetainedCopy& copy);
RetainedCopy DecodeCopy(const wire::RetainedCopy& message);

std::string GetCopyPath(const std::string& data_directory, std::string_view name);
// A copy's name starts with its group's id. Returns zero for any other name.
GroupId ParseCopyGroup(const std::string& name);
// Returns the names of the complete copies.
Result<std::vector<std::string>> ListCopyNames(FileSystem& file_system,
                                               const std::string& data_directory);
// If the description is unreadable, the result has only what the name tells. Both modify nothing.
RetainedCopy ReadCopyDescription(FileSystem& file_system, const std::string& data_directory,
                                 const std::string& name);
Result<StoredReplica> ReadCopyCheckpoint(FileSystem& file_system, const std::string& data_directory,
                                         const std::string& name);

// Durably writes the copy, and returns its size in bytes. It omits state files that are missing.
Result<std::uint64_t> WriteCopy(FileSystem& file_system, const std::string& data_directory,
                                const CopySource& source);
Status RemoveCopy(FileSystem& file_system, const std::string& data_directory,
                  const std::string& name);
// Removes what a crash has left of WriteCopy and RemoveCopy, and makes the other copies durable.
Status RecoverCopies(FileSystem& file_system, const std::string& data_directory);

}  // namespace rpstore::replication
