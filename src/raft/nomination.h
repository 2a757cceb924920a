#pragma once

#include <vector>

#include "raft/configuration.h"

namespace rpstore::raft {

// An operator's permission for one replica to recover its group by force. It is never stored, so
// a copy of the replica's disk cannot use it again. spec/nomination.pml is the model.
struct Nomination {
  // Of all replicas and routes that the operator's command saw.
  Term highest_term{};
  // Includes every dead voter. The others can substitute for `absent_voters`.
  std::vector<Peer> dead_nodes;
  // Running nodes that have no replica, mostly because they were removed from the group.
  std::vector<NodeId> absent_voters;
};

// Returns the configuration that elects `nominee`, whose log ends with `configuration`. It lacks
// only voters that are dead or absent, so its quorums still need every voter that has a replica.
Configuration BuildRecoveryConfiguration(Configuration configuration, const Peer& nominee,
                                         const Nomination& nomination);

}  // namespace rpstore::raft
