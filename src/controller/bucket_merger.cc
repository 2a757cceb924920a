#include "controller/bucket_merger.h"

#include <utility>
#include <vector>

#include "placement/move_planning.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundInterval = 5s;
constexpr Duration kRetentionRoundInterval = 2s;
constexpr Duration kEmptyBucketIdleTime = 30s;
// A bucket with records may be a tail whose writers only pause.
constexpr Duration kSmallBucketIdleTime = 1h;
constexpr std::size_t kMaxHandoffsPerRound = 16;
constexpr std::size_t kMaxBucketsPerRound = 2048;  // Of one group. Bounds the event loop's delay.

}  // namespace

void BucketMerger::RunRound() {
  const TimePoint now = context_.runtime.Now();
  if (now < next_round_time_) return;
  // Retention empties long runs of buckets, which take several handoffs each to merge.
  next_round_time_ =
      now + (context_.membership.settings().retention ? kRetentionRoundInterval : kRoundInterval);
  std::map<GroupId, Sweep> previous_sweeps = std::exchange(sweeps_, {});
  for (BucketGroup* group : context_.buckets.groups()) {
    if (!group->replica().IsLeader()) continue;
    const GroupId id = group->replica().group();
    ContinueSweep(*group, sweeps_[id] = std::move(previous_sweeps[id]));
  }
}

void BucketMerger::ContinueSweep(BucketGroup& group, Sweep& sweep) {
  const TimePoint now = context_.runtime.Now();
  const auto& settings = context_.membership.settings();
  if (sweep.next_key.empty()) sweep.previous = std::exchange(sweep.current, {});
  KeyRange range{std::exchange(sweep.next_key, {}), GetEndKey()};
  const std::vector<BucketDescriptor> batch =
      group.ListBuckets(range, kMaxBucketsPerRound, /*reverse=*/false);
  if (batch.size() == kMaxBucketsPerRound) {
    // Batches share two buckets, so that one of them has both neighbors of each.
    range.high = batch.back().range.high;
    sweep.next_key = batch[batch.size() - 2].range.low;
  }
  const std::vector<BucketStats> buckets = group.ListBucketStats(range);
  for (std::string& key : placement::PlanMerges(buckets, settings.bucket_capacity_bytes)) {
    sweep.current.mergeable_keys.insert(key);
    if (mover_.IsMoveBound(key) || !sweep.previous.mergeable_keys.contains(key)) continue;
    context_.runtime.HitProbe("placement.merge");
    group.MergeAt(std::move(key), [](const Status& /*status*/) {});
  }
  const Duration empty_idle_time = settings.retention ? 0s : kEmptyBucketIdleTime;
  std::size_t handoff_count = 0;
  for (const KeyRange& stranded :
       placement::FindStrandedBuckets(buckets, settings.bucket_capacity_bytes)) {
    const bool has_unlisted_neighbor =
        stranded.high == range.high || (!range.low.empty() && stranded.low <= range.low);
    if (has_unlisted_neighbor) continue;
    const TimePoint since =
        sweep.previous.stranded_since.try_emplace(stranded.high, now).first->second;
    sweep.current.stranded_since[stranded.high] = since;
    const bool is_empty = group.EstimateBytes(stranded) == 0;
    const Duration min_idle_time = is_empty ? empty_idle_time : kSmallBucketIdleTime;
    // If every bucket of a stranded run moved up at once, none would meet its neighbor.
    if (now - since >= min_idle_time && context_.runtime.random()() % 2 == 0 &&
        handoff_count++ < kMaxHandoffsPerRound) {
      mover_.MoveToOwner(placement::MoveReason::kBucketMerge, group.replica().group(), stranded,
                         stranded.high);
    }
  }
}

}  // namespace rpstore
