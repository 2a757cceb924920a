#pragma once

#include "protocol/transport.h"

namespace rpstore::client {

// Opens the connections that no request waits for, one at a time. A slow handshake shows that the
// node or this machine lacks CPU time, so the next one waits in proportion. Thousands of new
// clients thus connect at the rate that the spare CPU time allows. See journal/tls-connections.md.
class BackgroundConnector {
 public:
  BackgroundConnector(Runtime& runtime, Transport& transport)
      : runtime_(runtime), transport_(transport) {}

  // Does nothing unless an attempt is due.
  void RequestConnection(const Peer& node);

 private:
  void FinishAttempt(Duration duration, bool is_answered);

  Runtime& runtime_;
  Transport& transport_;
  TimePoint next_attempt_time_;  // TimePoint::max() during an attempt.
  // The shortest attempt. A longer one has waited in a queue for the difference.
  Duration base_duration_ = std::chrono::milliseconds(100);
  CallbackGuard guard_;
};

}  // namespace rpstore::client
