#include "placement/move_planning.h"

#include <algorithm>
#include <utility>

namespace rpstore::placement {
namespace {

// What a handoff costs besides its data, in bytes of data.
constexpr double kHandoffCostBytes = 128 << 10;

// A number of bytes that grows with a range's load: `seconds` of its writes, plus `fixed_bytes`.
struct ByteAllowance {
  double fixed_bytes;
  double seconds;
  double GetBytes(double load) const { return fixed_bytes + seconds * kTypicalRecordBytes * load; }
};

// History below a hot spot moves with it up to this size. An urgent move takes more, so that it can
// carry many routes in one range.
constexpr ByteAllowance kHistoryAllowance{32 << 10, 1};
constexpr ByteAllowance kUrgentHistoryAllowance{256 << 10, 5};
// The largest move that is not urgent.
constexpr ByteAllowance kMoveAllowance{kHandoffCostBytes, 10};
constexpr std::size_t kMaxDataMovesPerRound = 4;
constexpr std::size_t kMaxBucketsPerMove = 2048;
constexpr std::size_t kMaxMergesPerRound = 256;
constexpr double kColdWritesPerSecond = 20;
constexpr double kIdleWritesPerSecond = 0.1;
constexpr std::uint64_t kNearlyEmptyDivisor = 16;

// Returns the maximal ranges made of adjacent buckets that may move.
std::vector<KeyRange> ListMovableSpans(const std::vector<BucketStats>& buckets, bool urgent) {
  std::vector<KeyRange> spans;
  for (const BucketStats& bucket : buckets) {
    if (bucket.in_handoff || (!urgent && bucket.time_since_arrival < kMoveHoldTime)) continue;
    const KeyRange& range = bucket.descriptor.range;
    if (spans.empty() || spans.back().high != range.low) spans.push_back(range);
    spans.back().high = range.high;
  }
  return spans;
}

// Divides a group's hot spots into ranges of about one part's load each, leaving out the history
// between them wherever that is large.
class LoadPartitioner {
 public:
  LoadPartitioner(const std::vector<BucketStats>& buckets, const std::vector<HotSpot>& spots,
                  const ShedGoal& goal, LoadSplit load_split, SizeEstimator estimate_bytes)
      : buckets_(buckets),
        spots_(spots),
        part_load_(std::max(goal.part_load, goal.load / kMaxMovesPerRound)),
        allowance_(goal.urgent ? kUrgentHistoryAllowance : kHistoryAllowance),
        load_split_(load_split),
        estimate_bytes_(estimate_bytes) {
    double load = 0;
    for (const HotSpot& spot : spots) load += spot.load;
    for (const BucketStats& bucket : buckets) mean_bytes_per_load_ += bucket.size_bytes / load;
  }

  std::vector<RangeMove> PartitionSpans(const std::vector<KeyRange>& spans) {
    auto spot = spots_.begin();
    for (const KeyRange& span : spans) {
      while (spot != spots_.end() && spot->cut_key < span.low) ++spot;
      const std::size_t old_part_count = parts_.size();
      for (; spot != spots_.end() && spot->cut_key < span.high; ++spot) {
        AddSpot(*spot, span, parts_.size() > old_part_count);
      }
      if (parts_.size() > old_part_count &&
          EstimateBytes({parts_.back().range.high, span.high}) <= allowance_.fixed_bytes) {
        parts_.back().range.high = span.high;
      }
    }
    return std::move(parts_);
  }

 private:
  std::uint64_t EstimateBytes(const KeyRange& range) const {
    return range.empty() ? 0 : estimate_bytes_(range);
  }

  void AddSpot(const HotSpot& spot, const KeyRange& span, bool span_has_part) {
    const KeyRange& bucket = FindBucketStats(buckets_, spot.cut_key)->descriptor.range;
    KeyRange range{span_has_part ? parts_.back().range.high : span.low,
                   std::min(spot.range.high, span.high)};
    // The load of a diffuse spot lies in the gap below it, unless that is a hot route's history.
    const double neighborhood_bytes = spot.diffuse ? 4 * mean_bytes_per_load_ * spot.load : 0;
    if (EstimateBytes({range.low, spot.cut_key}) >
        allowance_.GetBytes(spot.load) + neighborhood_bytes) {
      const bool cuts_tail = load_split_ == LoadSplit::kTail && !spot.diffuse;
      range.low = cuts_tail ? spot.cut_key : std::max(range.low, bucket.low);
    }
    const std::uint64_t size_bytes = EstimateBytes(range);
    if (span_has_part && parts_.back().range.high == range.low &&
        parts_.back().load + spot.load / 2 <= part_load_ &&
        parts_.back().size_bytes + size_bytes <= kMaxMoveBytes) {
      parts_.back().range.high = std::move(range.high);
      parts_.back().load += spot.load;
      parts_.back().size_bytes += size_bytes;
    } else {
      parts_.push_back({std::move(range), spot.load, size_bytes});
    }
  }

