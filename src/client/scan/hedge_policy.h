#pragma once

#include <cstdint>
#include <optional>

#include "client/rpc/token_budget.h"
#include "client/scan/early_hedge_budget.h"
#include "client/scan/median_latency.h"
#include "protocol/transport.h"

namespace rpstore::client {

// A stripe's reply takes far longer to transfer than a typical first reply.
enum class RequestClass : std::uint8_t { kFirst, kStripe };

// Decides when a client repeats a slow read on another replica. An early hedge hides a stall of a
// few milliseconds, and uses only spare capacity. A late one finds failed nodes under any load, and
// the useless ones stay at 5% of the replies. See journal/early-hedges.md.
class HedgePolicy {
 public:
  static constexpr std::uint32_t kMaxDoublings = 5;

  struct Reply {
    RequestClass request_class{};
    TimePoint send_time;
    TimePoint reply_time;
    int round_trip_count = 1;  // In sequence, including those between nodes.
    std::size_t size_bytes = 0;
    std::uint32_t busy_percent = 0;  // The higher of the node's and the client's.
    bool was_hedged_early = false;
  };

  explicit HedgePolicy(const Transport& transport) : transport_(transport) {}

  // For a reply that covers some keys.
  void RecordReply(const Reply& reply);
  // Call when a hedge is itself overdue while its reply arrives.
  void RecordSlowLink() { is_link_fast_ = false; }
  // Returns whether a large reply has shown that the client's link has room for duplicates, so that
  // a slow transfer is the node's fault.
  bool is_link_fast() const { return is_link_fast_; }
  // Returns the time from which a request counts as waiting. While replies keep arriving that took
  // at least half as long, its own is probably queued behind them on the client's link, and
  // repeating it would only add to that queue.
  TimePoint GetWaitStartTime(TimePoint send_time) const;

  // Returns how long a node may be silent per round trip before an early hedge, or nullopt if the
  // client has too few samples, or a duplicate might overload its link.
  std::optional<Duration> GetEarlyDelay() const;
  // Returns how long a stripe may take before an idle replica takes it over.
  Duration GetTakeoverDelay() const;
  // Returns how long a request may take before a late hedge. `timeout` is that of its call.
  Duration GetLateDelay(RequestClass request_class, std::uint32_t doubling_count,
                        Duration timeout) const;

  [[nodiscard]] bool TryEarlyHedge() { return early_budget_.TryWithdraw(); }
  // Takes a token. A hedge that `is_unlikely_to_help` may use only half of them.
  [[nodiscard]] bool TryLateHedge(bool is_unlikely_to_help);
  // For a late hedge that has completed its scan before the slow request was answered. That is the
  // rule if one node is slow, and the exception if all are.
  void RefundLateHedge() { late_budget_.Refund(); }

 private:
  // Whether the client may have large replies on a slow link.
  bool MayOverloadLink() const;

  const Transport& transport_;
  MedianLatency round_trip_times_;  // Of first requests, with the node's work.
  MedianLatency first_latencies_;
  MedianLatency stripe_latencies_;
  // Of the latest reply.
  TimePoint last_send_time_;
  TimePoint last_reply_time_;
  bool is_link_fast_ = false;
  Duration time_per_byte_{};             // Of the last large reply.
  std::uint64_t small_reply_count_ = 0;  // Since the last large one.
  EarlyHedgeBudget early_budget_;
  TokenBudget late_budget_;
};

}  // namespace rpstore::client
