#pragma once

#include <map>
#include <optional>

#include "group/group_directory.h"
#include "group/host_context.h"

namespace rpstore::replication {

// Each group's checkpoint with its WAL records replayed, or nullopt if the checkpoint is damaged.
using RecoveredGroups = std::map<GroupId, std::optional<StoredReplica>>;

// Applies a group's WAL `records` to its checkpoint's `state`, up to the first that is unusable.
Status ReplayRecords(const std::vector<Slice>& records, raft::DurableState& state);

// Opens context.witness and context.wal and recovers every group of the data directory. Blocks.
Result<RecoveredGroups> RecoverGroups(HostContext& context);

}  // namespace rpstore::replication
