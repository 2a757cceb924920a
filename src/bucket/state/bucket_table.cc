#include "bucket/state/bucket_table.h"

#include "base/error.h"
#include "routing/bounds_digest.h"

namespace rpstore::bucket {
namespace {

constexpr double kMinActiveRatePerSecond = 0.001;

std::uint64_t CountBoundBytes(const std::string& high) {
  return high == GetEndKey() ? 0 : high.size();
}

}  // namespace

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

std::vector<const OwnedBucket*> BucketTable::ListSpreadBuckets() const {
  return {spread_buckets_.begin(), spread_buckets_.end()};
}

std::vector<const OwnedBucket*> BucketTable::ListActiveBuckets(TimePoint now) const {
  std::erase_if(active_buckets_, [now](OwnedBucket* bucket) {
    bucket->is_active = bucket->write_rate.GetRatePerSecond(now) +
                            bucket->read_rate.GetRatePerSecond(now) +
                            bucket->sent_byte_rate.GetRatePerSecond(now) >=
                        kMinActiveRatePerSecond;
    return !bucket->is_active;
  });
  return {active_buckets_.begin(), active_buckets_.end()};
}

void BucketTable::SetLowBound(OwnedBucket& bucket, const std::string& low) {
  bounds_digest_ -= ComputeBucketDigest(bucket.descriptor);
  bucket.descriptor.range.low = low;
  bounds_digest_ += ComputeBucketDigest(bucket.descriptor);
}

void BucketTable::SetSlots(OwnedBucket& bucket, SlotMask slots) {
  bounds_digest_ -= ComputeBucketDigest(bucket.descriptor);
  bucket.descriptor.slots = slots;
  bounds_digest_ += ComputeBucketDigest(bucket.descriptor);
  if (slots.IsAll()) {
    spread_buckets_.erase(&bucket);
  } else {
    spread_buckets_.insert(&bucket);
  }
}

OwnedBucket& BucketTable::AddBucket(OwnedBucket bucket) {
  RP_CHECK(!bucket.descriptor.range.empty() && GetOverlapping(bucket.descriptor.range).empty());
  std::string high = bucket.descriptor.range.high;
  bound_bytes_ += CountBoundBytes(high);
  OwnedBucket& added = buckets_.emplace(std::move(high), std::move(bucket)).first->second;
  bounds_digest_ += ComputeBucketDigest(added.descriptor);
  if (!added.descriptor.slots.IsAll()) spread_buckets_.insert(&added);
  if (added.is_active) active_buckets_.insert(&added);
  return added;
}

void BucketTable::RemoveBuckets(const KeyRange& range) {
  const auto end = buckets_.upper_bound(range.high);
  for (auto entry = buckets_.upper_bound(range.low); entry != end; entry = buckets_.erase(entry)) {
    bound_bytes_ -= CountBoundBytes(entry->first);
    bounds_digest_ -= ComputeBucketDigest(entry->second.descriptor);
    spread_buckets_.erase(&entry->second);
    active_buckets_.erase(&entry->second);
  }
}

}  // namespace rpstore::bucket
