#pragma once

#include "server/survey/cluster_survey.h"

namespace rpstore {

// Returns the replica of `group` from which a forced recovery loses the least, or zero.
NodeId SelectRecoveryNode(const GroupSurvey& group);

}  // namespace rpstore
