#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <boost/iterator/transform_iterator.hpp>
#include <boost/range/iterator_range.hpp>

#include "bucket/state/writer_filter.h"
#include "routing/descriptor.h"
#include "runtime/rate_meter.h"

namespace rpstore::bucket {

// Identifies a handoff among those of its source group. Zero means "none".
using AttemptNumber = std::uint64_t;

struct OwnedBucket {
  BucketDescriptor descriptor;
  AttemptNumber attempt = 0;  // The undecided handoff that includes this bucket.
  bool frozen = false;

  // The remaining fields are local to one replica, and never affect the result of an entry.
  WriterFilter writers;
  RateMeter write_rate;
  RateMeter read_rate;  // Of the pinned intervals that start in this bucket.
  std::optional<TimePoint> arrival_time;
  std::optional<TimePoint> split_time;
  std::int64_t bytes_until_size_check = 0;
  bool size_check_pending = false;
};

// The disjoint buckets that one group owns. A bucket's address is stable until it is removed.
class BucketTable {
  using Map = std::map<std::string, OwnedBucket, std::less<>>;
  struct GetBucket {
    OwnedBucket& operator()(Map::value_type& entry) const { return entry.second; }
  };
  using Iterator = boost::transform_iterator<GetBucket, Map::iterator>;

 public:
  // An ascending view of buckets.
  using Buckets = boost::iterator_range<Iterator>;

  OwnedBucket* FindBucket(std::string_view key) const;
  Buckets GetOverlapping(const KeyRange& range) const;
  Buckets GetAll() const { return {Iterator(buckets_.begin()), Iterator(buckets_.end())}; }
  // Returns the maximal intervals of `range` that the buckets cover, ascending.
  std::vector<KeyRange> ListOwnedIntervals(const KeyRange& range) const;
  bool IsOwned(const KeyRange& range) const;
  std::size_t size() const { return buckets_.size(); }

  OwnedBucket& AddBucket(OwnedBucket bucket);
  // Removes the buckets of `range`, which consists of whole buckets.
  void RemoveBuckets(const KeyRange& range);

 private:
  // Keyed by the high bound. Constness covers the set of buckets, not their local statistics.
  mutable Map buckets_;
};

}  // namespace rpstore::bucket
