#pragma once

#include <functional>
#include <string>

#include "group/group_directory.h"

// Finds the copies of replicas in a data directory. Blocks, and modifies nothing.
namespace rpstore::salvage {

struct FoundCopy {
  std::string name;  // Unique in the data directory. It starts with the group's id, if known.
  GroupId group{};
  Result<replication::StoredReplica> stored;  // With all its readable log entries.
  std::string state_path;
  // An error if the copy may have had entries after those of `stored`.
  Status log_status;
};

struct CopySelection {
  GroupId group{};  // Zero selects all.
  // The replicas of a running node change, and only its retained copies can be read.
  bool includes_live_replicas = true;

  bool Includes(GroupId candidate) const { return group == GroupId{} || group == candidate; }
};

// Passes the copies of all event loops to `visit`, one at a time, and stops at its first error.
Status VisitCopies(const std::string& data_directory, const CopySelection& selection,
                   const std::function<Status(FoundCopy)>& visit);

}  // namespace rpstore::salvage
