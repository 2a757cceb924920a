#include "membership/join_policy.h"

#include <absl/algorithm/container.h>

#include <set>

#include "base/checksum.h"

namespace rpstore {

JoinPolicy::JoinPolicy(SeedList seeds)
    : required_cluster_id_(seeds.cluster_id), addresses_(std::move(seeds.addresses)) {
  for (const std::string& address : std::set(addresses_.begin(), addresses_.end())) {
    digest_ = ComputeChecksum(address, digest_);
  }
}

void JoinPolicy::AddProposedClusterId(ClusterId cluster_id) {
  constexpr std::size_t kMaxProposedIds = 64;
  if (IsProposed(cluster_id)) return;
  if (proposed_ids_.size() == kMaxProposedIds) proposed_ids_.pop_front();
  proposed_ids_.push_back(cluster_id);
}

bool JoinPolicy::IsProposed(ClusterId cluster_id) const {
  return absl::c_linear_search(proposed_ids_, cluster_id);
}

bool JoinPolicy::AllowsMessage(const wire::GossipMessage& message, NodeId sender,
                               const std::string& called_address) const {
  if (message.cluster_id() == 0) return true;
  if (required_cluster_id_ != ClusterId{})
    return ClusterId{message.cluster_id()} == required_cluster_id_;
  return IsProposed(ClusterId{message.cluster_id()}) || replica_peers_.contains(sender) ||
         absl::c_linear_search(addresses_, called_address) ||
         absl::c_linear_search(addresses_, message.address()) ||
         (digest_ != 0 && message.join_digest() == digest_);
}

}  // namespace rpstore
