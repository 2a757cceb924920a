#pragma once

#include <string>

#include "cluster_report/cluster_report.h"
#include "node_context/invocation.h"
#include "recovery/plan/power_off_check.h"

namespace rpstore::admin {

// Returns an array with the `id` and `address` of each of `nodes`.
nlohmann::json ListNodeAddresses(const ClusterReport& cluster, const NodeSet& nodes);

struct DeadRemovalOptions {
  bool accepts_data_loss = false;
  // Changes nothing, and replies with the affected ranges and their `list_id`.
  bool lists_only = false;
  // Unless empty, the command also only lists if this id was issued for other groups at risk.
  std::string expected_list_id;
  OperatorStatements statements;
};

// Runs `node remove --dead` for `nodes`, and replies to `invocation`. `cluster` comes from
// CollectReportAndSearchCoverage.
void DeclareNodesDead(const InvocationPointer& invocation, const ClusterReport& cluster,
                      const NodeSet& nodes, const DeadRemovalOptions& options);

}  // namespace rpstore::admin
