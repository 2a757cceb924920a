#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "client/cluster_view.h"
#include "protocol/transport.h"

namespace rpstore::client {

// Pings the nodes that a scanning client's routes name, so that a scan finds its connections open
// and their paths in use. Each scan allows a few pings, so their cost grows with the client's scan
// rate and not with the cluster. See journal/large-scans.md.
class ConnectionWarmer {
 public:
  ConnectionWarmer(Runtime& runtime, Transport& transport, const ClusterView& view,
                   std::size_t max_connections)
      : runtime_(runtime), transport_(transport), view_(view), max_connections_(max_connections) {}

  // Call it after each successful range scan.
  void PingDueNodes();

 private:
  void ListDueNodes(TimePoint now);

  Runtime& runtime_;
  Transport& transport_;
  const ClusterView& view_;
  const std::size_t max_connections_;
  std::uint64_t scan_count_ = 0;
  absl::flat_hash_map<NodeId, TimePoint> due_times_;  // Of the nodes that were listed recently.
  std::vector<Peer> due_nodes_;
  TimePoint next_listing_time_;
};

}  // namespace rpstore::client
