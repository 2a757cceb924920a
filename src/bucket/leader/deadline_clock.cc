#include "bucket/leader/deadline_clock.h"

#include <algorithm>
#include <array>

#include "base/checksum.h"

namespace rpstore::bucket {
namespace {

// About 140 years. A later deadline would overflow BootTime.
constexpr std::uint64_t kMaxDeadlineMicroseconds = std::uint64_t{1} << 52;
constexpr Duration kMinSuspendedTime = std::chrono::milliseconds(1);

// In this order, a preemption between the two readings can only make the result lower.
Duration MeasureSuspendedTime(const Runtime& runtime) {
  const BootTime boot_time = runtime.GetBootTime();
  return boot_time.time_since_epoch() - runtime.Now().time_since_epoch();
}

// The start time tells apart two clocks of one term: a replica reopens its state after a repair.
std::uint64_t ComputeClockId(GroupId group, Term term, BootTime start_time) {
  const std::array<std::uint64_t, 3> fields = {
      ToInteger(group), ToInteger(term),
      static_cast<std::uint64_t>(start_time.time_since_epoch().count())};
  return ComputeChecksum({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}) | 1;
}

}  // namespace

DeadlineClock::DeadlineClock(const Runtime& runtime, GroupId group, Term term)
    : runtime_(runtime),
      start_time_(runtime.GetBootTime()),
      suspended_time_(MeasureSuspendedTime(runtime)),
      id_(ComputeClockId(group, term, start_time_)) {}

BootTime DeadlineClock::GetExpiryTime(const wire::WriteRequest& request) {
  if (request.clock_id() == id_) {
    if (InvalidateSamplesIfSuspended()) return BootTime::min();
    return start_time_ +
           std::chrono::microseconds(std::min(request.deadline_us(), kMaxDeadlineMicroseconds));
  }
  return request.deadline_mode() == wire::WriteRequest::DEADLINE_REQUIRED ? BootTime::min()
                                                                          : BootTime::max();
}

bool DeadlineClock::InvalidateSamplesIfSuspended() {
  const Duration suspended_time = MeasureSuspendedTime(runtime_);
  if (suspended_time < suspended_time_ + kMinSuspendedTime) return false;
  suspended_time_ = suspended_time;
  id_ += 2;
  return true;
}

}  // namespace rpstore::bucket
