#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/ids.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// A reading of the clock in which one leader enforces write deadlines. The leader read it before
// `receive_time`. See journal/write-deadlines.md.
struct ClockSample {
  // `Reply` is wire::WriteReply or wire::CreditReply.
  template <typename Reply>
  static ClockSample FromReply(const Reply& reply, TimePoint receive_time) {
    return {reply.clock_id(), reply.clock_time_us(), receive_time};
  }

  // Returns a reading that the leader's clock reaches by the local `time`, provided that it runs at
  // 90% of the rate of the local clock or faster.
  std::uint64_t ConvertTime(TimePoint time) const;
  // Returns how long after `now` a clock of the local rate reaches ConvertTime(time). The result is
  // negative if the sample is too old for `time`.
  Duration EstimateRemainingTime(TimePoint time, TimePoint now) const;

  std::uint64_t clock_id = 0;  // Zero if there is no sample.
  std::uint64_t time_us = 0;
  TimePoint receive_time;
};

// The latest sample from the leader of each group. An outdated or misattributed one costs a round
// trip and is never unsafe, because a leader checks the id.
class LeaderClocks {
 public:
  // Ignores a `sample` without a clock id, and group zero.
  void RecordSample(GroupId group, const ClockSample& sample);
  ClockSample GetSample(GroupId group) const;

 private:
  absl::flat_hash_map<GroupId, ClockSample> samples_;
};

}  // namespace rpstore::client
