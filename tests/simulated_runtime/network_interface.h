#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/runtime.h"

namespace rpstore {

// A machine's full-duplex link. It is infinitely fast until SetBandwidth is called.
class SimulatedNetworkInterface {
 public:
  struct Counters {
    // Sent or received. The frames that one loop iteration sends on a connection count as one.
    std::uint64_t packet_count = 0;
    std::uint64_t sent_bytes = 0;
    std::uint64_t received_bytes = 0;
    std::uint64_t accepted_connection_count = 0;
  };

  // Applies to each direction.
  void SetBandwidth(double megabits_per_second) { ns_per_byte_ = 8000 / megabits_per_second; }
  bool IsRateLimited() const { return ns_per_byte_ > 0; }

  // Queues `size_bytes` on both interfaces, and returns when they have passed the slower one.
  TimePoint TransferBytes(SimulatedNetworkInterface& destination, std::size_t size_bytes,
                          TimePoint now) {
    counters_.sent_bytes += size_bytes;
    destination.counters_.received_bytes += size_bytes;
    sending_until_ = std::max(sending_until_, now) + ComputeTransferTime(size_bytes);
    destination.receiving_until_ =
        std::max(destination.receiving_until_, now) + destination.ComputeTransferTime(size_bytes);
    return std::max(sending_until_, destination.receiving_until_);
  }

  void CountPacket(SimulatedNetworkInterface& destination) {
    ++counters_.packet_count;
    ++destination.counters_.packet_count;
  }

  void CountAcceptedConnection() { ++counters_.accepted_connection_count; }

  const Counters& counters() const { return counters_; }

 private:
  Duration ComputeTransferTime(std::size_t size_bytes) const {
    return Duration(static_cast<std::int64_t>(ns_per_byte_ * static_cast<double>(size_bytes)));
  }

  double ns_per_byte_ = 0;
  TimePoint sending_until_;
  TimePoint receiving_until_;
  Counters counters_;
};

}  // namespace rpstore
