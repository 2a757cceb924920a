#pragma once

#include <string>
#include <vector>

#include "bucket/bucket_group.h"

namespace rpstore::placement {

// Load that no split can divide: the tail of a route or of other ascending keys, one key, or the
// reads of one bucket.
struct HotSpot {
  KeyRange range;
  // For a tail, a key in `range` just below the insertion point. Otherwise range.low.
  std::string cut_key;
  double load = 0;
  // Too few samples fell here to locate the load, so the spot stands for its neighborhood too.
  bool diffuse = false;
};

// Returns the hot spots of a group, ascending and disjoint. `buckets` are its buckets, ascending.
// `sampled_keys` is a uniform sample of its recent writes, oldest first; the load of those outside
// `buckets`, which have been handed off, is dropped.
std::vector<HotSpot> FindHotSpots(const std::vector<BucketStats>& buckets,
                                  const std::vector<std::string>& sampled_keys,
                                  double writes_per_second);

// Returns the one of the ascending `buckets` that contains `key`, or nullptr.
const BucketStats* FindBucketStats(const std::vector<BucketStats>& buckets, std::string_view key);

}  // namespace rpstore::placement
