#pragma once

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// A group's store holds four kinds of regions, which share no key: owned buckets, withheld buckets,
// the staged records of incoming handoffs, and the copies of committed outgoing handoffs. It has no
// record outside them. So slots need filtering only where two of them overlap in range.

bool IsAnyKeyStored(const GroupState& state, const KeyRange& range, SlotMask slots);
// Returns the regions of which the store has every record, which excludes unprepared handoffs.
std::vector<KeyRegion> ListCompleteRegions(const GroupState& state);

// Returns a snapshot of the records of `region`, and of no other slot.
std::shared_ptr<RangeSnapshot> PinRegion(const GroupState& state, const KeyRegion& region);
void EraseRecords(GroupState& state, const KeyRegion& region);
// Deletes the records and partitions of `region`, which is no longer a stored region. `buckets`
// gives its inner partition boundaries.
void DeleteRegion(GroupState& state, const KeyRegion& region,
                  const std::vector<BucketDescriptor>& buckets);

}  // namespace rpstore::bucket
