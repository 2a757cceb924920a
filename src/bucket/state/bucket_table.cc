#include "bucket/state/bucket_table.h"

#include "base/error.h"

namespace rpstore::bucket {

OwnedBucket* BucketTable::FindBucket(std::string_view key) const {
  const auto position = buckets_.upper_bound(key);
  if (position == buckets_.end() || key < position->second.descriptor.range.low) return nullptr;
  return &position->second;
}

BucketTable::Buckets BucketTable::GetOverlapping(const KeyRange& range) const {
  const Iterator first(buckets_.upper_bound(range.low));
  if (range.empty()) return {first, first};
  auto last = buckets_.lower_bound(range.high);
  if (last != buckets_.end() && last->second.descriptor.range.low < range.high) ++last;
  return {first, Iterator(last)};
}

std::vector<KeyRange> BucketTable::ListOwnedIntervals(const KeyRange& range) const {
  std::vector<KeyRange> intervals;
  for (const OwnedBucket& bucket : GetOverlapping(range)) {
    const KeyRange& owned = bucket.descriptor.range;
    if (!intervals.empty() && intervals.back().high == owned.low) {
      intervals.back().high = std::min(owned.high, range.high);
    } else {
      intervals.push_back(owned.Intersect(range));
    }
  }
  return intervals;
}

bool BucketTable::IsOwned(const KeyRange& range) const {
  const std::vector<KeyRange> intervals = ListOwnedIntervals(range);
  return intervals.size() == 1 && intervals.front() == range;
}

OwnedBucket& BucketTable::AddBucket(OwnedBucket bucket) {
  RP_CHECK(!bucket.descriptor.range.empty() && GetOverlapping(bucket.descriptor.range).empty());
  std::string high = bucket.descriptor.range.high;
  return buckets_.emplace(std::move(high), std::move(bucket)).first->second;
}

void BucketTable::RemoveBuckets(const KeyRange& range) {
  buckets_.erase(buckets_.upper_bound(range.low), buckets_.upper_bound(range.high));
}

}  // namespace rpstore::bucket
