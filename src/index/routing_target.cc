#include "index/routing_target.h"

namespace rpstore {

SlotMask RoutingTarget::GetNeededSlots() const {
  const bool is_one_key = range == KeyRange::ForKey(range.low);
  return is_one_key && slots.Contains(range.low) ? SlotMask::ForKey(range.low) : slots;
}

bool RoutingTarget::StartsIn(const BucketDescriptor& bucket) const {
  const bool has_first_key = reverse
                                 ? bucket.range.low < range.high && range.high <= bucket.range.high
                                 : bucket.range.Contains(range.low);
  return has_first_key && (bucket.slots.IsAll() || bucket.slots.Overlaps(GetFirstSlot()));
}

const BucketDescriptor* RoutingTarget::FindNewestOwner(
    std::span<const BucketDescriptor> descriptors) const {
  const BucketDescriptor* newest = nullptr;
  for (const BucketDescriptor& descriptor : descriptors) {
    if (!StartsIn(descriptor)) continue;
    if (newest == nullptr || descriptor.epoch > newest->epoch) newest = &descriptor;
  }
  return newest;
}

}  // namespace rpstore
