#include "simulation/simulator/bucket_shuffler.h"

#include <algorithm>

namespace rpstore {

void BucketShuffler::Start(Duration duration, Duration mean_gap) {
  const Duration gap(random_.DrawIndex(2 * mean_gap.count()));
  if (gap >= duration) return;
  cluster_.world().ScheduleAction(gap, [this, duration, mean_gap, gap] {
    if (const Node* node = cluster_.node(random_.DrawIndex(cluster_.node_count()))) {
      node->context().runtime.Post([this, node] { ShuffleOneBucket(node->context()); });
    }
    Start(duration - gap, mean_gap);
  });
}

SlotMask BucketShuffler::DrawSlots(SlotMask owned_slots) {
  if (!random_.DrawBoolean(spread_probability_)) return SlotMask::All();
  if (random_.DrawBoolean()) return SlotMask(random_.engine()());
  return owned_slots.GetLowest(
      random_.DrawOneOf({1, owned_slots.size() / 2, owned_slots.size() - 1}));
}

void BucketShuffler::ShuffleOneBucket(const NodeContext& node) {
  std::vector<BucketGroup*> groups = node.buckets.groups();
  std::erase_if(groups, [](BucketGroup* group) {
    return !group->replica().IsLeader() || group->GetBucketCount() == 0;
  });
  const auto& routes = node.membership.groups();
  if (groups.empty() || routes.empty()) return;
  BucketGroup& group = *groups[random_.DrawIndex(groups.size())];
  const std::vector<BucketDescriptor> buckets =
      group.ListBuckets(KeyRange::All(), SIZE_MAX, /*reverse=*/false);
  const std::size_t index = random_.DrawIndex(buckets.size());
  KeyRange range = buckets[index].range;
  const auto ignore_status = [](const Status&) {};

  if (random_.DrawBoolean(0.15)) return group.MergeAt(range.high, ignore_status);
  if (random_.DrawBoolean(0.2)) {
    const std::vector<SampledKey> keys = group.SampleRecentKeys();
    if (!keys.empty()) group.SplitAt(keys[random_.DrawIndex(keys.size())].key, ignore_status);
    return;
  }
  // The next bucket need not be adjacent, in which case the handoff must be refused.
  if (random_.DrawBoolean(0.2))
    range.high = buckets[std::min(index + 1, buckets.size() - 1)].range.high;
  const auto target =
      std::next(routes.begin(), static_cast<std::ptrdiff_t>(random_.DrawIndex(routes.size())));
  group.HandOff(std::move(range), DrawSlots(buckets[index].slots), target->second, ignore_status);
}

}  // namespace rpstore
