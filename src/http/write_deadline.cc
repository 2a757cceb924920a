#include "http/write_deadline.h"

#include <algorithm>

#include "base/error.h"
#include "transfer/time_parsing.h"

namespace rpstore {

Result<BootTime> ExtractWriteDeadline(Fields& parameters) {
  // No request lasts this long, and a far later time would overflow BootTime.
  constexpr Timestamp::duration kMaxRemainingTime = std::chrono::hours(24 * 365);
  const auto parameter = parameters.extract("deadline");
  if (!parameter) return BootTime::max();
  const Result<Timestamp> deadline = ParseTimestamp(parameter.mapped(), {.suggests_flags = false});
  if (!deadline) return MakeError(deadline.error().AddContext("deadline"));
  // In this order, a pause between the two readings can only make the result earlier.
  const BootTime boot_time = BootClock::now();
  const Timestamp now = std::chrono::ceil<Timestamp::duration>(std::chrono::system_clock::now());
  if (*deadline > now) return boot_time + std::min(*deadline - now, kMaxRemainingTime);
  return MakeError(
      StatusCode::kUnavailable, "not executed: the deadline {} has passed; the node's time is {}",
      FormatTimestamp(*deadline, absl::UTCTimeZone()), FormatTimestamp(now, absl::UTCTimeZone()));
}

}  // namespace rpstore
