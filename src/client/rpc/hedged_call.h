#pragma once

#include <string>

#include "client/client_core.h"
#include "client/context.h"

namespace rpstore::client {

// Requests that any node can answer.

struct LocatedBucket {
  BucketDescriptor bucket;
  GroupRoute route;
};

// Finds the bucket that has `slot` at `key`, which need not be the key's own slot.
void StartLocateBucket(Context& context, std::string key, SlotMask slot, TimePoint deadline,
                       Callback<Result<LocatedBucket>> done);
void StartLocate(Context& context, std::string key, TimePoint deadline,
                 Callback<Result<Location>> done);

// Commands need not be idempotent or fast, so a hedged ping first finds a responsive node, and the
// command is sent once, to that node.
void StartAdminister(Context& context, const std::string& command,
                     const std::string& arguments_json, TimePoint deadline,
                     Callback<Result<std::string>> done);

void StartPingContacts(Context& context, ContactPings pings, Task done);

}  // namespace rpstore::client
