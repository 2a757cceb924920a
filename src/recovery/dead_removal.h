#pragma once

#include "cluster_report/cluster_report.h"
#include "node_context/invocation.h"

namespace rpstore::admin {

// Returns an array with the `id` and `address` of each of `nodes`.
nlohmann::json ListNodeAddresses(const Membership& membership, const ClusterReport& survey,
                                 const NodeSet& nodes);

// Runs `node remove --dead` for `nodes`, and replies to `invocation`. See
// SurveyAndCheckCompleteness for `completeness`. With `list_only` it changes nothing, and
// replies with the affected ranges and their `list_id`. It does the same if `expected_list_id` is
// not empty and was issued for other groups at risk.
void DeclareNodesDead(const InvocationPointer& invocation, const ClusterReport& survey,
                      const Status& completeness, const NodeSet& nodes, bool accept_data_loss,
                      bool list_only, const std::string& expected_list_id);

}  // namespace rpstore::admin
