#pragma once

#include "bucket/leader/proposer.h"
#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// What the parts of a Leader share. They read `state`, and change it only through the log.
struct LeaderContext {
  HostContext& host;
  Replica& replica;
  const GroupState& state;
  Proposer proposer{host, replica};
  bool is_follower_disk_full = false;  // As of the last tick.

  std::uint64_t GetHistoryAgeMs() const { return state.GetHistoryAgeMs(host.runtime.Now()); }

  // A member without space would stop acknowledging, and new records would have only two copies.
  bool IsAnyDiskFull() const {
    return is_follower_disk_full || host.disk_space.pressure() == DiskPressure::kFull;
  }
};

}  // namespace rpstore::bucket
