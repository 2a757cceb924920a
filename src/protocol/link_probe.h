#pragma once

#include "protocol/client.pb.h"
#include "protocol/transport.h"

namespace rpstore {

// Pings a peer whose reply is overdue. If the link fails after TCP has acknowledged the request,
// Transport::IsUnacknowledgedSince stays false until the sender transmits something else.
class LinkProbe {
 public:
  // Call repeatedly while a request of `send_time` awaits its reply. The intervals double.
  void SendIfDue(Runtime& runtime, Transport& transport, const Peer& peer, TimePoint send_time) {
    const TimePoint now = runtime.Now();
    const Duration wait_time = now - send_time;
    if (wait_time < kMinWaitTime || last_probe_time_ > now - wait_time / 2) return;
    last_probe_time_ = now;
    runtime.HitProbe("transport.link_probed");
    transport.Call(peer, MessageType::kPing, wire::RequestHeader(), {}, kPingTimeout,
                   [](const Result<Incoming>& /*reply*/) {});
  }

 private:
  static constexpr Duration kMinWaitTime = std::chrono::milliseconds(500);
  static constexpr Duration kPingTimeout = std::chrono::seconds(5);

  TimePoint last_probe_time_ = TimePoint::min();
};

}  // namespace rpstore
