#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "client/context.h"

namespace rpstore::client {

// The groups whose small writes this client sends through a relay. They all use one "common relay",
// unless a leader has assigned another. Only a successful write, or a long time without any, ends
// the relaying: a group that fails is the one that its clients must not overload. It is suspended
// if two relays in a row, or one and this client, are cut off from the leader.
class RelayTable {
 public:
  explicit RelayTable(Context& context) : context_(context) {}

  // Returns nullptr if writes go straight to the leader of `group`. Valid until the next change.
  const Peer* FindRelay(GroupId group) const;
  // Makes `group` use `relay` instead of the common one.
  void AssignRelay(GroupId group, const Peer& relay);
  // `reply` answers a request that was addressed to `group`, and whose key `owner` now has.
  // `used_relay` is null unless that request was relayed.
  void ApplyReply(GroupId group, GroupId owner, const Peer* used_relay,
                  const wire::WriteReply& reply);
  // If `owner`, the group of `key`, has no relay, gives it that of a sibling.
  void InheritSiblingRelay(GroupId owner, const std::string& key);
  // Gives `group` a relay if the next write should not open a connection to `leader`. The reply
  // says whether the group keeps it. `timeout` is that of the write's attempt.
  void RelayFirstContact(GroupId group, const Peer& leader, Duration timeout);
  // Both apply to all groups that use `relay`, so that a failed one stalls only one write. Their
  // arguments must not refer to the result of FindRelay.
  void ReplaceRelay(const Peer& relay, const Peer& successor);
  // Does nothing if `peer` is not the relay of `group`.
  void ReplaceFailedRelay(GroupId group, const Peer& peer);

 private:
  struct Entry {
    std::optional<Peer> assigned_relay;
    TimePoint expiry_time;
    bool was_cut_off = false;  // A relay could not reach the leader since the last success.
    TimePoint suspended_until;
  };

  const Entry* FindEntry(GroupId group) const;
  // Adds the entry if it is missing, and postpones its expiry.
  Entry& RenewEntry(GroupId group);
  // Replaces the common relay of `group`, which has an entry, with a neighbor of `leader`.
  void PreferNeighborRelay(GroupId group, const Peer& leader);
  bool IsUsable(const Peer* relay) const;
  // Returns a usable and connected relay of one of the classes that follow that of `node`, or
  // nullptr.
  const Peer* FindSubstituteRelay(NodeId node) const;
  void AvoidBusyRelay(const Peer& relay);
  void HandleCutOffRelay(GroupId group, const Peer& relay);
  // Returns false until `leader` has accepted a relayed write and asked for no relay, and while
  // another leader's handshake is pending.
  bool TryAdmitConnection(const Peer& leader, Duration timeout);
  // Does nothing while it connects to another relay.
  void ConnectToRelay(const Peer& relay);

  Context& context_;
  absl::btree_map<GroupId, Entry> entries_;
  std::optional<Peer> common_relay_;
  int first_write_count_ = 0;
  // The leaders without a connection that have answered a relayed write and asked for no relay.
  absl::btree_set<NodeId> connectable_leaders_;
  absl::btree_set<NodeId> relayed_leaders_;         // The first few whose first write was relayed.
  absl::btree_map<NodeId, TimePoint> busy_relays_;  // Until when each is avoided.
  Peer connecting_leader_;
  TimePoint connection_deadline_;
  bool is_connecting_to_relay_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore::client
