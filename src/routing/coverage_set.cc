#include "routing/coverage_set.h"

namespace rpstore {
namespace {

std::vector<KeyRange> ExtractRanges(std::vector<KeyRegion> regions) {
  std::vector<KeyRange> ranges;
  ranges.reserve(regions.size());
  for (KeyRegion& region : regions) ranges.push_back(std::move(region.range));
  return ranges;
}

}  // namespace

SlotMask CoverageSet::GetSlotsBefore(Steps::const_iterator step) const {
  return step == steps_.begin() ? SlotMask::None() : std::prev(step)->second;
}

void CoverageSet::Update(const KeyRange& range, SlotMask added, SlotMask removed) {
  if (range.empty()) return;
  const auto insert_step = [this](const std::string& key) {
    const auto next = steps_.lower_bound(key);
    return steps_.try_emplace(next, key, GetSlotsBefore(next));
  };
  const auto last = insert_step(range.high);
  for (auto step = insert_step(range.low); step != last;) {
    step->second = (step->second | added) - removed;
    step = step->second == GetSlotsBefore(step) ? steps_.erase(step) : std::next(step);
  }
  if (last->second == GetSlotsBefore(last)) steps_.erase(last);
}

void CoverageSet::Add(const KeyRange& range, SlotMask slots) {
  Update(range, slots, SlotMask::None());
}

void CoverageSet::Remove(const KeyRange& range, SlotMask slots) {
  Update(range, SlotMask::None(), slots);
}

template <typename Select>
std::vector<KeyRegion> CoverageSet::ListRegions(const KeyRange& range, Select select) const {
  std::vector<KeyRegion> parts;
  if (range.empty()) return parts;
  const std::string* low = &range.low;
  for (auto step = steps_.upper_bound(range.low);; ++step) {
    const bool is_last = step == steps_.end() || step->first >= range.high;
    const std::string& high = is_last ? range.high : step->first;
    const SlotMask slots = select(GetSlotsBefore(step));
    if (!parts.empty() && parts.back().slots == slots && parts.back().range.high == *low) {
      parts.back().range.high = high;
    } else if (!slots.empty()) {
      parts.push_back({{*low, high}, slots});
    }
    if (is_last) return parts;
    low = &high;
  }
}

std::vector<KeyRegion> CoverageSet::ListCoveredRegions(const KeyRegion& region) const {
  return ListRegions(region.range, [&](SlotMask covered) { return region.slots & covered; });
}

std::vector<KeyRegion> CoverageSet::ListGapRegions(const KeyRegion& region) const {
  return ListRegions(region.range, [&](SlotMask covered) { return region.slots - covered; });
}

std::vector<KeyRange> CoverageSet::ListCovered(const KeyRange& range) const {
  return ExtractRanges(ListRegions(
      range, [](SlotMask covered) { return covered.IsAll() ? covered : SlotMask::None(); }));
}

std::vector<KeyRange> CoverageSet::ListGaps(const KeyRange& range) const {
  return ExtractRanges(ListRegions(range, [](SlotMask covered) {
    return covered.IsAll() ? SlotMask::None() : SlotMask::All();
  }));
}

std::vector<KeyRegion> CoalesceRegions(const std::vector<BucketDescriptor>& buckets) {
  CoverageSet keys;
  for (const BucketDescriptor& bucket : buckets) keys.Add(bucket.range, bucket.slots);
  return keys.ListCoveredRegions({KeyRange::All()});
}

}  // namespace rpstore
