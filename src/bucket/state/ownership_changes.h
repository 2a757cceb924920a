#pragma once

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// Edits of a group's bucket table that several commands share. None changes a record.

// Divides the bucket that has `key` strictly inside its range, if any. Both parts keep its epoch.
void CutBucket(GroupState& state, const std::string& key);
// Makes the group the owner of `buckets`, with whatever records the store holds for them. Where it
// owns other slots of their keys, the two become one bucket whose epoch exceeds its earlier one.
void AddReceivedBuckets(ApplyContext& context, const std::vector<BucketDescriptor>& buckets,
                        const WriterFilter& writers = {});
// Gives up `region`. The slots that stay keep their epoch.
void RemoveOwnedRegion(GroupState& state, const KeyRegion& region);

}  // namespace rpstore::bucket
