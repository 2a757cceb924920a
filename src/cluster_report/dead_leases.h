#pragma once

#include "cluster_report/cluster_report.h"

namespace rpstore {

// Identifies the known nodes that are dead or among `further_nodes`. Zero if there are none.
std::uint64_t ComputeDeadNodesDigest(const Membership& membership,
                                     const NodeSet& further_nodes = {});

// Sets the fields of `report` that describe the node's membership lease and its grants.
void DescribeLease(const NodeContext& context, const wire::NodeReportRequest& request,
                   wire::NodeReport& report);

// Returns ok if no dead node can rely on a grant of a node that answered. If `survey` has
// `computes_dead_nodes_digest`, those nodes also know of every removal, so that this stays true.
//
// A lease needs at least two grants, so one silent host cannot sustain that of one dead host. With
// more dead hosts, all others must answer, or have saved the removal a kGrantLifetime ago.
Status CheckDeadLeasesHaveExpired(const Membership& membership, const ClusterReport& survey);

}  // namespace rpstore
