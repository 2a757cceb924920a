#include "controller/bucket_scatterer.h"

#include <algorithm>
#include <vector>

namespace rpstore {
namespace {

constexpr std::size_t kMaxQueuedBuckets = 4096;
constexpr std::size_t kMaxConcurrentHandoffs = 16;
// Two choices even out the data, and stale load samples do not send all of it to one group.
constexpr std::size_t kSampledGroups = 2;

// A split attributes half of the bucket's write rate to `right_half`, although a tail takes it all.
bool ShouldHoldRightHalf(const BucketStats& right_half) {
  const bool is_hot = 2 * right_half.writes_per_second > placement::kMinHotTailWritesPerSecond;
  return right_half.time_since_arrival <
         (is_hot ? placement::kHotTailHoldTime : placement::kMoveHoldTime);
}

}  // namespace

BucketScatterer::BucketScatterer(ControllerContext& context, RangeMover& mover)
    : context_(context), mover_(mover) {
  context_.buckets.AddListener(
      context_.Guard([this](const BucketEvent& event) { HandleEvent(event); }));
}

void BucketScatterer::HandleEvent(const BucketEvent& event) {
  if (context_.membership.settings().placement != PlacementPolicy::kScatter) return;
  const BucketGroup* group = context_.FindLedGroup(event.group);
  if (group == nullptr || event.buckets.size() < 2) return;
  if (event.kind == BucketEvent::Kind::kSplit) {
    const std::string& right = event.buckets.back().range.low;
    const std::vector<BucketStats> stats = group->ListBucketStats(KeyRange::ForKey(right));
    const bool holds_right = !stats.empty() && ShouldHoldRightHalf(stats[0]);
    if (!holds_right || !EnqueueBucket({event.group, event.buckets.front().range.low})) {
      EnqueueBucket({event.group, right});
    }
  } else if (event.kind == BucketEvent::Kind::kReceived) {
    // The range split while it was moving, and those splits have not handed anything off yet.
    for (std::size_t index = 0; index + 1 < event.buckets.size(); ++index) {
      EnqueueBucket({event.group, event.buckets[index].range.low});
    }
  }
  StartHandoffs();
}

bool BucketScatterer::EnqueueBucket(BucketReference bucket) {
  if (std::find(queue_.rbegin(), queue_.rend(), bucket) != queue_.rend()) return false;
  if (queue_.size() == kMaxQueuedBuckets) queue_.pop_front();
  queue_.push_back(std::move(bucket));
  return true;
}

void BucketScatterer::StartHandoffs() {
  while (!queue_.empty() && handoff_count_ < kMaxConcurrentHandoffs) {
    const BucketReference bucket = std::move(queue_.front());
    queue_.pop_front();
    StartHandoff(bucket.first, bucket.second);
  }
}

void BucketScatterer::StartHandoff(GroupId source, const std::string& key) {
  BucketGroup* group = context_.FindLedGroup(source);
  if (group == nullptr) return;
  const std::vector<BucketStats> stats = group->ListBucketStats(KeyRange::ForKey(key));
  if (stats.empty() || stats[0].in_handoff) return;
  const std::vector<const GroupRoute*> targets = placement::SampleTargets(
      context_.membership.nodes(), context_.membership.groups(), context_.GetTopology(),
      group->replica().GetRoute(), placement::MoveReason::kScatter, kSampledGroups,
      context_.runtime.random());
  if (targets.empty()) return;
  const placement::LoadModel model(context_.membership.nodes(), context_.GetMeans());
  const auto score_target = [&model](const GroupRoute* target) {
    return placement::ScoreTarget(model, *target, placement::MoveReason::kScatter);
  };
  const GroupRoute* best = score_target(targets.front()) <= score_target(targets.back())
                               ? targets.front()
                               : targets.back();
  ++handoff_count_;
  mover_.MoveRange(placement::MoveReason::kScatter, source, {stats[0].descriptor.range},
                   best->group, [this](const Status& /*status*/) {
                     --handoff_count_;
                     context_.runtime.Post(context_.Guard([this] { StartHandoffs(); }));
                   });
}

}  // namespace rpstore
