#include "bucket/leader/deadline_clock.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"

namespace rpstore::bucket {
namespace {

// About 140 years. A later deadline would overflow TimePoint.
constexpr std::uint64_t kMaxDeadlineMicroseconds = std::uint64_t{1} << 52;

// The start time tells apart two clocks of one term: a replica reopens its state after a repair.
std::uint64_t ComputeClockId(GroupId group, Term term, TimePoint start_time) {
  const std::array<std::uint64_t, 3> fields = {
      ToInteger(group), ToInteger(term),
      static_cast<std::uint64_t>(start_time.time_since_epoch().count())};
  return ComputeChecksum({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}) | 1;
}

}  // namespace

DeadlineClock::DeadlineClock(const Runtime& runtime, GroupId group, Term term)
    : runtime_(runtime),
      start_time_(runtime.Now()),
      id_(ComputeClockId(group, term, start_time_)) {}

TimePoint DeadlineClock::GetExpiryTime(const wire::WriteRequest& request) const {
  if (request.clock_id() == id_) {
    return start_time_ +
           std::chrono::microseconds(std::min(request.deadline_us(), kMaxDeadlineMicroseconds));
  }
  return request.deadline_mode() == wire::WriteRequest::DEADLINE_REQUIRED ? TimePoint::min()
                                                                          : TimePoint::max();
}

}  // namespace rpstore::bucket
