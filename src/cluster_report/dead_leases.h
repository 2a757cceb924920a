#pragma once

#include "cluster_report/cluster_report.h"

namespace rpstore {

struct NodeContext;

// Identifies the known nodes that are dead. Zero if there are none.
std::uint64_t ComputeDeadNodesDigest(const Membership& membership);
// Returns the digest of the collecting node once `further_nodes` are dead too.
std::uint64_t ComputeDeadNodesDigest(const ClusterReport& cluster, const NodeSet& further_nodes);

// Sets the fields of `report` that describe the node's membership lease and its grants.
void DescribeLease(const NodeContext& context, const wire::NodeReportRequest& request,
                   wire::NodeReport& report);

// Returns ok if every node that has reported its dead nodes knows those of `dead_nodes_digest`.
Status CheckDeadNodesAgree(const ClusterReport& cluster, std::uint64_t dead_nodes_digest);

// Returns ok if no dead node can rely on a grant of a node that answered. If `cluster` has
// `computes_dead_nodes_digest`, those nodes also know of every removal in `dead_nodes_digest`, so
// that this stays true.
//
// A lease needs at least two grants, so one unresponsive host cannot sustain that of one dead host.
// With more dead hosts, all others must answer, or have saved the removal a kGrantLifetime ago.
Status CheckDeadLeasesHaveExpired(const ClusterReport& cluster, std::uint64_t dead_nodes_digest);

}  // namespace rpstore
