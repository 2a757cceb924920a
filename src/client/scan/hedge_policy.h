#pragma once

#include <array>
#include <cstdint>

#include "client/rpc/latency_estimator.h"
#include "client/rpc/token_budget.h"

namespace rpstore::client {

// A stripe's reply takes far longer to transfer than a typical first reply.
enum class RequestClass : std::uint8_t { kFirst, kStripe };

// Decides when a client repeats a slow scan request on another replica. Successful replies add
// tokens for the hedges, so the useless ones stay at 5%. See journal/slow-machines.md.
class HedgePolicy {
 public:
  static constexpr std::uint32_t kMaxDoublings = 5;

  void RecordReply(RequestClass request_class, TimePoint send_time, TimePoint reply_time);
  void RecordTransfer(std::size_t size_bytes, Duration latency);
  // Call when a hedge is itself overdue while its reply arrives.
  void RecordSlowLink() { is_link_fast_ = false; }
  // Returns whether a large reply has shown that the client's link has room for duplicates, so that
  // a slow transfer is the node's fault.
  bool is_link_fast() const { return is_link_fast_; }
  // Returns the time from which a request counts as waiting. While replies keep arriving that took
  // at least half as long, its own is probably queued behind them on the client's link, and
  // repeating it would only add to that queue.
  TimePoint GetWaitStartTime(TimePoint send_time) const;
  // Returns how long a request may take before it counts as slow. `timeout` is that of its call.
  Duration GetDelay(RequestClass request_class, std::uint32_t doubling_count,
                    Duration timeout) const;

  // Takes a token. A hedge that `is_unlikely_to_help` may use only half of the budget.
  [[nodiscard]] bool TryHedge(bool is_unlikely_to_help);
  // For a hedge that has completed its scan before the slow request was answered. That is the rule
  // if one node is slow, and the exception if all are.
  void RefundHedge();

 private:
  static constexpr Duration kMinDelay = std::chrono::milliseconds(10);
  // When thousands of clients start together, their separate budgets limit nothing.
  static constexpr Duration kInitialDelay = std::chrono::milliseconds(75);
  static constexpr int kMinAttemptsPerTimeout = 8;

  std::array<LatencyEstimator, 2> estimators_ = {  // By RequestClass.
      LatencyEstimator(kInitialDelay, kMinDelay), LatencyEstimator(kInitialDelay, kMinDelay)};
  // Of the latest reply.
  TimePoint last_send_time_;
  TimePoint last_reply_time_;
  bool is_link_fast_ = false;
  TokenBudget budget_;
};

}  // namespace rpstore::client
