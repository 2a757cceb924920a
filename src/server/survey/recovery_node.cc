#include "server/survey/recovery_node.h"

#include <algorithm>
#include <tuple>

namespace rpstore {

NodeId SelectRecoveryNode(const GroupSurvey& group) {
  std::tuple<bool, bool, std::uint64_t, std::uint64_t, NodeId> best;
  for (const wire::ReplicaReport& replica : group.replicas) {
    best = std::max(best, {MayBeVoter(group.route, replica), HasQuorum(replica),
                           replica.last_term(), replica.last_index(), NodeId{replica.node()}});
  }
  return std::get<NodeId>(best);
}

}  // namespace rpstore
