#pragma once

#include <set>

#include "node/node.h"

// Operator commands that run during the faults. Their results are ignored: the liveness phase
// repeats what is necessary.
namespace rpstore {

// Runs `node remove --dead` on `node`.
void StartRemoval(const Node& node, const std::set<NodeId>& lost_nodes, bool accept_data_loss);
// Runs `repair --accept-data-loss` on `node`.
void StartRepair(const Node& node);
// Runs `node confirm-disks` on `node`.
void StartDiskConfirmation(const Node& node);
// Runs `upgrade finalize` on `node`.
void StartFinalization(const Node& node);

}  // namespace rpstore
