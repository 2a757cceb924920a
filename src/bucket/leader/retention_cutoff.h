#pragma once

#include <cstdint>

#include "bucket/leader/leader_context.h"

namespace rpstore::bucket {

// Logs the retention cutoff periodically. Expiry cannot be undone, so the cutoff derives from the
// earlier of two members' clocks: one clock that is ahead deletes nothing.
class RetentionCutoff {
 public:
  explicit RetentionCutoff(LeaderContext& context) : context_(context) {}

  // Called about once a second.
  void Tick();

 private:
  void ProposeCutoff(std::uint64_t peer_time_us);

  LeaderContext& context_;
  TimePoint next_proposal_time_;
  std::size_t request_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
