#include "client/write/write_deadline.h"

#include <algorithm>

namespace rpstore::client {
namespace {

// Bounds how long a call with a very long timeout waits for an unanswered attempt to expire. No
// group deduplicates, and thus executes, an older attempt.
constexpr Duration kMaxAttemptLifetime = std::chrono::minutes(2);

}  // namespace

void SetWriteDeadline(std::span<WritePart> parts, const ClockSample& group_sample, TimePoint now,
                      BootTime boot_time, wire::WriteRequest& request) {
  const WritePart& first = parts.front();
  const TimePoint expiry_time =
      std::min(first.batch->GetExpiryTime(now, boot_time), now + kMaxAttemptLifetime);
  const ClockSample& sample =
      first.history.refusing_clock.clock_id != 0 ? first.history.refusing_clock : group_sample;
  bool is_required = false;
  for (WritePart& part : parts) {
    is_required |= part.batch->needs_deadline || part.history.needs_deadline;
    part.history.attempt_expiry_time = std::max(part.history.attempt_expiry_time, expiry_time);
  }
  request.set_deadline_mode(is_required ? wire::WriteRequest::DEADLINE_REQUIRED
                                        : wire::WriteRequest::DEADLINE_REQUIRED_AFTER_ERASURE);
  if (sample.clock_id == 0) return;
  const Duration timeout = std::min<Duration>(
      std::chrono::milliseconds(request.header().timeout_ms()), kMaxAttemptLifetime);
  if (!is_required && sample.EstimateRemainingTime(expiry_time, now) < timeout / 2) return;
  request.set_clock_id(sample.clock_id);
  request.set_deadline_us(sample.ConvertTime(expiry_time));
}

bool IsExpiryEarlier(const WriteBatch& batch, const WriteBatch& first, const Runtime& runtime) {
  if (batch.caller_deadline == BootTime::max()) return false;
  const TimePoint now = runtime.Now();
  const BootTime boot_time = runtime.GetBootTime();
  return batch.GetExpiryTime(now, boot_time) < first.GetExpiryTime(now, boot_time);
}

}  // namespace rpstore::client
