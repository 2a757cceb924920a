#pragma once

#include "cluster_report/range_search.h"

namespace rpstore::admin {

// Finds the withheld keys, and those of the unavailable groups and of `groups_at_risk`. It may
// include other keys. `done` may run inline. The result is complete: if the search reaches a limit,
// the last range is the rest of the keys.
void FindRangesAtRisk(const InvocationPointer& invocation, const ClusterReport& cluster,
                      const std::set<GroupId>& groups_at_risk, Callback<UnavailableRanges> done);

// Finds the withheld keys and those of the unavailable groups, and stops at a limit. Also finds the
// keys of groups that no running node knows, which is possible after all nodes restarted and three
// disks were replaced. `cluster` must have the groups' digests and handoffs. The search for those
// keys begins at `start_key`, and ends at about `deadline`.
void FindUnavailableOrOwnerlessRanges(const InvocationPointer& invocation,
                                      const ClusterReport& cluster, std::string start_key,
                                      TimePoint deadline, Callback<UnavailableRanges> done);

}  // namespace rpstore::admin
