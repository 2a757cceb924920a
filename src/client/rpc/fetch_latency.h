#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace rpstore::client {

// Tracks the latency of bulk look-ups, because thousands of new clients queue at the servers, and
// must not fetch twice then.
class FetchLatency {
 public:
  void RecordSample(Duration latency) { latency_ = std::max(latency, latency_ / 2); }

  // Returns how long a fetch waits for one node. With `needs_handshake`, an earlier hedge would
  // only add a second handshake to a burst of them.
  Duration GetHedgeDelay(bool needs_handshake = false) const {
    return std::clamp(kLatenciesPerHedgeDelay * latency_,
                      needs_handshake ? kMaxHedgeDelay / 2 : kMinHedgeDelay, kMaxHedgeDelay);
  }

 private:
  static constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(150);
  static constexpr Duration kMaxHedgeDelay = std::chrono::seconds(1);
  static constexpr int kLatenciesPerHedgeDelay = 4;

  Duration latency_ = std::chrono::milliseconds(60);  // A decaying maximum.
};

}  // namespace rpstore::client
