#include "index/move_log.h"

namespace rpstore {

void MoveLog::RecordEntries(std::span<const BucketDescriptor> entries, TimePoint now) {
  for (const BucketDescriptor& entry : entries) {
    const BucketDescriptor* previous =
        owners_.FindFirst(entry.range.low, entry.range.high, /*reverse=*/true, entry.slots);
    if (previous != nullptr && previous->epoch >= entry.epoch) continue;
    if (previous != nullptr && previous->group != entry.group) {
      if (moves_.size() == kMaxMoves) moves_.pop_back();
      moves_.emplace_front(now, entry);
    }
    owners_.Insert(entry);
  }
}

std::vector<BucketDescriptor> MoveLog::ListMoves(const KeyRange& range,
                                                 TimePoint start_time) const {
  std::vector<BucketDescriptor> buckets;
  for (const auto& [time, bucket] : moves_) {
    if (time < start_time) break;
    if (bucket.range.Overlaps(range)) buckets.push_back(bucket);
  }
  return buckets;
}

}  // namespace rpstore
