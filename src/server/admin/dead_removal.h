#pragma once

#include "server/admin/commands.h"
#include "server/survey/cluster_survey.h"

namespace rpstore::admin {

// Runs `node remove --dead` for `nodes`, and replies to `invocation`. See
// SurveyAndCheckCompleteness for `completeness`.
void DeclareNodesDead(const InvocationPointer& invocation, const ClusterSurvey& survey,
                      const Status& completeness, const NodeSet& nodes, bool accept_data_loss);

}  // namespace rpstore::admin
