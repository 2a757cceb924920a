#pragma once

#include "admin/commands.h"
#include "cluster_report/cluster_report.h"

namespace rpstore::admin {

// Runs `node safe-to-stop` for `nodes`, and replies to `invocation`. See SurveyAndCheckCompleteness
// for `completeness`.
void CheckNodesCanStop(const InvocationPointer& invocation, const ClusterReport& survey,
                       const Status& completeness, const NodeSet& nodes);

}  // namespace rpstore::admin
