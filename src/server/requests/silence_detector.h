#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>

#include "node_context/node_context.h"

namespace rpstore {

// Distinguishes silent nodes from slow ones, and from those that wait for a third node. A node is
// silent if it has not answered a ping long after another node has answered one that was sent no
// earlier. That also holds if the whole cluster has just become slow.
class SilenceDetector {
 public:
  explicit SilenceDetector(const NodeContext& context) : context_(context) {}

  // Pings those of `nodes` that have no pending or recent ping, and a reference node if needed.
  void ProbeNodes(std::span<const NodeId> nodes);
  bool IsSilent(NodeId node) const;

 private:
  struct Probe {
    TimePoint send_time;
    bool is_answered = false;
    TimePoint expiry_time = TimePoint::max();
  };

  const Peer& ChooseReferenceNode(std::span<const NodeId> excluded_nodes) const;
  void SendPing(const Peer& peer);

  const NodeContext& context_;
  absl::flat_hash_map<NodeId, Probe> probes_;
  TimePoint next_reference_time_;
  // Of the answered ping that was sent last.
  TimePoint reference_send_time_ = TimePoint::min();
  Duration reference_latency_{};
};

}  // namespace rpstore
