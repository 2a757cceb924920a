#pragma once

#include "server/admin/commands.h"
#include "server/survey/cluster_survey.h"

namespace rpstore::admin {

// Runs `node remove --dead` for `nodes`, and replies to `invocation`.
void DeclareNodesDead(const InvocationPointer& invocation, const ClusterSurvey& survey,
                      const NodeSet& nodes, bool accept_data_loss);

}  // namespace rpstore::admin
