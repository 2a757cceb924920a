#include "routing/coverage_set.h"

namespace rpstore {

void CoverageSet::Add(const KeyRange& range) {
  if (range.empty()) return;
  KeyRange merged = range;
  auto interval = lows_by_high_.lower_bound(range.low);
  while (interval != lows_by_high_.end() && interval->second <= range.high) {
    if (interval->second < merged.low) merged.low = interval->second;
    if (interval->first > merged.high) merged.high = interval->first;
    interval = lows_by_high_.erase(interval);
  }
  lows_by_high_.emplace_hint(interval, std::move(merged.high), std::move(merged.low));
}

std::vector<KeyRange> CoverageSet::ListCovered(const KeyRange& range) const {
  std::vector<KeyRange> parts;
  if (range.empty()) return parts;
  for (auto interval = lows_by_high_.upper_bound(range.low);
       interval != lows_by_high_.end() && interval->second < range.high; ++interval) {
    parts.push_back({std::max(interval->second, range.low), std::min(interval->first, range.high)});
  }
  return parts;
}

std::vector<KeyRange> CoverageSet::ListGaps(const KeyRange& range) const {
  std::vector<KeyRange> gaps;
  std::string low = range.low;
  for (KeyRange& covered : ListCovered(range)) {
    if (low < covered.low) gaps.push_back({std::move(low), std::move(covered.low)});
    low = std::move(covered.high);
  }
  if (low < range.high) gaps.push_back({std::move(low), range.high});
  return gaps;
}

std::vector<KeyRange> CoalesceRanges(const std::vector<BucketDescriptor>& buckets) {
  CoverageSet keys;
  for (const BucketDescriptor& bucket : buckets) keys.Add(bucket.range);
  return keys.ListCovered(KeyRange::All());
}

}  // namespace rpstore
