#include "placement/move_planning.h"

#include <algorithm>
#include <utility>

#include "placement/hot_spots.h"

namespace rpstore::placement {
namespace {

constexpr std::size_t kMaxUnpacedMovesPerRound = 8;
constexpr std::size_t kMaxDataMovesPerRound = 4;
constexpr std::size_t kMaxBucketsPerMove = 2048;
constexpr std::size_t kMaxMergesPerRound = 256;
constexpr double kColdWritesPerSecond = 20;
constexpr double kIdleWritesPerSecond = 0.1;
constexpr std::uint64_t kNearlyEmptyDivisor = 16;
// In a young file every bucket is nearly empty, and merging them would undo the spreading.
constexpr std::uint64_t kNegligibleShareDivisor = 64;

// Divides the buckets that may move into ranges that one handoff can take.
std::vector<RangeMove> PartitionBySize(const std::vector<BucketStats>& buckets,
                                       const ShedGoal& goal) {
  const std::uint64_t part_bytes = std::min(goal.size_bytes / kMaxDataMovesPerRound, kMaxMoveBytes);
  const bool only_cold = goal.reason != MoveReason::kEvacuate;
  std::vector<RangeMove> parts;
  std::size_t bucket_count = 0;  // Of the last part.
  for (const BucketStats& bucket : buckets) {
    // A bucket that has just split off a tail still receives late uploads and the scans of that
    // tail.
    const bool is_cold =
        std::min(bucket.time_since_arrival, bucket.time_since_split) >= goal.GetHoldTime() &&
        bucket.size_bytes > 0 && bucket.writes_per_second < kColdWritesPerSecond;
    if (bucket.in_handoff || (only_cold && !is_cold)) continue;
    const KeyRange& range = bucket.descriptor.range;
    if (parts.empty() || parts.back().range.high != range.low ||
        parts.back().size_bytes + bucket.size_bytes / 2 > part_bytes ||
        bucket_count == kMaxBucketsPerMove) {
      parts.push_back({range});
      bucket_count = 0;
    }
    parts.back().range.high = range.high;
    parts.back().rates.Add(
        {bucket.writes_per_second, bucket.reads_per_second, bucket.sent_bytes_per_second});
    parts.back().size_bytes += bucket.size_bytes;
    ++bucket_count;
  }
  return parts;
}

}  // namespace

std::vector<RangeMove> PlanDataMoves(const std::vector<BucketStats>& buckets,
                                     const ShedGoal& goal) {
  const bool evacuates = goal.reason == MoveReason::kEvacuate;
  std::vector<RangeMove> parts = PartitionBySize(buckets, goal);
  std::stable_sort(parts.begin(), parts.end(), [](const RangeMove& left, const RangeMove& right) {
    return left.size_bytes > right.size_bytes;
  });
  std::vector<RangeMove> moves;
  std::uint64_t total_bytes = 0;
  for (RangeMove& part : parts) {
    if (moves.size() ==
        (evacuates || goal.urgent ? kMaxUnpacedMovesPerRound : kMaxDataMovesPerRound))
      break;
    if (!evacuates && total_bytes + part.size_bytes / 2 > goal.size_bytes) continue;
    total_bytes += part.size_bytes;
    moves.push_back(std::move(part));
  }
  return moves;
}

std::vector<std::string> PlanMerges(const std::vector<BucketStats>& buckets,
                                    std::uint64_t capacity_bytes) {
  std::vector<std::string> keys;
  // The size of the previous bucket after the merges planned so far.
  std::uint64_t left_bytes = buckets.empty() ? 0 : buckets[0].size_bytes;
  for (std::size_t index = 1; index < buckets.size() && keys.size() < kMaxMergesPerRound; ++index) {
    const BucketStats& left = buckets[index - 1];
    const BucketStats& right = buckets[index];
    const bool nearly_empty =
        std::min(left_bytes, right.size_bytes) < capacity_bytes / kNearlyEmptyDivisor;
    const std::uint64_t max_bytes = nearly_empty ? capacity_bytes * 3 / 4 : capacity_bytes / 2;
    if (AreAdjacent(left, right) && !left.in_handoff && !right.in_handoff &&
        left_bytes + right.size_bytes < max_bytes) {
      keys.push_back(right.descriptor.range.low);
      left_bytes += right.size_bytes;
    } else {
      left_bytes = right.size_bytes;
    }
  }
  return keys;
}

std::vector<KeyRange> FindStrandedBuckets(const std::vector<BucketStats>& buckets,
                                          std::uint64_t capacity_bytes) {
  std::uint64_t group_bytes = 0;
  for (const BucketStats& bucket : buckets) group_bytes += bucket.size_bytes;
  const std::uint64_t max_bytes =
      std::min(capacity_bytes / kNearlyEmptyDivisor, group_bytes / kNegligibleShareDivisor);
  std::vector<KeyRange> ranges;
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    const BucketStats& bucket = buckets[index];
    const bool has_neighbor =
        (index > 0 && AreAdjacent(buckets[index - 1], bucket)) ||
        (index + 1 < buckets.size() && AreAdjacent(bucket, buckets[index + 1]));
    if (!has_neighbor && !bucket.in_handoff && bucket.time_since_arrival >= kMoveHoldTime &&
        bucket.size_bytes <= max_bytes && bucket.writes_per_second < kIdleWritesPerSecond &&
        bucket.reads_per_second < 1 && bucket.descriptor.range.high != GetEndKey()) {
      ranges.push_back(bucket.descriptor.range);
    }
  }
  return ranges;
}

}  // namespace rpstore::placement