  const std::vector<BucketStats>& buckets_;
  const std::vector<HotSpot>& spots_;
  const double part_load_;
  const ByteAllowance allowance_;
  const LoadSplit load_split_;
  const SizeEstimator estimate_bytes_;
  double mean_bytes_per_load_ = 0;
  std::vector<RangeMove> parts_;
};

double GetLoadPerByte(const RangeMove& move) {
  return move.load / (move.size_bytes + kHandoffCostBytes);
}

bool AreAdjacent(const BucketStats& left, const BucketStats& right) {
  return left.descriptor.range.high == right.descriptor.range.low;
}

// Divides the buckets that may move into ranges of about `part_bytes` at most.
std::vector<RangeMove> PartitionBySize(const std::vector<BucketStats>& buckets,
                                       std::uint64_t part_bytes, bool only_cold) {
  std::vector<RangeMove> parts;
  std::size_t bucket_count = 0;  // Of the last part.
  for (const BucketStats& bucket : buckets) {
    const bool is_cold = bucket.time_since_arrival >= kMoveHoldTime && bucket.size_bytes > 0 &&
                         bucket.writes_per_second < kColdWritesPerSecond;
    if (bucket.in_handoff || (only_cold && !is_cold)) continue;
    const KeyRange& range = bucket.descriptor.range;
    if (parts.empty() || parts.back().range.high != range.low ||
        parts.back().size_bytes + bucket.size_bytes / 2 > part_bytes ||
        bucket_count == kMaxBucketsPerMove) {
      parts.push_back({range});
      bucket_count = 0;
    }
    parts.back().range.high = range.high;
    parts.back().load += bucket.writes_per_second;
    parts.back().size_bytes += bucket.size_bytes;
    ++bucket_count;
  }
  return parts;
}

}  // namespace

std::vector<RangeMove> PlanLoadMoves(const std::vector<BucketStats>& buckets,
                                     const std::vector<HotSpot>& spots, const ShedGoal& goal,
                                     LoadSplit load_split, SizeEstimator estimate_bytes) {
  if (spots.empty()) return {};
  const HotSpot& busiest = *std::max_element(
      spots.begin(), spots.end(),
      [](const HotSpot& left, const HotSpot& right) { return left.load < right.load; });
  std::vector<RangeMove> parts = LoadPartitioner(buckets, spots, goal, load_split, estimate_bytes)
                                     .PartitionSpans(ListMovableSpans(buckets, goal.urgent));
  std::stable_sort(parts.begin(), parts.end(), [](const RangeMove& left, const RangeMove& right) {
    return GetLoadPerByte(left) > GetLoadPerByte(right);
  });

  const bool spreads = goal.reason == MoveReason::kSpread;
  std::vector<RangeMove> moves;
  double remaining_load = goal.load;
  for (RangeMove& part : parts) {
    if (moves.size() == kMaxMovesPerRound || remaining_load <= 0) break;
    const bool affordable = goal.urgent || load_split == LoadSplit::kMedian ||
                            part.size_bytes <= kMoveAllowance.GetBytes(part.load);
    if (!affordable || part.load < goal.part_load / 8) continue;
    if (spreads && (part.range.Contains(busiest.cut_key) || part.load / 2 > remaining_load)) {
      continue;
    }
    remaining_load -= part.load;
    moves.push_back(std::move(part));
  }
  return moves;
}

std::vector<RangeMove> PlanDataMoves(const std::vector<BucketStats>& buckets,
                                     const ShedGoal& goal) {
  const bool evacuates = goal.reason == MoveReason::kEvacuate;
  std::vector<RangeMove> parts = PartitionBySize(
      buckets, std::min(goal.size_bytes / kMaxDataMovesPerRound, kMaxMoveBytes), !evacuates);
  std::stable_sort(parts.begin(), parts.end(), [](const RangeMove& left, const RangeMove& right) {
    return left.size_bytes > right.size_bytes;
  });
  std::vector<RangeMove> moves;
  std::uint64_t total_bytes = 0;
  for (RangeMove& part : parts) {
    if (moves.size() == (evacuates ? kMaxMovesPerRound : kMaxDataMovesPerRound)) break;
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
  std::vector<KeyRange> ranges;
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    const BucketStats& bucket = buckets[index];
    const bool has_neighbor =
        (index > 0 && AreAdjacent(buckets[index - 1], bucket)) ||
        (index + 1 < buckets.size() && AreAdjacent(bucket, buckets[index + 1]));
    if (!has_neighbor && !bucket.in_handoff && bucket.time_since_arrival >= kMoveHoldTime &&
        bucket.size_bytes < capacity_bytes / kNearlyEmptyDivisor &&
        bucket.writes_per_second < kIdleWritesPerSecond && bucket.reads_per_second < 1 &&
        bucket.descriptor.range.high != GetEndKey()) {
      ranges.push_back(bucket.descriptor.range);
    }
  }
  return ranges;
}

}  // namespace rpstore::placement
