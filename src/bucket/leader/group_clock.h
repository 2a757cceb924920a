#pragma once

#include <cstdint>

#include "bucket/leader/leader_context.h"

namespace rpstore::bucket {

// Reads the wall clock and the retention setting of the leader and of one other member, in turn.
// The deduplication floor and expiry cannot be undone, so neither may depend on one node.
class GroupClock {
 public:
  struct Reading {
    wire::ClockReading local;
    wire::ClockReading peer;

    std::uint64_t GetEarlierTimeUs() const { return std::min(local.time_us(), peer.time_us()); }
    std::uint64_t GetLaterTimeUs() const { return std::max(local.time_us(), peer.time_us()); }
  };

  explicit GroupClock(LeaderContext& context) : context_(context) {}

  static wire::ClockReading ReadLocal(const HostContext& host);
  // `done` runs only if the member answers.
  void Read(Callback<Reading> done);

 private:
  LeaderContext& context_;
  std::size_t request_count_ = 0;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
