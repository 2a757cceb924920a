#pragma once

#include <vector>

#include "routing/descriptor.h"

namespace rpstore::bucket {

// The copies that a group stores but does not serve. They share no key, but their ranges may
// overlap: copies of different slots come from different handoffs, and each keeps its epoch.
class WithheldBuckets {
 public:
  // Ascending by low bound.
  const std::vector<BucketDescriptor>& buckets() const { return buckets_; }

  void AddBucket(BucketDescriptor bucket);
  // Removes `region` from the buckets, and returns the removed parts.
  std::vector<BucketDescriptor> ExtractRegion(const KeyRegion& region);

 private:
  std::vector<BucketDescriptor> buckets_;
};

}  // namespace rpstore::bucket
