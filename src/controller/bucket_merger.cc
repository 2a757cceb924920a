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

}  // namespace

void BucketMerger::RunRound() {
  const TimePoint now = context_.runtime.Now();
  if (now < next_round_time_) return;
  const std::uint64_t capacity_bytes = context_.membership.settings().bucket_capacity_bytes;
  // Retention empties long runs of buckets, which take several handoffs each to merge.
  const bool has_retention = context_.membership.settings().retention.has_value();
  next_round_time_ = now + (has_retention ? kRetentionRoundInterval : kRoundInterval);
  const Duration empty_idle_time = has_retention ? 0s : kEmptyBucketIdleTime;
  std::map<std::string, TimePoint> previous = std::exchange(stranded_since_, {});
  const std::set<std::string> previous_keys = std::exchange(mergeable_keys_, {});
  for (BucketGroup* group : context_.buckets.groups()) {
    if (!group->replica().IsLeader()) continue;
    const GroupId id = group->replica().group();
    const std::vector<BucketStats> buckets = group->ListBucketStats(KeyRange::All());
    for (std::string& key : placement::PlanMerges(buckets, capacity_bytes)) {
      mergeable_keys_.insert(key);
      if (mover_.IsMoveBound(key) || !previous_keys.contains(key)) continue;
      context_.runtime.HitProbe("placement.merge");
      group->MergeAt(std::move(key), [](const Status& /*status*/) {});
    }
    std::size_t handoff_count = 0;
    for (const KeyRange& range : placement::FindStrandedBuckets(buckets, capacity_bytes)) {
      const TimePoint since = previous.try_emplace(range.high, now).first->second;
      stranded_since_[range.high] = since;
      const bool is_empty = group->EstimateBytes(range) == 0;
      const Duration min_idle_time = is_empty ? empty_idle_time : kSmallBucketIdleTime;
      // If every bucket of a stranded run moved up at once, none would meet its neighbor.
      if (now - since >= min_idle_time && context_.runtime.random()() % 2 == 0 &&
          handoff_count++ < kMaxHandoffsPerRound) {
        mover_.MoveToOwner(placement::MoveReason::kBucketMerge, id, range, range.high);
      }
    }
  }
}

}  // namespace rpstore
