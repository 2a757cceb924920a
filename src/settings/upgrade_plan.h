#pragma once

#include <cstdint>
#include <string>

#include "base/upgrade.h"
#include "cluster_report/cluster_report.h"

namespace rpstore::admin {

// What `rpstore upgrade finalize` does after one report.
struct UpgradeStep {
  // The stage that the next report asks every node to save.
  UpgradeStage requested_stage = UpgradeStage::kReversible;
  // Names what the command waits for. Empty once the upgrade is complete.
  std::string pending_cause;
};

// Returns the step after `cluster`, whose reports must all have `node_list_digest`, or kUnavailable
// with the nodes that are old or unresponsive. Removed and dead nodes do not count. Performs no
// I/O.
Result<UpgradeStep> PlanUpgradeStep(const ClusterReport& cluster, std::uint64_t node_list_digest);

}  // namespace rpstore::admin
