#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/key_region.h"
#include "base/peer.h"

namespace rpstore {

// A hint that `group` owns the keys of `range` whose hash slot is in `slots`. For each key and
// slot, the descriptor with the higher epoch wins. Siblings, which hold other slots of the same
// keys, need not have the same bounds.
struct BucketDescriptor {
  KeyRange range;
  Epoch epoch{};
  GroupId group{};
  SlotMask slots;

  KeyRegion GetRegion() const { return {range, slots}; }
  bool Contains(std::string_view key) const { return range.Contains(key) && slots.Contains(key); }
  bool operator==(const BucketDescriptor&) const = default;
};

// Returns the smallest range that covers all of `buckets`, which is not empty.
KeyRange GetEnclosingRange(std::span<const BucketDescriptor> buckets);

inline constexpr std::ptrdiff_t kMaxFencedNodesPerRoute = 8;

// A hint of where a group runs. `members` is ordered by `version`, and `leader` by `term`.
struct GroupRoute {
  GroupId group{};
  std::uint64_t version = 0;  // Increases with every change of the configuration.
  std::vector<Peer> members;  // The voters.
  NodeId leader{};
  Term term{};
  // The most recent members that were declared dead. Clients refuse their replies.
  std::vector<NodeId> fenced;
  bool operator==(const GroupRoute&) const = default;
};

// Updates `route` with the parts of `update`, a route of the same group, that are newer. Returns
// whether its members or leader changed. A default-constructed `route` adopts `update`.
// Addresses have no version: every node sends its current ones, so those of `update` win.
bool MergeGroupRoute(GroupRoute& route, const GroupRoute& update);
// Sets the address of the member `peer.id`, if `route` has it. Returns whether it changed.
bool UpdateMemberAddress(GroupRoute& route, const Peer& peer);

}  // namespace rpstore
