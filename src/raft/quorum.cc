#include "raft/quorum.h"

#include <absl/algorithm/container.h>

namespace rpstore::raft {
namespace {

bool IsQuorumOf(const std::vector<Peer>& voters, std::span<const NodeId> fenced,
                absl::FunctionRef<Support(NodeId)> get_support) {
  std::size_t unfenced_count = 0;
  std::size_t supporter_count = 0;
  std::size_t verified_count = 0;
  for (const Peer& voter : voters) {
    if (absl::c_linear_search(fenced, voter.id)) continue;
    ++unfenced_count;
    const Support support = get_support(voter.id);
    if (support != Support::kNone) ++supporter_count;
    if (support == Support::kVerified) ++verified_count;
  }
  if (supporter_count == unfenced_count) return supporter_count > 0;
  return unfenced_count == voters.size() && 2 * verified_count > voters.size();
}

}  // namespace

bool IsQuorum(const Configuration& configuration, std::span<const NodeId> fenced,
              absl::FunctionRef<Support(NodeId)> get_support) {
  return IsQuorumOf(configuration.voters, fenced, get_support) &&
         (!configuration.IsJoint() ||
          IsQuorumOf(configuration.outgoing_voters, fenced, get_support));
}

}  // namespace rpstore::raft
