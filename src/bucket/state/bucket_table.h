#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <boost/iterator/transform_iterator.hpp>
#include <boost/range/iterator_range.hpp>

#include "bucket/state/clock_gaps.h"
#include "bucket/state/removal_list.h"
#include "bucket/state/writer_filter.h"
#include "routing/descriptor.h"
#include "runtime/rate_meter.h"

namespace rpstore::bucket {

// Identifies a handoff among those of its source group. Zero means "none".
using AttemptNumber = std::uint64_t;

struct OwnedBucket {
  BucketDescriptor descriptor;
  AttemptNumber attempt = 0;                 // The undecided handoff that includes this bucket.
  SlotMask frozen_slots = SlotMask::None();  // Those that a frozen handoff moves.
  RemovalList removals;
  CommitTime untracked_time = 0;  // See untracked_changes.h.
  ClockGaps clock_gaps;

  // The remaining fields are local to one replica, and never affect the result of an entry.
  WriterFilter writers;
  RateMeter write_rate;
  RateMeter read_rate;  // Of the pinned intervals that start in this bucket.
  RateMeter sent_byte_rate;
  bool is_active = false;  // See BucketTable::MarkActive.
  std::optional<TimePoint> arrival_time;
  std::optional<TimePoint> split_time;
  std::int64_t bytes_until_size_check = 0;
  bool size_check_pending = false;

  bool IsWritable(std::string_view key) const {
    return (descriptor.slots - frozen_slots).Contains(key);
  }
};

// The buckets that one group owns. Their ranges are disjoint. A bucket's address is stable until it
// is removed.
class BucketTable {
  using Map = std::map<std::string, OwnedBucket, std::less<>>;
  struct GetBucket {
    OwnedBucket& operator()(Map::value_type& entry) const { return entry.second; }
  };
  struct HasLowerBound {
    bool operator()(const OwnedBucket* left, const OwnedBucket* right) const {
      return left->descriptor.range.high < right->descriptor.range.high;
    }
  };
  using Subset = std::set<OwnedBucket*, HasLowerBound>;
  using Iterator = boost::transform_iterator<GetBucket, Map::iterator>;

 public:
  // An ascending view of buckets.
  using Buckets = boost::iterator_range<Iterator>;

  BucketTable() = default;
  BucketTable(BucketTable&&) = default;
  BucketTable& operator=(BucketTable&&) = default;

  // Returns the bucket whose range contains `key`, whatever its slots.
  OwnedBucket* FindBucketAt(std::string_view key) const;
  // Returns that bucket only if it has the slot of `key`.
  OwnedBucket* FindBucket(std::string_view key) const;
  Buckets GetOverlapping(const KeyRange& range) const;
  Buckets GetAll() const { return {Iterator(buckets_.begin()), Iterator(buckets_.end())}; }
  // Returns the owned parts of `slots` in `range`, as ascending maximal intervals of equal slots.
  std::vector<KeyRegion> ListOwnedRegions(const KeyRange& range,
                                          SlotMask slots = SlotMask::All()) const;
  // Returns whether buckets that have all of `slots` cover the non-empty `range`.
  bool IsOwned(const KeyRange& range, SlotMask slots) const;
  bool IsBucketBound(std::string_view key) const;
  std::size_t size() const { return buckets_.size(); }
  // Returns the total size of the buckets' high bounds, without the end key.
  std::uint64_t bound_bytes() const { return bound_bytes_; }
  // Returns the sum of ComputeBucketDigest over the buckets.
  std::uint64_t bounds_digest() const { return bounds_digest_; }

  // These two return subsets in ascending order, in a time that depends only on their size.
  // Returns the buckets that lack a slot.
  std::vector<const OwnedBucket*> ListSpreadBuckets() const;
  // Returns the buckets that have been marked, until their rates have decayed.
  std::vector<const OwnedBucket*> ListActiveBuckets(TimePoint now) const;
  // Call after adding an event to one of the bucket's rates.
  void MarkActive(OwnedBucket& bucket) const {
    if (!std::exchange(bucket.is_active, true)) active_buckets_.insert(&bucket);
  }

  // Only these two may change the region of a bucket.
  void SetLowBound(OwnedBucket& bucket, const std::string& low);
  void SetSlots(OwnedBucket& bucket, SlotMask slots);
  OwnedBucket& AddBucket(OwnedBucket bucket);
  // Removes the buckets of `range`, which consists of whole buckets.
  void RemoveBuckets(const KeyRange& range);

 private:
  // Keyed by the high bound. Constness covers the set of buckets, not their local statistics.
  mutable Map buckets_;
  Subset spread_buckets_;
  mutable Subset active_buckets_;
  std::uint64_t bound_bytes_ = 0;
  std::uint64_t bounds_digest_ = 0;
};

}  // namespace rpstore::bucket
