#pragma once

#include "cluster_report/cluster_report.h"
#include "node_context/invocation.h"

namespace rpstore::admin {

// Runs `node safe-to-stop` for `nodes`, and replies to `invocation`. `cluster` comes from
// CollectReportAndSearchCoverage.
void CheckNodesCanStop(const InvocationPointer& invocation, const ClusterReport& cluster,
                       const NodeSet& nodes);

}  // namespace rpstore::admin
