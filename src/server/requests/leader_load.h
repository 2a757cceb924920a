#pragma once

#include "node_context/node_context.h"

namespace rpstore {

// Returns the mean, over all nodes, of the writes per second to the groups that a node leads.
double ComputeMeanLedWriteRate(const Membership& membership);

// Returns whether half of this node's other groups, and at least two, take over a quarter of the
// writes per second that `group` takes. Unlike the mean above, this needs no gossip.
bool HasTypicalWriteRate(BucketHost& buckets, GroupId group);
// Returns the busy percentage above which a node is clearly busier than the gossiped mean.
std::uint32_t ComputeBusyThresholdPercent(const Membership& membership);

}  // namespace rpstore
