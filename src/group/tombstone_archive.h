#pragma once

#include <map>
#include <optional>
#include <string>

#include "group/host_context.h"

namespace rpstore::replication {

// The file `tombstones`: the removal positions of the groups whose directories were purged. A
// position is never forgotten, because a stale member may return after any time.
class TombstoneArchive {
 public:
  explicit TombstoneArchive(HostContext& context) : context_(context) {}

  // Blocks. Like a damaged checkpoint, a damaged file counts as lost state of one replica.
  Status Load();
  // Returns only durable positions.
  std::optional<LogPosition> FindRemovalPosition(GroupId group) const;
  // Starts writing the position, unless a write is running or failed in the last second. Repeat the
  // call until FindRemovalPosition returns it.
  void SaveRemovalPosition(GroupId group, LogPosition position);

 private:
  std::string GetPath() const { return context_.options.data_directory + "/tombstones"; }

  HostContext& context_;
  std::map<GroupId, LogPosition> removal_positions_;
  bool is_writing_ = false;
  std::int64_t next_write_tick_ = 0;
  CallbackGuard guard_;
};

}  // namespace rpstore::replication
