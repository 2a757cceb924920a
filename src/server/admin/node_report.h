#pragma once

#include <vector>

#include "server/node_context.h"

namespace rpstore {

// Answers kNodeReport with the state of this node's replicas. `context` must outlive the handler.
void RegisterNodeReportHandler(const NodeContext& context);

// Returns the groups whose gossiped route names this node, which has no replica of them.
std::vector<GroupId> ListAbsentGroups(const NodeContext& context);

}  // namespace rpstore
