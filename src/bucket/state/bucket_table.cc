#include "bucket/state/bucket_table.h"

#include "base/error.h"

namespace rpstore::bucket {

OwnedBucket* BucketTable::FindBucketAt(std::string_view key) const {
  const auto position = buckets_.upper_bound(key);
  if (position == buckets_.end() || key < position->second.descriptor.range.low) return nullptr;
  return &position->second;
}

OwnedBucket* BucketTable::FindBucket(std::string_view key) const {
  OwnedBucket* bucket = FindBucketAt(key);
  return bucket != nullptr && bucket->descriptor.slots.Contains(key) ? bucket : nullptr;
}

BucketTable::Buckets BucketTable::GetOverlapping(const KeyRange& range) const {
  const Iterator first(buckets_.upper_bound(range.low));
  if (range.empty()) return {first, first};
  auto last = buckets_.lower_bound(range.high);
  if (last != buckets_.end() && last->second.descriptor.range.low < range.high) ++last;
  return {first, Iterator(last)};
}

std::vector<KeyRegion> BucketTable::ListOwnedRegions(const KeyRange& range, SlotMask slots) const {
  std::vector<KeyRegion> regions;
  for (const OwnedBucket& bucket : GetOverlapping(range)) {
    const KeyRange& owned = bucket.descriptor.range;
    const SlotMask owned_slots = bucket.descriptor.slots & slots;
    if (!regions.empty() && regions.back().slots == owned_slots &&
        regions.back().range.high == owned.low) {
      regions.back().range.high = std::min(owned.high, range.high);
    } else if (!owned_slots.empty()) {
      regions.push_back({owned.Intersect(range), owned_slots});
    }
  }
  return regions;
}

bool BucketTable::IsOwned(const KeyRange& range, SlotMask slots) const {
  std::string_view covered_high = range.low;
  for (const OwnedBucket& bucket : GetOverlapping(range)) {
    if (bucket.descriptor.range.low > covered_high || !bucket.descriptor.slots.Covers(slots)) {
      return false;
    }
    covered_high = bucket.descriptor.range.high;
  }
  return !range.empty() && covered_high >= range.high;
}

bool BucketTable::IsBucketBound(std::string_view key) const {
  const OwnedBucket* bucket = FindBucketAt(key);
  return buckets_.contains(key) || (bucket != nullptr && bucket->descriptor.range.low == key);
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
