#pragma once

#include <vector>

#include "node_context/node_context.h"

namespace rpstore {

// Answers kNodeReport with the state of this node's replicas. `context` must outlive the handler.
void RegisterNodeReportHandler(const NodeContext& context);

// Returns the sum of ComputeBucketDigest over `buckets`.
std::uint64_t ComputeBoundsDigest(const std::vector<BucketDescriptor>& buckets);

// Equal on two nodes if their gossip lists the same nodes.
std::uint64_t ComputeNodeListDigest(const Membership& membership);

// Returns the groups whose gossiped route names this node, which has no replica of them.
std::vector<GroupId> ListAbsentGroups(const NodeContext& context);

}  // namespace rpstore
