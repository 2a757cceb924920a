#pragma once

#include <string>
#include <vector>

#include "base/key_region.h"
#include "rpstore/key_codec.h"

namespace rpstore {

// An interval that a change window has reread, and what is known about the keys that it lacks.
// Outside both masks, a key that the cluster had at the previous window has been erased, unless
// it may have expired. Nothing is known about one that was lost before: a hull of erasures may
// merely enclose it.
struct RemovedInterval {
  KeyRange range;
  // These keys may have been lost since the previous window, and erased before or after that.
  SlotMask lost_slots = SlotMask::None();
  // A client has erased each of these keys, after any loss of it. Disjoint from `lost_slots`.
  SlotMask erased_slots = SlotMask::None();

  // Codec keys with an earlier time may have expired.
  Timestamp cutoff = Timestamp::min();
  // The records in `lost_slots` that nobody has written since the previous window, ascending. One
  // that differs from that window's has returned to an older value.
  std::vector<std::string> unchanged_keys;
  // Where a client may have erased keys outside `erased_slots`: in a hull, or before a loss.
  std::vector<KeyRegion> possible_erasures;

  bool MayHaveExpired(std::string_view key) const;
  // Whether the interval may lack a key that nobody has erased.
  bool MayLackUnerasedKey() const;
  bool operator==(const RemovedInterval&) const = default;
};

}  // namespace rpstore
