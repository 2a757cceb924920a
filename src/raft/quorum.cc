#include "raft/quorum.h"

#include <absl/algorithm/container.h>

namespace rpstore::raft {
namespace {

bool IsQuorumOf(const std::vector<Peer>& voters, const HardState& state,
                absl::FunctionRef<Support(NodeId)> get_support) {
  std::size_t unfenced_count = 0;
  std::size_t supporter_count = 0;
  std::size_t verified_count = 0;
  bool is_provisional = false;
  for (const Peer& voter : voters) {
    is_provisional |= absl::c_linear_search(state.provisionally_fenced, voter.id);
    if (absl::c_linear_search(state.fenced, voter.id)) continue;
    ++unfenced_count;
    const Support support = get_support(voter.id);
    if (support != Support::kNone) ++supporter_count;
    if (support == Support::kVerified) ++verified_count;
  }
  const bool has_verified_majority = 2 * verified_count > voters.size();
  if (supporter_count < unfenced_count)
    return unfenced_count == voters.size() && has_verified_majority;
  return is_provisional ? has_verified_majority : supporter_count > 0;
}

}  // namespace

bool IsQuorum(const Configuration& configuration, const HardState& state,
              absl::FunctionRef<Support(NodeId)> get_support) {
  return IsQuorumOf(configuration.voters, state, get_support) &&
         (!configuration.IsJoint() ||
          IsQuorumOf(configuration.outgoing_voters, state, get_support));
}

bool HasUnfencedMajority(const Configuration& configuration, const HardState& state) {
  return IsQuorum(configuration, {}, [&](NodeId node) {
    return absl::c_linear_search(state.fenced, node) ? Support::kNone : Support::kVerified;
  });
}

}  // namespace rpstore::raft
