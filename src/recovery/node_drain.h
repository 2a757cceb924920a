#pragma once

#include "cluster_report/cluster_report.h"
#include "node_context/invocation.h"

namespace rpstore::admin {

// These reply to `invocation`, with "done" only once two hosts have saved the mode.

// Drains `nodes`, and gives them `final_mode` once no group needs them. Idempotent: the caller
// repeats it until "done". `cluster` comes from CollectReportAndSearchCoverage.
void DrainNodes(const InvocationPointer& invocation, const ClusterReportPointer& cluster,
                const NodeSet& nodes, NodeMode final_mode);
void CancelDrain(const InvocationPointer& invocation, const ClusterReportPointer& cluster,
                 const NodeSet& nodes);

}  // namespace rpstore::admin
