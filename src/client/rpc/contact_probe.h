#pragma once

#include <cstdint>

#include "client/context.h"

namespace rpstore::client {

// Call when a request has found `silent_peer` overdue after `earlier_attempt_count` attempts.
// If most hosts that the client knows seem to be powered off, as after a large shrink, this pings
// several contacts at once. The request's next attempts prefer those that answer.
void ProbeContactsIfMostAreGone(Context& context, GroupId group, const Peer& silent_peer,
                                std::uint32_t earlier_attempt_count);

}  // namespace rpstore::client
