#pragma once

#include "bucket/state/group_state.h"

namespace rpstore::bucket {

// A group that was recovered with --accept-data-loss may have lost the entries of a handoff, which
// leaves keys with no owner or two. `rpstore repair` corrects that with these entries.

// Creates an empty bucket, or adds its slots to those of the group. Refused if the group stores any
// key of it.
Status ApplyAdopt(ApplyContext& context, const BucketDescriptor& descriptor);
// Deletes the region of `part` and its records from the bucket that covers it. Refused unless that
// bucket still has `part.epoch` and is in no handoff.
Status ApplyRelease(ApplyContext& context, const BucketDescriptor& part);

}  // namespace rpstore::bucket
