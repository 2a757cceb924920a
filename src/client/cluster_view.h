#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <span>
#include <vector>

#include "client/node_health.h"
#include "client/rpc/neighbor_relays.h"
#include "routing/image.h"
#include "routing/packed_index.h"
#include "rpstore/types.h"

namespace rpstore::client {

// What the image says of some keys. `group` is zero on a miss.
struct OwnerHint {
  GroupId group{};
  Epoch epoch{};      // Of the first key.
  Epoch max_epoch{};  // Of all keys.
  bool has_siblings = false;
};

// A client's hints: the image, packed index pages for the keys that it lacks, the groups' routes,
// and nodes to ask on a miss. References and pointers that it returns are valid until the next
// change.
class ClusterView {
 public:
  // Requires at least one seed. `confirmed_seeds` may grow later; they are preferred to the others.
  ClusterView(Runtime& runtime, const NodeHealth& health, const std::vector<Peer>& confirmed_seeds,
              const ClientOptions& options);

  void ApplyAdjustment(const wire::ImageAdjustment& adjustment);
  void MergeRoute(const GroupRoute& update);
  void AddFencedNode(NodeId node);
  // Replaces the id of a learned contact with the same address, and the node's other addresses.
  void AddContact(const Peer& peer);
  // If all learned contacts have been unreachable, replaces them with the known nodes that have
  // not been, and then with those that failed longest ago.
  void ReplaceUnreachableContacts();
  // Returns whether `page` names another owner of some key than the page that it replaces.
  bool InsertPage(wire::PackedPage page);
  void InsertBucket(const BucketDescriptor& bucket) {
    if (!is_transient_) image_.Insert(bucket);
  }
  // Copies packed entries into image() if that lacks any of `slots` at the start (the end, if
  // `reverse`) of `range`.
  void UnpackEntries(const KeyRange& range, bool reverse, SlotMask slots = SlotMask::All());
  // Forgets the entries that overlap `region` and are no newer than `stale_owner`.
  void InvalidateOwner(const KeyRegion& region, const OwnerHint& stale_owner);

  OwnerHint FindOwner(std::string_view key) const;
  // These return nullptr if the route or the leader is not known.
  const GroupRoute* FindRoute(GroupId group) const;
  const Peer* FindLeader(GroupId group) const;

  // Returns the healthiest member of `group` that `retry` has not tried, or a random contact if the
  // group is unknown. Consecutive values of `rotation` break ties in favour of different members.
  // `avoided` loses every tie.
  const Peer& ChooseNode(GroupId group, const RetryState& retry, std::uint64_t rotation,
                         NodeId avoided = {}) const;
  // Returns the healthiest node that `retry` has not tried, preferably no member of `group`.
  // Ties go to the "home node", and then to its successors in a fixed order, so that a client of a
  // slow cluster opens few connections. Unless the request is a hedge, the result becomes the home
  // node.
  const Peer& ChooseContact(GroupId group, const RetryState& retry) const;
  // Replaces the learned contacts with a uniform sample of `nodes`, which are the whole cluster.
  void SampleContacts(std::span<const Peer> nodes);

  // Whether `node` was declared dead. It may still run, and answer from an abandoned history.
  bool IsFenced(NodeId node) const { return fenced_nodes_.contains(node); }
  // Whether the cluster forbids keeping an image (RP*N).
  bool is_transient() const { return is_transient_; }
  const Image& image() const { return image_; }
  const PackedIndex& packed_index() const { return packed_index_; }
  // In no particular order.
  const auto& routes() const { return routes_; }
  const std::vector<Peer>& contacts() const { return contacts_; }
  const NeighborRelays& neighbor_relays() const { return neighbor_relays_; }
  // The number of times that a route was added or changed.
  std::uint64_t route_change_count() const { return route_change_count_; }

 private:
  // Erases the image's entries that agree with `previous` where the `entries` of a newer page do
  // not. Returns whether the two pages disagree.
  bool EraseMovedEntries(const wire::PackedPage& previous,
                         std::span<const BucketDescriptor> entries);
  void RecordFormerContact(const Peer& contact);
  bool IsUnconfirmedSeed(const Peer& peer) const;
  // The node with the lowest penalty is chosen.
  std::size_t ComputePenalty(const Peer& peer, const RetryState& retry, bool is_avoided) const;
  std::size_t ComputeContactPenalty(const Peer& peer, const RetryState& retry,
                                    bool is_avoided) const;

  Runtime& runtime_;
  const NodeHealth& health_;
  const std::vector<Peer>& confirmed_seeds_;
  const std::size_t max_routes_;
  const std::size_t seed_count_;
  const std::uint64_t rank_multiplier_;               // Odd. It hashes node ids.
  NeighborRelays neighbor_relays_{rank_multiplier_};  // Many are also contacts.
  Image image_;
  PackedIndex packed_index_;
  std::uint64_t route_change_count_ = 0;
  absl::flat_hash_map<GroupId, std::unique_ptr<GroupRoute>> routes_;
  std::vector<Peer> contacts_;                   // The seeds, then a sample of the learned members.
  mutable std::size_t home_index_ = 0;           // Into `contacts_`, modulo its size.
  std::map<std::string, Peer> former_contacts_;  // By address.
  absl::btree_set<NodeId> fenced_nodes_;
  bool has_route_table_ = false;
  bool is_transient_ = false;
};

}  // namespace rpstore::client
