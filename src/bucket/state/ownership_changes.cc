#include "bucket/state/ownership_changes.h"

#include <algorithm>

#include "bucket/state/source_commands.h"
#include "routing/coverage_set.h"

namespace rpstore::bucket {
namespace {

void CutAtBounds(GroupState& state, const KeyRange& range) {
  CutBucket(state, range.low);
  CutBucket(state, range.high);
}

void AddReceivedBucket(ApplyContext& context, const BucketDescriptor& received) {
  GroupState& state = context.state;
  CutAtBounds(state, received.range);
  CoverageSet gathered;
  for (OwnedBucket& bucket : state.buckets.GetOverlapping(received.range)) {
    if (bucket.attempt != 0) {
      // Its target would get an epoch that does not exceed the new one.
      SetHandoffPhase(state, bucket.attempt, OutgoingHandoff::Phase::kAborted);
      context.runtime.HitProbe("handoff.aborted_by_gather");
    }
    state.buckets.SetSlots(bucket, bucket.descriptor.slots | received.slots);
    bucket.descriptor.epoch = std::max(bucket.descriptor.epoch + 1, received.epoch);
    gathered.Add(bucket.descriptor.range);
    context.runtime.HitProbe("handoff.slots_gathered");
  }
  for (const KeyRange& range : gathered.ListGaps(received.range)) {
    state.buckets.AddBucket({.descriptor = {range, received.epoch, state.group, received.slots},
                             .writers = WriterFilter::CreateEmpty()});
  }
}

}  // namespace

void CutBucket(GroupState& state, const std::string& key) {
  state.store->AddBoundary(key);
  OwnedBucket* right = state.buckets.FindBucketAt(key);
  if (right == nullptr || right->descriptor.range.low == key) return;
  right->write_rate.Scale(0.5);
  right->read_rate = right->sent_byte_rate = {};  // Usually nearly all reads belong to one part.
  right->size_check_pending = false;
  OwnedBucket left = *right;
  left.descriptor.range.high = key;
  left.descriptor.range.high.shrink_to_fit();  // The previous bound may be the 1 KiB end key.
  state.buckets.SetLowBound(*right, key);
  left.removals.ClipTo(left.descriptor.range);
  right->removals.ClipTo(right->descriptor.range);
  state.buckets.AddBucket(std::move(left));
}

void AddReceivedBuckets(ApplyContext& context, const std::vector<BucketDescriptor>& buckets,
                        const WriterFilter& writers) {
  for (const BucketDescriptor& received : buckets) AddReceivedBucket(context, received);
  std::vector<BucketDescriptor> results;
  for (const KeyRegion& region : CoalesceRegions(buckets)) {
    for (OwnedBucket& bucket : context.state.buckets.GetOverlapping(region.range)) {
      bucket.writers.Merge(writers);
      bucket.arrival_time = context.runtime.Now();
      results.push_back(bucket.descriptor);
    }
  }
  context.state.has_owned_keys = true;
  context.received_buckets = buckets;
  context.SetEvent(BucketEvent::Kind::kReceived, std::move(results));
}

void RemoveOwnedRegion(GroupState& state, const KeyRegion& region) {
  CutAtBounds(state, region.range);
  std::vector<KeyRange> emptied_ranges;
  for (OwnedBucket& bucket : state.buckets.GetOverlapping(region.range)) {
    const SlotMask slots = bucket.descriptor.slots;
    const double kept_fraction = static_cast<double>((slots - region.slots).size()) / slots.size();
    bucket.write_rate.Scale(kept_fraction);
    bucket.sent_byte_rate.Scale(kept_fraction);
    state.buckets.SetSlots(bucket, slots - region.slots);
    if (bucket.descriptor.slots.empty()) emptied_ranges.push_back(bucket.descriptor.range);
  }
  for (const KeyRange& range : emptied_ranges) state.buckets.RemoveBuckets(range);
}

}  // namespace rpstore::bucket
