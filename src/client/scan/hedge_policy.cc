#include "client/scan/hedge_policy.h"

#include <algorithm>

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinEarlyDelay = 2ms;
constexpr std::uint64_t kMinEarlySampleCount = 8;
constexpr std::uint64_t kMinSmallRepliesOnUnknownLink = 32;
constexpr Duration kMinLateDelay = 10ms;
constexpr int kMediansPerLateDelay = 4;
constexpr int kRoundTripsPerLateDelay = 4;  // With a new connection and a barrier, it takes three.
// When thousands of clients start together, their separate budgets limit nothing.
constexpr Duration kInitialDelay = 75ms;
constexpr int kMinAttemptsPerTimeout = 8;
// A smaller reply arrives in one burst, even through a rate limiter.
constexpr std::size_t kMinTransferBytes = std::size_t{64} << 10;
// On a slow link, a request may wait behind this much of the client's other messages.
constexpr int kQueuedRequestBytes = 4096;
constexpr Duration kMaxTimePerByteOfFastLink = 80ns;  // 100 Mbit/s.

}  // namespace

void HedgePolicy::RecordReply(const Reply& reply) {
  last_send_time_ = reply.send_time;
  last_reply_time_ = reply.reply_time;
  const Duration latency = reply.reply_time - reply.send_time;
  ++small_reply_count_;
  if (reply.size_bytes >= kMinTransferBytes) {
    small_reply_count_ = 0;
    time_per_byte_ = latency / static_cast<std::int64_t>(reply.size_bytes);
    is_link_fast_ |= time_per_byte_ < kMaxTimePerByteOfFastLink;
  }
  late_budget_.RecordSuccess();
  if (reply.was_hedged_early) {
    early_budget_.ChargeDuplicate(reply.size_bytes);
  } else {
    early_budget_.RecordReply(reply.send_time, reply.reply_time, reply.size_bytes,
                              reply.busy_percent);
  }
  if (reply.request_class == RequestClass::kStripe) return stripe_latencies_.RecordLatency(latency);
  first_latencies_.RecordLatency(latency);
  round_trip_times_.RecordLatency(latency / reply.round_trip_count);
}

TimePoint HedgePolicy::GetWaitStartTime(TimePoint send_time) const {
  const bool is_queued = last_reply_time_ - send_time <= 2 * (last_reply_time_ - last_send_time_);
  return is_queued ? std::max(send_time, last_reply_time_) : send_time;
}

bool HedgePolicy::MayOverloadLink() const {
  return !is_link_fast_ && small_reply_count_ < kMinSmallRepliesOnUnknownLink;
}

std::optional<Duration> HedgePolicy::GetEarlyDelay() const {
  if (MayOverloadLink()) return std::nullopt;
  if (round_trip_times_.sample_count() < kMinEarlySampleCount) return std::nullopt;
  return std::max(kMinEarlyDelay,
                  std::max(round_trip_times_.median(), transport_.GetRoundTrip()) * 3 / 2);
}

Duration HedgePolicy::GetTakeoverDelay() const {
  return stripe_latencies_.sample_count() == 0 ? kMinLateDelay : stripe_latencies_.median() * 3 / 2;
}

Duration HedgePolicy::GetLateDelay(RequestClass request_class, std::uint32_t doubling_count,
                                   Duration timeout) const {
  const MedianLatency& latencies =
      request_class == RequestClass::kStripe ? stripe_latencies_ : first_latencies_;
  const Duration min_delay = std::max(
      kMinLateDelay, MayOverloadLink() ? kQueuedRequestBytes * time_per_byte_ : Duration{});
  // The first sample includes connecting.
  const Duration delay =
      std::max(min_delay, latencies.sample_count() < 2 ? kInitialDelay
                                                       : kMediansPerLateDelay * latencies.median());
  const int factor = 1 << std::min(doubling_count, kMaxDoublings);
  // The medians follow a slow cluster late, and not at all while requests fail. A node gives up
  // after half of the timeout.
  return std::max(
      std::min(factor * delay, timeout / kMinAttemptsPerTimeout),
      std::min(transport_.ScaleDelay({}, factor * kRoundTripsPerLateDelay), timeout / 2));
}

bool HedgePolicy::TryLateHedge(bool is_unlikely_to_help) {
  return late_budget_.TryWithdraw(is_unlikely_to_help ? TokenBudget::kMaxTokens / 2 : 0);
}

}  // namespace rpstore::client
