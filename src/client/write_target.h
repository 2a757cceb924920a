#pragma once

#include "client/context.h"
#include "client/relay_table.h"
#include "client/write_attempt.h"

namespace rpstore::client {

// Sets the target, leader and is_relayed of `attempt`, given its part, owner and send time.
void ChooseWriteTarget(Context& context, RelayTable& relays, WriteAttempt& attempt);

}  // namespace rpstore::client
