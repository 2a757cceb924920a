// Which replica of a group a forced recovery starts from.
#pragma once

#include "cluster_report/cluster_report.h"

namespace rpstore {

// Returns the reports of all replicas of `group`, in any role or state.
std::vector<const wire::ReplicaReport*> ListAllReplicas(const GroupReport& group);
const wire::ReplicaReport* FindAnyReplica(const GroupReport& group, NodeId node);
// Returns the voters at the end of the log of `replica`, or those of its route while it has a
// leader.
std::vector<Peer> ListLatestVoters(const wire::ReplicaReport& replica);

// Returns the replica of `group` from which a forced recovery loses the least, or zero.
NodeId SelectRecoveryNode(const GroupReport& group);
// Returns whether `group` is available, and its leader was nominated or is not the only voter that
// answered.
bool HasConfirmedLeader(const GroupReport& group);
// Returns whether the voters that answered may lack an acknowledged write.
bool IsAtRisk(const GroupReport& group);
// Returns a dead voter of `group` if it stays unavailable until a replica is nominated, or zero.
NodeId FindBlockingDeadVoter(const Membership& membership, const GroupReport& group);
bool HasWithheldRange(const ClusterReport& survey);
// Returns whether the buckets leave a gap that no unavailable group or handoff explains. Needs a
// survey with `computes_bounds_digest` and `lists_handoffs`.
bool HasOwnerlessKeys(const ClusterReport& survey);

}  // namespace rpstore
