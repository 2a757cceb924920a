#include "bucket/state/repair_commands.h"

#include <spdlog/spdlog.h>

#include "bucket/state/ownership_changes.h"
#include "bucket/state/stored_regions.h"

namespace rpstore::bucket {

Status ApplyAdopt(ApplyContext& context, const BucketDescriptor& descriptor) {
  GroupState& state = context.state;
  if (descriptor.group != state.group || descriptor.GetRegion().empty() || state.retired ||
      IsAnyKeyStored(state, descriptor.range, descriptor.slots)) {
    return {StatusCode::kInvalidArgument, "the group is retired, or stores a part of the range"};
  }
  AddReceivedBuckets(context, {descriptor});
  spdlog::warn("group {:016x} adopts {}, which had no owner", ToInteger(state.group),
               descriptor.GetRegion().ToString());
  return Status::Ok();
}

Status ApplyRelease(ApplyContext& context, const BucketDescriptor& part) {
  GroupState& state = context.state;
  const KeyRegion region = part.GetRegion();
  const OwnedBucket* bucket = state.buckets.FindBucketAt(part.range.low);
  if (bucket == nullptr || region.empty() || !bucket->descriptor.GetRegion().Covers(region) ||
      bucket->descriptor.epoch != part.epoch || bucket->attempt != 0) {
    return {StatusCode::kMisdirected, "the bucket has changed, or is in a handoff"};
  }
  RemoveOwnedRegion(state, region);
  DeleteRegion(state, region, {});
  spdlog::warn("group {:016x} deletes {}, which another group owns too", ToInteger(state.group),
               region.ToString());
  return Status::Ok();
}

}  // namespace rpstore::bucket
