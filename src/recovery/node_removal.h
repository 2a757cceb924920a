#pragma once

#include <set>
#include <string>
#include <string_view>

#include "cluster_report/cluster_report.h"
#include "node_context/node_context.h"

namespace rpstore::admin {

inline constexpr std::string_view kForcedRecoveryPrecondition =
    "The removed nodes must be stopped, not merely unreachable: two that keep running go on "
    "serving their own clients until their membership leases expire. If they are a majority of the "
    "nodes that they knew, are 15 or more, ran with --no-membership-lease, or had not completed "
    "`rpstore upgrade finalize` after an upgrade from 0.6.0, no lease stops them: also power their "
    "machines off or empty their data directories.";

// Returns the last line of a refusal, which names `nodes`, or an empty string if there are none.
std::string PreviewDepartedNodes(const std::vector<NodeInfo>& nodes);

// Tells the remaining nodes that `dead_nodes` are dead. Passes to `done` the addresses of the hosts
// that did not save it.
void SaveRemoval(const NodeContext& context, const NodeSet& dead_nodes,
                 Callback<const std::set<std::string>&> done);

}  // namespace rpstore::admin
