#include "client/scan/hedge_policy.h"

#include <algorithm>

#include "base/ids.h"

namespace rpstore::client {

void HedgePolicy::RecordReply(RequestClass request_class, TimePoint send_time,
                              TimePoint reply_time) {
  constexpr double kTokensPerReply = 0.05;
  tokens_ = std::min(kMaxTokens, tokens_ + kTokensPerReply);
  estimators_[ToInteger(request_class)].RecordLatency(reply_time - send_time);
  last_send_time_ = send_time;
  last_reply_time_ = reply_time;
}

TimePoint HedgePolicy::GetWaitStartTime(TimePoint send_time) const {
  const bool is_queued = last_reply_time_ - send_time <= 2 * (last_reply_time_ - last_send_time_);
  return is_queued ? std::max(send_time, last_reply_time_) : send_time;
}

Duration HedgePolicy::GetDelay(RequestClass request_class) const {
  return estimators_[ToInteger(request_class)].GetThreshold();
}

bool HedgePolicy::TryHedge(bool is_unlikely_to_help) {
  if (tokens_ < 1 + (is_unlikely_to_help ? kMaxTokens / 2 : 0)) return false;
  --tokens_;
  return true;
}

void HedgePolicy::RefundHedge() { tokens_ = std::min(kMaxTokens, tokens_ + 1); }

void HedgePolicy::RevokeRefund() { tokens_ = std::max(-kMaxTokens, tokens_ - 1); }

}  // namespace rpstore::client
