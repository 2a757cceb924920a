#pragma once

#include <span>
#include <vector>

#include "bucket/bucket_group.h"

// Bounds the regions that one scan request pins. The client asks again for what a reply omits.
// `regions` ascend. They keep their start in scan order, and never become empty.
namespace rpstore {

// Applies IntervalCounter. Compatibility with 0.7.0: its clients send up to 2,048 intervals.
void RemoveExcessRegions(bool reverse, std::vector<KeyRegion>& regions);
// Ends `regions` after about as many buckets of `groups` as the reply's IAM can describe.
void RemoveExcessBuckets(std::span<BucketGroup* const> groups, bool reverse,
                         std::vector<KeyRegion>& regions);
// Returns whether `regions`, or their buckets in `groups`, take over about 0.1 ms to pin.
bool IsScanWide(std::span<BucketGroup* const> groups, std::span<const KeyRegion> regions);

}  // namespace rpstore
