#pragma once

#include "cluster_report/range_search.h"

namespace rpstore::admin {

// Finds the withheld keys, and those of the unavailable groups of `survey`. `done` may run inline.
// The result is complete: if the search reaches a limit, the last range is the rest of the keys.
void FindUnavailableRanges(const InvocationPointer& invocation, ClusterReport survey,
                           Callback<UnavailableRanges> done);

// Stops at a limit instead. Also finds the keys of groups that no running node knows, which is
// possible after all nodes restarted and three disks were replaced. `survey` must have the groups'
// digests and handoffs. The search for those keys begins at `start_key`.
void FindUnavailableOrOwnerlessRanges(const InvocationPointer& invocation, ClusterReport survey,
                                      std::string start_key, Callback<UnavailableRanges> done);

}  // namespace rpstore::admin
