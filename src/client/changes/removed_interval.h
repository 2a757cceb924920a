#pragma once

#include "base/key_region.h"

namespace rpstore {

// An interval that a change window has reread, and what is known about the keys that it lacks.
// Outside both masks, a key that the cluster had at the previous window has been erased, but
// nothing is known about one that was lost before: a hull of erasures may merely enclose it.
struct RemovedInterval {
  KeyRange range;
  // These keys may have been lost since the previous window, and erased before or after that.
  SlotMask lost_slots = SlotMask::None();
  // A client has erased each of these keys, after any loss of it. Disjoint from `lost_slots`.
  SlotMask erased_slots = SlotMask::None();

  bool operator==(const RemovedInterval&) const = default;
};

}  // namespace rpstore
