#include "client/rpc/neighbor_relays.h"

namespace rpstore::client {
namespace {

// A client connects to one in this many nodes, and each of them relays that share of a leader's
// writes.
constexpr std::size_t kNodesPerClass = 16;

}  // namespace

void NeighborRelays::SelectRelays(std::span<const Peer> nodes) {
  relays_.assign(nodes.size() / kNodesPerClass, {});
  if (relays_.empty()) return;
  const auto get_rank = [this](const Peer& node) { return ToInteger(node.id) * rank_multiplier_; };
  for (const Peer& node : nodes) {
    Peer& relay = relays_[GetClassIndex(node.id)];
    if (relay.id == NodeId{} || get_rank(node) < get_rank(relay)) relay = node;
  }
}

const Peer* NeighborRelays::FindRelay(NodeId leader, std::size_t class_offset) const {
  if (relays_.empty()) return nullptr;
  const Peer& relay = relays_[(GetClassIndex(leader) + class_offset) % relays_.size()];
  return relay.id == NodeId{} ? nullptr : &relay;
}

// Classes are intervals of ids, so clients that know different numbers of nodes nearly agree.
std::size_t NeighborRelays::GetClassIndex(NodeId node) const {
  return (ToInteger(node) >> 32) * relays_.size() >> 32;
}

}  // namespace rpstore::client
