#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "cluster_report/cluster_report.h"

namespace rpstore {

// Returns whether some node would lose its membership lease without the nodes for which
// `is_stopped` is true. It counts the hosts that are in a group, as every node soon does.
bool WouldLeasesExpire(const ClusterReport& cluster,
                       absl::FunctionRef<bool(const NodeInfo&)> is_stopped);

// Returns whether a node that holds its lease could not renew it without the nodes for which
// `is_stopped` is true, given the hosts that it counts now. Those include a lost host until the
// renewal that follows its rebuild, and a stop that prevents this renewal would leave it counted.
bool WouldNextRenewalFail(const ClusterReport& cluster,
                          absl::FunctionRef<bool(const NodeInfo&)> is_stopped);

// Returns the zone without which the leases would expire, if there is one.
std::optional<std::string> FindZoneNeededForLeases(const ClusterReport& cluster);

// Returns whether `node` could hold a membership lease behind a partition, together with the other
// nodes that did not answer. It may know of any earlier removal, but not of that of `dead_nodes`.
bool MayKeepLease(const ClusterReport& cluster, const NodeInfo& node, const NodeSet& dead_nodes);

}  // namespace rpstore
