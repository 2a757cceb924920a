// The ticks of an idle group that only count, and so need no wake-up of the driver.
#include <algorithm>

#include "raft/raft.h"

namespace rpstore::raft {

std::int64_t Raft::CountSkippableTicks() const {
  if (!pending_writes_.empty() || queue_delay_ticks_ > 0) return 0;
  if (!IsLeader()) {
    // From the first tick after an overdue heartbeat on, local stalls and queues must be noticed.
    const std::int64_t count = leader_contact_tick_ + options_.heartbeat_ticks - tick_count_;
    return leader_ != NodeId{} && leader_idle_ ? std::max<std::int64_t>(count, 0) : 0;
  }
  if (transfer_target_ != NodeId{} || quorum_contact_tick_ != tick_count_) return 0;
  std::int64_t count = options_.heartbeat_ticks + options_.idle_extension_ticks;
  for (const Progress& follower : followers_) {
    if (!IsIdle(follower) || follower.last_support != Support::kVerified ||
        follower.ticks_since_reply > options_.heartbeat_ticks || follower.reports_blocked_port) {
      return 0;
    }
    count = std::min(count, options_.heartbeat_ticks - 1 - follower.CountTicksSinceExchange());
  }
  return std::max<std::int64_t>(count, 0);
}

void Raft::SkipTicks(std::int64_t count) {
  tick_count_ += count;
  if (!IsLeader()) return;
  quorum_contact_tick_ += count;
  for (Progress& follower : followers_) follower.AddTicks(count);
}

}  // namespace rpstore::raft
