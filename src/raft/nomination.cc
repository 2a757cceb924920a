#include "raft/nomination.h"

#include <absl/algorithm/container.h>

namespace rpstore::raft {

Configuration BuildRecoveryConfiguration(Configuration configuration, const Peer& nominee,
                                         const Nomination& nomination) {
  const auto is_nominee = [&](const Peer& peer) { return peer.id == nominee.id; };
  const auto is_absent = [&](const Peer& peer) {
    return absl::c_linear_search(nomination.absent_voters, peer.id);
  };
  const auto is_dead = [&](const Peer& peer) {
    return absl::c_any_of(nomination.dead_nodes,
                          [&](const Peer& dead) { return dead.id == peer.id; });
  };
  std::vector<Peer>& voters = configuration.voters;
  if (absl::c_none_of(voters, is_nominee)) {
    auto replaced = absl::c_find_if(voters, is_absent);
    if (replaced == voters.end()) replaced = absl::c_find_if(voters, is_dead);
    if (replaced != voters.end()) {
      *replaced = nominee;
      std::erase_if(configuration.learners, is_nominee);
    }
  }
  // Dead nodes become substitutes below, unless they are voters.
  std::erase_if(configuration.learners, is_dead);
  const auto is_dispensable = [&](const Peer& peer) {
    return is_dead(peer) || is_absent(peer) || absl::c_linear_search(voters, peer);
  };
  if (absl::c_all_of(configuration.outgoing_voters, is_dispensable)) {
    configuration.outgoing_voters.clear();
  }
  // A fence would exclude an absent voter from the group permanently, although its node runs.
  for (const NodeId absent : nomination.absent_voters) {
    const auto substitute = absl::c_find_if(nomination.dead_nodes, [&](const Peer& dead) {
      return configuration.FindMember(dead.id) == nullptr;
    });
    if (substitute == nomination.dead_nodes.end()) break;
    for (auto* half : {&voters, &configuration.outgoing_voters}) {
      absl::c_replace_if(
          *half, [&](const Peer& voter) { return voter.id == absent; }, *substitute);
    }
  }
  return configuration;
}

}  // namespace rpstore::raft
