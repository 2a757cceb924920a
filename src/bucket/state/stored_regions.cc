#include "bucket/state/stored_regions.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "routing/coverage_set.h"

namespace rpstore::bucket {
namespace {

// `predicate` takes a range and its slots.
template <typename Predicate>
bool HasUnownedRegion(const GroupState& state, Predicate predicate) {
  for (const auto& [id, handoff] : state.incoming) {
    if (predicate(handoff.region.range, handoff.region.slots)) return true;
  }
  for (const auto& [attempt, handoff] : state.outgoing) {
    if (handoff.phase != OutgoingHandoff::Phase::kCommitted) continue;
    if (predicate(handoff.region.range, handoff.region.slots)) return true;
  }
  return absl::c_any_of(state.withheld.buckets(), [&](const BucketDescriptor& bucket) {
    return predicate(bucket.range, bucket.slots);
  });
}

void RemoveBoundaryIfUnused(GroupState& state, const std::string& key) {
  const auto has_bound = [&](const KeyRange& range, SlotMask /*slots*/) {
    return range.low == key || range.high == key;
  };
  if (state.buckets.IsBucketBound(key) || HasUnownedRegion(state, has_bound)) return;
  state.store->RemoveBoundary(key);
}

bool AreOtherSlotsStored(const GroupState& state, const KeyRegion& region) {
  return !region.slots.IsAll() && IsAnyKeyStored(state, region.range, ~region.slots);
}

}  // namespace

bool IsAnyKeyStored(const GroupState& state, const KeyRange& range, SlotMask slots) {
  for (const OwnedBucket& bucket : state.buckets.GetOverlapping(range)) {
    if (bucket.descriptor.slots.Overlaps(slots)) return true;
  }
  return HasUnownedRegion(state, [&](const KeyRange& stored_range, SlotMask stored_slots) {
    return stored_slots.Overlaps(slots) && stored_range.Overlaps(range);
  });
}

std::vector<KeyRegion> ListCompleteRegions(const GroupState& state) {
  CoverageSet regions;
  const auto add_region = [&regions](const KeyRange& range, SlotMask slots) {
    regions.Add(range, slots);
    return false;
  };
  for (const OwnedBucket& bucket : state.buckets.GetAll()) {
    add_region(bucket.descriptor.range, bucket.descriptor.slots);
  }
  HasUnownedRegion(state, add_region);
  for (const auto& [id, handoff] : state.incoming) {
    if (!handoff.IsPrepared()) regions.Remove(handoff.region.range, handoff.region.slots);
  }
  return regions.ListCoveredRegions({KeyRange::All()});
}

std::shared_ptr<RangeSnapshot> PinRegion(const GroupState& state, const KeyRegion& region) {
  return state.store->PinRegion(
      region.range, AreOtherSlotsStored(state, region) ? region.slots : SlotMask::All());
}

void EraseRecords(GroupState& state, const KeyRegion& region) {
  AreOtherSlotsStored(state, region) ? state.store->EraseSlots(region)
                                     : state.store->EraseRange(region.range);
}

void DeleteRegion(GroupState& state, const KeyRegion& region,
                  const std::vector<BucketDescriptor>& buckets) {
  RP_CHECK(!IsAnyKeyStored(state, region.range, region.slots));
  EraseRecords(state, region);
  for (const BucketDescriptor& bucket : buckets) RemoveBoundaryIfUnused(state, bucket.range.low);
  RemoveBoundaryIfUnused(state, region.range.low);
  RemoveBoundaryIfUnused(state, region.range.high);
}

}  // namespace rpstore::bucket
