#pragma once

#include "server/node_context.h"

namespace rpstore {

// Answers kNodeReport with the state of this node's replicas. `context` must outlive the handler.
void RegisterNodeReportHandler(const NodeContext& context);

}  // namespace rpstore
