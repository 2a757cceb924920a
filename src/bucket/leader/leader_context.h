#pragma once

#include "bucket/leader/proposer.h"
#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// What the parts of a Leader share. They read `state`, and change it only through the log.
struct LeaderContext {
  HostContext& host;
  Replica& replica;
  const GroupState& state;
  Proposer proposer{host, replica};
};

}  // namespace rpstore::bucket
