#pragma once

#include <memory>

#include "membership/membership.h"
#include "protocol/transport.h"
#include "runtime/tls/session_tickets.h"

namespace rpstore {

// Gives all nodes the same keys for TLS session tickets. Each fetches them from the *key server*,
// the running node with the lowest id. The keys exist only in memory, and last minutes. Nodes that
// disagree on the key server, or cannot reach it, only cost their clients full handshakes.
class TicketKeyExchange {
 public:
  // Does nothing without TLS.
  TicketKeyExchange(Runtime& runtime, Transport& transport, const Membership& membership);

 private:
  void ServeKeys(const Incoming& incoming);
  void FetchKeysIfDue();
  void ApplyKeys(const Result<Incoming>& reply, TimePoint send_time);

  Runtime& runtime_;
  Transport& transport_;
  const Membership& membership_;
  TicketKeys generated_keys_;  // Empty unless this node was asked as the key server.
  NodeId key_server_{};
  TimePoint next_fetch_time_;
  std::unique_ptr<Timer> timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore
