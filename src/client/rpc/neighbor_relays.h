#pragma once

#include <span>
#include <vector>

#include "base/peer.h"

namespace rpstore::client {

// Partitions the nodes into small classes by their ids, and holds this client's relay for the
// leaders of each class, which is a random node of that class. All clients form the same classes,
// so a leader receives batches from a few nodes, instead of single requests from all.
class NeighborRelays {
 public:
  explicit NeighborRelays(std::uint64_t random_seed) : rank_multiplier_(random_seed | 1) {}

  // `nodes` are the whole cluster. The same nodes yield the same relays.
  void SelectRelays(std::span<const Peer> nodes);
  // Returns nullptr if no node of the class of `leader` is known. May return `leader` itself.
  // A `class_offset` selects one of the following classes instead.
  const Peer* FindRelay(NodeId leader, std::size_t class_offset = 0) const;

 private:
  std::size_t GetClassIndex(NodeId node) const;

  const std::uint64_t rank_multiplier_;  // Odd. It hashes node ids.
  std::vector<Peer> relays_;             // By class.
};

}  // namespace rpstore::client
