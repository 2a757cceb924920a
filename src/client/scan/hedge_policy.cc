#include "client/scan/hedge_policy.h"

#include <algorithm>

#include "base/ids.h"

namespace rpstore::client {

void HedgePolicy::RecordReply(RequestClass request_class, TimePoint send_time,
                              TimePoint reply_time) {
  budget_.RecordSuccess();
  estimators_[ToInteger(request_class)].RecordLatency(reply_time - send_time);
  last_send_time_ = send_time;
  last_reply_time_ = reply_time;
}

void HedgePolicy::RecordTransfer(std::size_t size_bytes, Duration latency) {
  // A rate limiter lets a smaller reply pass as one burst.
  constexpr std::size_t kMinSampleBytes = std::size_t{64} << 10;
  constexpr Duration kMaxTimePerByte = std::chrono::nanoseconds(80);  // 100 Mbit/s.
  is_link_fast_ |= size_bytes >= kMinSampleBytes &&
                   latency <= kMaxTimePerByte * static_cast<std::int64_t>(size_bytes);
}

TimePoint HedgePolicy::GetWaitStartTime(TimePoint send_time) const {
  const bool is_queued = last_reply_time_ - send_time <= 2 * (last_reply_time_ - last_send_time_);
  return is_queued ? std::max(send_time, last_reply_time_) : send_time;
}

Duration HedgePolicy::GetDelay(RequestClass request_class, std::uint32_t doubling_count,
                               Duration timeout) const {
  const Duration threshold = estimators_[ToInteger(request_class)].GetThreshold();
  return std::min(threshold * (1 << std::min(doubling_count, kMaxDoublings)),
                  timeout / kMinAttemptsPerTimeout);
}

bool HedgePolicy::TryHedge(bool is_unlikely_to_help) {
  return budget_.TryWithdraw(is_unlikely_to_help ? TokenBudget::kMaxTokens / 2 : 0);
}

void HedgePolicy::RefundHedge() { budget_.Refund(); }

}  // namespace rpstore::client
