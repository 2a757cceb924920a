#pragma once

#include <span>

#include "routing/descriptor.h"

namespace rpstore {

// The keys of a request. It is routed by the first key (the last, if `reverse`) of `range`.
struct RoutingTarget {
  KeyRange range;
  bool reverse = false;
  bool needs_whole_page = false;  // In the IAM, instead of the few entries around `range`.
  bool needs_neighbors = true;    // Otherwise the IAM has only the adjacent entry on each side.
  SlotMask slots;

  // Returns `slots`, or only the key's slot if `range` is one key that `slots` contains.
  SlotMask GetNeededSlots() const;
  // Returns the lowest needed slot, which selects among siblings.
  SlotMask GetFirstSlot() const { return GetNeededSlots().GetLowest(1); }
  bool StartsIn(const BucketDescriptor& bucket) const;
  // Returns the descriptor with the highest epoch among those in which the target starts, or null.
  const BucketDescriptor* FindNewestOwner(std::span<const BucketDescriptor> descriptors) const;
};

}  // namespace rpstore
