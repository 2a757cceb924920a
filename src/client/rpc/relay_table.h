#pragma once

#include <absl/container/btree_map.h>

#include <span>
#include <vector>

#include "client/cluster_view.h"

namespace rpstore::client {

// The relays that the leaders of hot groups have assigned to this client. Only a successful write
// ends the relaying: a group that fails is the one that its clients must not flood.
class RelayTable {
 public:
  explicit RelayTable(const ClusterView& view) : view_(view) {}

  // Returns nullptr if writes go straight to the leader of `group`.
  const Peer* FindRelay(GroupId group) const;
  // In order of preference. Valid until the next change.
  std::span<const Peer> ListRelays(GroupId group) const;
  // Makes `peer` the only relay of `group`.
  void SetRelay(GroupId group, const Peer& peer) { ReplaceRelays(group, {peer}); }
  // `reply` answers a request that was addressed to `group`, and whose key `owner` now has.
  void ApplyReply(GroupId group, GroupId owner, const wire::WriteReply& reply);
  // Does nothing if `peer` is not a relay of `group`.
  void ReplaceFailedRelay(GroupId group, const Peer& peer);

 private:
  void ReplaceRelays(GroupId group, std::vector<Peer> relays);

  const ClusterView& view_;
  absl::btree_map<GroupId, std::vector<Peer>> relays_;  // No vector is empty.
};

}  // namespace rpstore::client
