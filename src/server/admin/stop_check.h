#pragma once

#include "server/admin/commands.h"
#include "server/survey/cluster_survey.h"

namespace rpstore::admin {

// Runs `node safe-to-stop` for `nodes`, and replies to `invocation`. See SurveyAndCheckCompleteness
// for `completeness`.
void CheckNodesCanStop(const InvocationPointer& invocation, const ClusterSurvey& survey,
                       const Status& completeness, const NodeSet& nodes);

}  // namespace rpstore::admin
