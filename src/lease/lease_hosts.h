#pragma once

#include <set>
#include <vector>

#include "membership/membership.h"

// Derives the inputs of a LeaseHolder from the gossiped view. No result includes the own host.
namespace rpstore {

// Returns the hosts that are not removed. A node counts them if it has not saved its hosts.
std::set<HostId> ListKnownHosts(const Membership& membership);

// Returns the hosts to count after a renewal by `hosts`: those that are in a group, and those of
// `hosts` that are up. `up` alone adds none, since every saved node seems up just after a start.
std::set<HostId> SelectNextHosts(const Membership& membership, const std::set<HostId>& hosts);

// Returns those of `hosts` that an operator may switch off together: the removed, the dead, and
// the drained ones.
std::set<HostId> ListReleasedHosts(const Membership& membership, const std::set<HostId>& hosts);

// Returns one event loop of each host: those that are up first, and each part in the order of the
// ids that follow this node's. Ids are random, so every loop gets a similar number of requests.
std::vector<const NodeInfo*> ListGrantors(const Membership& membership);

}  // namespace rpstore
