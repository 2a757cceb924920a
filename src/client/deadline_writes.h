#pragma once

#include "base/key_region.h"
#include "client/call_queue.h"
#include "rpstore/client.h"
#include "runtime/role.h"

namespace rpstore {

// The writes of Client, for a server whose own caller gives up at `deadline`. That is the
// `caller_deadline` of ClientCore::Write, or BootTime::max() for none. Not a public interface.
class DeadlineWrites {
 public:
  // Returns the role with which the nodes authorize the client's requests.
  static Role GetRole(Client& client);
  // `done` takes one status if `mutations` is a single Mutation, and otherwise a vector.
  static void WriteAsync(Client& client, client::CallQueue::Mutations mutations, BootTime deadline,
                         client::CallQueue::Done done);
  // Requires that neither bound is empty.
  static void EraseRangeAsync(Client& client, KeyRegion region, BootTime deadline,
                              std::function<void(Status)> done);
};

}  // namespace rpstore
