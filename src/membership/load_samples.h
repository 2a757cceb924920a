#pragma once

#include <map>

#include "membership/gossip.pb.h"
#include "membership/membership.h"

namespace rpstore {

// Maintains NodeInfo::load of `nodes`, which includes `self` and outlives this object. Loads change
// too often for the gossip table, so each message carries a few, and the newest sample wins.
class LoadSamples {
 public:
  LoadSamples(Runtime& runtime, std::map<NodeId, NodeInfo>& nodes, NodeInfo& self)
      : runtime_(runtime), nodes_(nodes), self_(self), last_sampled_node_(self.peer.id) {}

  void SetOwnLoad(const NodeLoad& load) { SetLoad(self_, load); }
  void MergeSamples(const wire::GossipMessage& message);
  // Adds this node's load, and that of the next `other_count` nodes in rotation.
  void AddSamples(std::size_t other_count, wire::GossipMessage& message);
  // Required when `node` is erased from `nodes`.
  void ForgetNode(NodeId node) { load_times_.erase(node); }

  // Called every second.
  void AdvanceTime();
  // Returns whether no sample has recently shown requests or a change of data.
  bool IsClusterIdle() const;

 private:
  void SetLoad(NodeInfo& node, const NodeLoad& load);
  void MergeSample(const wire::LoadSample& sample, TimePoint now);

  Runtime& runtime_;
  std::map<NodeId, NodeInfo>& nodes_;
  NodeInfo& self_;
  std::map<NodeId, TimePoint> load_times_;  // When each load was measured. Keys are in `nodes_`.
  NodeId last_sampled_node_;
  int idle_seconds_ = 0;
};

}  // namespace rpstore
