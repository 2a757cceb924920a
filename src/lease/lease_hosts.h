#pragma once

#include <set>
#include <vector>

#include "membership/membership.h"

// Derives the inputs of a LeaseHolder from the gossiped view. No result includes the own host.
namespace rpstore {

// Returns the hosts that are not removed. A node counts them if it has not saved its hosts.
std::set<HostId> ListKnownHosts(const Membership& membership);

// Returns the hosts to count after a renewal by `hosts`: those of them that are up or in a group,
// and the active, unsuspected hosts that are in a group. A route alone adds none, since that of a
// restarted replica may name hosts that were lost or drained long ago. If one active host is
// missing for a lease, it adds the running drained hosts.
std::set<HostId> SelectNextHosts(const Membership& membership, const std::set<HostId>& hosts);

// Returns the draining hosts that are in no group.
std::set<HostId> ListDrainedHosts(const Membership& membership);

// Returns those of `hosts` that stop counting without a renewal: the removed, the dead and, unless
// one active host is missing for a lease, the drained ones.
std::set<HostId> ListReleasedHosts(const Membership& membership, const std::set<HostId>& hosts);

// Returns the known hosts that no majority needs: the drained ones, and the suspected ones that are
// neither among the counted `hosts` nor in a group.
std::set<HostId> ListExcludedHosts(const Membership& membership, const std::set<HostId>& hosts);

// Returns the quorum of a node that counts `hosts`, once it has released the draining ones.
LeaseQuorum ComputeLeaseQuorum(const Membership& membership, const std::set<HostId>& hosts);

// Returns one event loop of each host: those that are up first, and each part in the order of the
// ids that follow this node's. Ids are random, so every loop gets a similar number of requests.
std::vector<const NodeInfo*> ListGrantors(const Membership& membership);

}  // namespace rpstore
