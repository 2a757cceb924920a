#include "bucket/state/withheld_buckets.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace rpstore::bucket {

void WithheldBuckets::AddBucket(BucketDescriptor bucket) {
  const auto position = std::partition_point(
      buckets_.begin(), buckets_.end(),
      [&](const BucketDescriptor& other) { return other.range.low <= bucket.range.low; });
  buckets_.insert(position, std::move(bucket));
}

std::vector<BucketDescriptor> WithheldBuckets::ExtractRegion(const KeyRegion& region) {
  const auto is_overlapping = [&](const BucketDescriptor& bucket) {
    return bucket.slots.Overlaps(region.slots) && bucket.range.Overlaps(region.range);
  };
  std::vector<BucketDescriptor> parts;
  std::copy_if(buckets_.begin(), buckets_.end(), std::back_inserter(parts), is_overlapping);
  std::erase_if(buckets_, is_overlapping);
  for (BucketDescriptor& part : parts) {
    const KeyRange range = std::exchange(part.range, part.range.Intersect(region.range));
    const SlotMask slots = std::exchange(part.slots, part.slots & region.slots);
    for (const KeyRegion& rest :
         {KeyRegion{{range.low, part.range.low}, slots}, KeyRegion{part.range, slots - part.slots},
          KeyRegion{{part.range.high, range.high}, slots}}) {
      if (!rest.empty()) AddBucket({rest.range, part.epoch, part.group, rest.slots});
    }
  }
  return parts;
}

}  // namespace rpstore::bucket
