#pragma once

#include <cstdint>

#include "base/ids.h"
#include "protocol/client.pb.h"
#include "runtime/runtime.h"

namespace rpstore::bucket {

// The clock in which clients state the deadlines of their writes to one leader. It follows the
// boot clock, and lives for one term. See journal/write-deadlines.md.
class DeadlineClock {
 public:
  DeadlineClock(const Runtime& runtime, GroupId group, Term term);

  // Returns the time from which `request` must not enter the log. That is BootTime::max() without
  // a usable deadline, and BootTime::min() if it requires one and states it in another clock.
  BootTime GetExpiryTime(const wire::WriteRequest& request);

  // `Reply` is wire::WriteReply or wire::CreditReply.
  template <typename Reply>
  void WriteSample(Reply& reply) const {
    reply.set_clock_id(id_);
    reply.set_clock_time_us((runtime_.GetBootTime() - start_time_) / std::chrono::microseconds(1));
  }

 private:
  // Changes the id if the machine was suspended since the last call, and returns whether it was.
  // The kernel may have measured that time in whole seconds, so earlier samples are unreliable.
  bool InvalidateSamplesIfSuspended();

  const Runtime& runtime_;
  const BootTime start_time_;
  Duration suspended_time_;  // The highest known lower bound of the machine's total.
  std::uint64_t id_;         // Not zero.
};

}  // namespace rpstore::bucket
