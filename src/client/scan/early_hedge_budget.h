#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace rpstore::client {

// Limits the cost of a client's early hedges to a share of the cost of its other reads. The share
// falls to zero as the replicas, the client's CPU or its link saturate, and the balance then
// drains. Costs are in bytes.
class EarlyHedgeBudget {
 public:
  // For a reply that was not hedged early. `busy_percent` is the higher of the replica's and the
  // client's.
  void RecordReply(TimePoint send_time, TimePoint reply_time, std::size_t size_bytes,
                   std::uint32_t busy_percent);
  // Pays for one request.
  [[nodiscard]] bool TryWithdraw();
  // Pays for the reply to a request that was hedged early. A dead node thus costs no bytes.
  void ChargeDuplicate(std::size_t size_bytes);

 private:
  void AddBytes(double size_bytes);

  double balance_bytes_ = 0;
  // The recent fraction of the time in which a large reply was pending, as of `reply_time_`.
  double link_busy_fraction_ = 0;
  TimePoint reply_time_;
  TimePoint large_reply_time_;
};

}  // namespace rpstore::client
