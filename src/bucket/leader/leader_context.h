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
  // No reversion of disks has affected the group's keys since this time. A reversion ends a term,
  // so it is the latest start of this term and of those that have handed keys to it.
  TimePoint history_start_time = host.runtime.Now();

  std::uint64_t GetHistoryAgeMs() const {
    return (host.runtime.Now() - history_start_time) / std::chrono::milliseconds(1);
  }

  // A member without space would stop acknowledging, and new records would have only two copies.
  bool IsAnyDiskFull() const {
    return is_follower_disk_full || host.disk_space.pressure() == DiskPressure::kFull;
  }
};

}  // namespace rpstore::bucket
