#pragma once

#include <cstdint>

#include "base/ids.h"
#include "protocol/client.pb.h"
#include "runtime/runtime.h"

namespace rpstore::bucket {

// The clock in which clients state the deadlines of their writes to one leader. It lives for one
// term: a machine's monotonic clock stops while it is suspended, and it loses its leaderships then.
// See journal/write-deadlines.md.
class DeadlineClock {
 public:
  DeadlineClock(const Runtime& runtime, GroupId group, Term term);

  // Returns the time from which `request` must not enter the log. That is TimePoint::max() without
  // a usable deadline, and TimePoint::min() if it requires one and states it in another clock.
  TimePoint GetExpiryTime(const wire::WriteRequest& request) const;

  // `Reply` is wire::WriteReply or wire::CreditReply.
  template <typename Reply>
  void WriteSample(Reply& reply) const {
    reply.set_clock_id(id_);
    reply.set_clock_time_us((runtime_.Now() - start_time_) / std::chrono::microseconds(1));
  }

 private:
  const Runtime& runtime_;
  const TimePoint start_time_;
  const std::uint64_t id_;  // Not zero.
};

}  // namespace rpstore::bucket
