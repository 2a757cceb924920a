#include "server/requests/scattered_range.h"

#include <absl/algorithm/container.h>

namespace rpstore {
namespace {

constexpr std::size_t kMaxGaps = 4;
constexpr std::size_t kMaxInspectedBucketsPerGroup = 32;

// Returns the gaps between the first buckets of `groups` in `range`, in ascending order.
std::vector<KeyRange> ListLeadingGaps(std::span<BucketGroup* const> groups, KeyRange range,
                                      bool reverse) {
  std::vector<KeyRange> owned;
  for (const BucketGroup* group : groups) {
    auto buckets = group->ListBuckets(range, kMaxInspectedBucketsPerGroup, reverse);
    if (buckets.size() == kMaxInspectedBucketsPerGroup) {
      const KeyRange& last = buckets.back().range;
      range = range.Intersect(reverse ? KeyRange{last.low, range.high}
                                      : KeyRange{range.low, last.high});
    }
    for (BucketDescriptor& bucket : buckets) owned.push_back(std::move(bucket.range));
  }
  absl::c_sort(owned,
               [](const KeyRange& left, const KeyRange& right) { return left.low < right.low; });
  std::vector<KeyRange> gaps;
  for (std::size_t index = 1; index < owned.size(); ++index) {
    KeyRange gap{owned[index - 1].high, owned[index].low};
    if (!gap.empty() && range.Covers(gap)) gaps.push_back(std::move(gap));
  }
  return gaps;
}

}  // namespace

std::optional<KeyRange> CutScatteredRange(std::span<BucketGroup* const> groups, bool reverse,
                                          KeyRange& interval) {
  const std::vector<KeyRange> gaps = ListLeadingGaps(groups, interval, reverse);
  if (gaps.size() <= kMaxGaps) return std::nullopt;
  KeyRange removed = interval;
  if (reverse) {
    interval.low = removed.high = gaps.back().high;
  } else {
    interval.high = removed.low = gaps.front().low;
  }
  return removed;
}

}  // namespace rpstore
