#pragma once

#include <string>
#include <vector>

#include "bucket/bucket_group.h"
#include "placement/load_model.h"

namespace rpstore::placement {

// Load that no split can divide.
struct HotSpot {
  enum class Kind : std::uint8_t {
    kFixed,    // The tail of a route, one key, or the reads of one bucket.
    kSweep,    // Ascending keys, as of a sorted import. They go on into the empty space above.
    kDiffuse,  // Too few samples to locate the load, so the spot stands for its neighborhood too.
  };

  KeyRange range;
  // For ascending keys, a key in `range` just below the insertion point. Otherwise range.low.
  std::string cut_key;
  RequestRates rates;
  std::size_t sample_count = 0;
  Kind kind = Kind::kFixed;
  // Whether the load has many keys and stays within `range`. A sweep of codec keys goes on to other
  // routes, whose small scans should not have to ask many groups.
  bool is_spreadable = false;
};

// Returns the hot spots of a group, ascending and disjoint. `buckets` are its buckets, ascending.
// `sampled_keys` are its recent writes, oldest first; the load of those outside `buckets`, which
// have been handed off, is dropped.
std::vector<HotSpot> FindHotSpots(const std::vector<BucketStats>& buckets,
                                  const std::vector<SampledKey>& sampled_keys);

inline RequestRates GetReadRates(const BucketStats& bucket) {
  return {0, bucket.reads_per_second, bucket.sent_bytes_per_second};
}

RequestRates SumRates(const std::vector<HotSpot>& spots);
// Returns the spot with the most writes. `spots` is not empty.
const HotSpot& FindBusiestSpot(const std::vector<HotSpot>& spots);
// Returns the writes per second of all spots but the busiest.
double GetDivisibleWriteRate(const std::vector<HotSpot>& spots);

// Returns whether the two buckets could merge, or move in one handoff.
inline bool AreAdjacent(const BucketStats& left, const BucketStats& right) {
  return left.descriptor.range.high == right.descriptor.range.low &&
         left.descriptor.slots == right.descriptor.slots;
}

// Returns the lowest key above every key that starts with `prefix`.
std::string GetPrefixEnd(std::string prefix);

// Returns the one of the ascending `buckets` that contains `key`, or nullptr.
const BucketStats* FindBucketStats(const std::vector<BucketStats>& buckets, std::string_view key);

}  // namespace rpstore::placement
