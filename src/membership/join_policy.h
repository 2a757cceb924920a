#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "membership/gossip.pb.h"
#include "routing/descriptor.h"
#include "runtime/seed_list.h"

namespace rpstore {

// Decides from whom a node without a cluster id may learn one. A cluster keeps calling the address
// of a dead member, so being called is no evidence that the new node there is meant to join it.
class JoinPolicy {
 public:
  explicit JoinPolicy(SeedList seeds);

  // The only cluster that the node may join, or zero.
  ClusterId required_cluster_id() const { return required_cluster_id_; }
  const std::vector<std::string>& addresses() const { return addresses_; }
  // Independent of the order of the addresses, and of the cluster id. Zero if there are none.
  std::uint64_t digest() const { return digest_; }

  void AddProposedClusterId(ClusterId cluster_id);
  bool IsProposed(ClusterId cluster_id) const;
  // See Membership::AddReplicaPeer.
  void AddReplicaPeer(const Peer& peer) { replica_peers_[peer.id] = peer.address; }
  const std::map<NodeId, std::string>& replica_peers() const { return replica_peers_; }
  // Returns whether the node may merge `message`: if its sender has no cluster id, is at a join
  // address, has the same join addresses or is a replica peer, or if the node took part in the init
  // of that cluster. With a required cluster id, the sender's id alone decides.
  // `called_address` is where a reply came from, and empty for a request.
  bool AllowsMessage(const wire::GossipMessage& message, NodeId sender,
                     const std::string& called_address) const;

 private:
  const ClusterId required_cluster_id_;
  const std::vector<std::string> addresses_;
  std::uint64_t digest_ = 0;
  std::deque<ClusterId> proposed_ids_;           // The most recent ones.
  std::map<NodeId, std::string> replica_peers_;  // With their last known addresses.
};

}  // namespace rpstore
