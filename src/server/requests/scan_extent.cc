#include "server/requests/scan_extent.h"

#include <algorithm>

#include "index/adjustment_builder.h"
#include "protocol/interval_counter.h"

namespace rpstore {
namespace {

constexpr std::size_t kMaxBucketsOfNarrowScan = 32;

KeyRange& GetRange(std::size_t index, bool reverse, std::vector<KeyRegion>& regions) {
  return regions[reverse ? regions.size() - 1 - index : index].range;
}

void KeepFirstRegions(std::size_t count, bool reverse, std::vector<KeyRegion>& regions) {
  if (reverse) regions.erase(regions.begin(), regions.end() - static_cast<std::ptrdiff_t>(count));
  regions.resize(count);
}

}  // namespace

void RemoveExcessRegions(bool reverse, std::vector<KeyRegion>& regions) {
  std::size_t count = 0;
  for (IntervalCounter counter; count < regions.size() && !counter.IsFull(); ++count)
    counter.AddInterval(GetRange(count, reverse, regions));
  KeepFirstRegions(count, reverse, regions);
}

void RemoveExcessBuckets(std::span<BucketGroup* const> groups, bool reverse,
                         std::vector<KeyRegion>& regions) {
  std::size_t count = 0;
  for (std::size_t bucket_count = 0;
       count < regions.size() && bucket_count < kMaxDescriptorsPerMessage; ++count) {
    KeyRange& range = GetRange(count, reverse, regions);
    const std::size_t max_count = kMaxDescriptorsPerMessage - bucket_count;
    for (const BucketGroup* group : groups) {
      const auto buckets = group->ListBuckets(range, max_count + 1, reverse);
      bucket_count += buckets.size();
      if (buckets.size() <= max_count) continue;
      const KeyRange& last = buckets[max_count - 1].range;
      (reverse ? range.low : range.high) = reverse ? last.low : last.high;
    }
  }
  KeepFirstRegions(count, reverse, regions);
}

bool IsScanWide(std::span<BucketGroup* const> groups, std::span<const KeyRegion> regions) {
  if (regions.size() > kMaxBucketsOfNarrowScan) return true;
  std::size_t bucket_count = 0;
  for (const KeyRegion& region : regions) {
    for (const BucketGroup* group : groups) {
      bucket_count +=
          group->ListBuckets(region.range, kMaxBucketsOfNarrowScan + 1, /*reverse=*/false).size();
      if (bucket_count > kMaxBucketsOfNarrowScan) return true;
    }
  }
  return false;
}

}  // namespace rpstore
