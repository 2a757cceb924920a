#pragma once

#include <vector>

#include "membership/membership.h"

namespace rpstore::placement {

// A node that has, or first started at, the address of another that is neither removed nor dead. It
// may have started without its volume, and its data directory would then be discarded when the
// volume returns.
struct UnconfirmedNode {
  NodeInfo node;
  NodeInfo predecessor;
};

// Returns an entry for each predecessor of each listed node. Gossip does not order two nodes at one
// address, so while both are listed each is the other's predecessor.
std::vector<UnconfirmedNode> ListUnconfirmedNodes(const Membership& membership);

// Returns the nodes with an ephemeral data directory, if the cluster has at least two active hosts
// with a persistent one, running or not. They have probably started without their volumes, and
// are unconfirmed at any address.
std::vector<NodeInfo> ListNodesWithoutVolumes(const Membership& membership);

}  // namespace rpstore::placement
