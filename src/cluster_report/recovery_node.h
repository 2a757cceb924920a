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
// Returns a term that no replica or route of `group` exceeds.
Term FindHighestTerm(const GroupReport& group);

// Returns the replica of `group` from which a forced recovery loses the least, or zero.
NodeId SelectRecoveryNode(const GroupReport& group);
// Returns whether `group` is available, and its leader was nominated or is not the only voter that
// answered.
bool HasConfirmedLeader(const GroupReport& group);
// Returns whether the voters that answered may lack an acknowledged write.
bool IsAtRisk(const GroupReport& group);

}  // namespace rpstore
