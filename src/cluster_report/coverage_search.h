#pragma once

#include "cluster_report/cluster_collector.h"
#include "node_context/invocation.h"

namespace rpstore::admin {

// Runs CollectClusterReport, and lists the buckets if only that can prove the report complete. If
// it stays incomplete, its `groups` include the unlisted ones that have had a leader. A complete
// report may have unavailable groups.
void CollectReportAndSearchCoverage(const InvocationPointer& invocation, CollectionOptions options,
                                    Callback<ClusterReportPointer> done);

// A handoff disturbs the digests, so only this listing of the buckets can show that every key has
// an available owner. `cluster` needs `lists_handoffs`.
void CheckAvailableGroupsOwnAllKeys(const InvocationPointer& invocation,
                                    const ClusterReport& cluster, Callback<bool> done);

}  // namespace rpstore::admin
