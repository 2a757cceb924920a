#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <span>
#include <vector>

#include "client/cluster_view.h"

namespace rpstore::client {

// The relays that the leaders of hot groups have assigned to this client. Only a successful write,
// or a long time without any, ends the relaying: a group that fails is the one that its clients
// must not overload.
class RelayTable {
 public:
  RelayTable(Runtime& runtime, ClusterView& view) : runtime_(runtime), view_(view) {}

  // Returns nullptr if writes go straight to the leader of `group`.
  const Peer* FindRelay(GroupId group) const;
  // In order of preference. Valid until the next change.
  std::span<const Peer> ListRelays(GroupId group) const;
  // Makes `peer` the only relay of `group`.
  void SetRelay(GroupId group, const Peer& peer) { ReplaceRelays(group, {peer}); }
  // `reply` answers a request that was addressed to `group`, and whose key `owner` now has.
  void ApplyReply(GroupId group, GroupId owner, const wire::WriteReply& reply);
  // If `owner`, the group of `key`, has no settled entry, gives it that of a sibling.
  void InheritSiblingRelay(GroupId owner, const std::string& key);
  // Gives `group` a relay for one of the client's first writes. If thousands of clients start on a
  // hot group at once, its leader could not even accept their connections. The reply names a
  // lasting relay, or none.
  void RelayFirstContact(GroupId group);
  // Does nothing if `peer` is not a relay of `group`.
  void ReplaceFailedRelay(GroupId group, const Peer& peer);

 private:
  struct Entry {
    std::vector<Peer> relays;  // Not empty.
    TimePoint expiry_time;
    bool is_settled = false;  // Whether it is shared already, or exclusive to one group.
  };

  std::shared_ptr<Entry> FindEntry(GroupId group) const;
  void SetEntry(GroupId group, std::shared_ptr<Entry> entry);
  void ReplaceRelays(GroupId group, std::vector<Peer> relays);

  Runtime& runtime_;
  ClusterView& view_;
  // The siblings of a spread range share an entry, so that a failed relay stalls only one write.
  absl::btree_map<GroupId, std::shared_ptr<Entry>> entries_;
  int first_write_count_ = 0;
  std::optional<Peer> first_contact_relay_;
};

}  // namespace rpstore::client
