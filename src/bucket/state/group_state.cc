#include "bucket/state/group_state.h"

#include <algorithm>

#include "bucket/state/block_mutation.h"

namespace rpstore::bucket {

void GroupState::RaiseDeduplicationFloor(std::uint64_t floor_us) {
  deduplication.RaiseFloor(floor_us);
  if (deduplication.floor_us() <= writer_generation_end_us) return;
  writer_generation_end_us = deduplication.FindNewestSendTime();
  for (OwnedBucket& bucket : buckets.GetAll()) bucket.writers.StartGeneration();
}

bool GroupState::IsAnyKeyPrepared(const KeyRange& range, SlotMask slots) const {
  return std::any_of(incoming.begin(), incoming.end(), [&](const auto& entry) {
    const KeyRegion& staged = entry.second.region;
    return entry.second.IsPrepared() && staged.slots.Overlaps(slots) &&
           staged.range.Overlaps(range);
  });
}

WriteAccess GroupState::GetWriteAccess(const MutationView& mutation) const {
  if (mutation.kind != wire::Mutation::ERASE_RANGE && !mutation.HasBlocks()) {
    if (const OwnedBucket* bucket = buckets.FindBucket(mutation.key)) {
      return bucket->IsWritable(mutation.key) ? WriteAccess::kAllowed : WriteAccess::kHeld;
    }
    const bool is_prepared = !incoming.empty() && IsAnyKeyPrepared(KeyRange::ForKey(mutation.key),
                                                                   SlotMask::ForKey(mutation.key));
    return is_prepared ? WriteAccess::kHeld : WriteAccess::kMisdirected;
  }
  const KeyRegion region =
      mutation.HasBlocks() ? GetBlockRegion(mutation) : mutation.GetErasedRegion();
  if (!mutation.HasBlocks() && IsAnyKeyPrepared(region.range, region.slots))
    return WriteAccess::kHeld;
  if (!region.empty() && !buckets.IsOwned(region.range, region.slots)) {
    return WriteAccess::kMisdirected;
  }
  for (const OwnedBucket& bucket : buckets.GetOverlapping(region.range)) {
    if (bucket.frozen_slots.Overlaps(region.slots)) return WriteAccess::kHeld;
  }
  return WriteAccess::kAllowed;
}

}  // namespace rpstore::bucket
