#include "bucket/state/group_state.h"

#include <algorithm>

namespace rpstore::bucket {

void GroupState::RaiseDeduplicationFloor(std::uint64_t floor_us) {
  deduplication.RaiseFloor(floor_us);
  if (deduplication.floor_us() <= writer_generation_end_us) return;
  writer_generation_end_us = deduplication.FindNewestSendTime();
  for (OwnedBucket& bucket : buckets.GetAll()) bucket.writers.StartGeneration();
}

bool GroupState::IsKeyPrepared(std::string_view key) const {
  return !incoming.empty() && IsAnyKeyPrepared(KeyRange::ForKey(key));
}

bool GroupState::IsAnyKeyPrepared(const KeyRange& range) const {
  return std::any_of(incoming.begin(), incoming.end(), [&](const auto& entry) {
    return entry.second.IsPrepared() && entry.second.range.Overlaps(range);
  });
}

WriteAccess GroupState::GetWriteAccess(const MutationView& mutation) const {
  if (mutation.kind != wire::Mutation::ERASE_RANGE) {
    if (const OwnedBucket* bucket = buckets.FindBucket(mutation.key)) {
      return bucket->frozen ? WriteAccess::kHeld : WriteAccess::kAllowed;
    }
    return IsKeyPrepared(mutation.key) ? WriteAccess::kHeld : WriteAccess::kMisdirected;
  }
  const KeyRange range = mutation.GetErasedRange();
  if (IsAnyKeyPrepared(range)) return WriteAccess::kHeld;
  if (!range.empty() && !buckets.IsOwned(range)) return WriteAccess::kMisdirected;
  for (const OwnedBucket& bucket : buckets.GetOverlapping(range)) {
    if (bucket.frozen) return WriteAccess::kHeld;
  }
  return WriteAccess::kAllowed;
}

}  // namespace rpstore::bucket
