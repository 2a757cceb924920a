#pragma once

#include <set>
#include <string>
#include <string_view>

#include "cluster_report/cluster_report.h"
#include "node_context/node_context.h"

namespace rpstore::admin {

inline constexpr std::string_view kForcedRecoveryPrecondition =
    "The removed nodes must be stopped, not merely unreachable: two that keep running go on "
    "serving their own clients until their membership leases expire. Never start them with "
    "--no-membership-lease.";

// Returns the last line of a refusal, which names `nodes`, or an empty string if there are none.
std::string PreviewDepartedNodes(const std::vector<NodeInfo>& nodes);

// Tells the remaining nodes that `dead_nodes` are dead. Passes to `done` the addresses of the hosts
// that did not save it.
void SaveRemoval(const NodeContext& context, const NodeSet& dead_nodes,
                 Callback<const std::set<std::string>&> done);

}  // namespace rpstore::admin
