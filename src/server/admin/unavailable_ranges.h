#pragma once

#include "server/admin/range_search.h"

namespace rpstore::admin {

// Finds the withheld keys, and those of the unavailable groups of `survey`. `done` may run inline.
void FindUnavailableRanges(const InvocationPointer& invocation, ClusterSurvey survey,
                           Callback<UnavailableRanges> done);

// Also finds the keys of groups that no running node knows, which is possible after all nodes
// restarted and three disks were replaced. `survey` must have the groups' digests and handoffs.
void FindUnavailableOrOwnerlessRanges(const InvocationPointer& invocation, ClusterSurvey survey,
                                      Callback<UnavailableRanges> done);

}  // namespace rpstore::admin
