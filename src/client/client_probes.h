#pragma once

#include "client/client_core.h"
#include "rpstore/client.h"

namespace rpstore {

// For a gateway, which learns from several nodes what they would gossip. Not a public interface.
class ClientProbes {
 public:
  // See ClientCore::PingContacts. Thread-safe, and does not block. `pings.on_reply` runs on the I/O
  // thread.
  static void PingContacts(Client& client, ContactPings pings);
};

}  // namespace rpstore
