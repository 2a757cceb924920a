#include "placement/load_partitioning.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "rpstore/limits.h"

namespace rpstore::placement {
namespace {

// A sweep has few clients, so a move costs few forwards.
constexpr Duration kSweepHoldTime = std::chrono::milliseconds(500);
// What a handoff costs besides its data, in bytes of data.
constexpr double kHandoffCostBytes = 128 << 10;
// Reads justify copying a range only beyond this rate, which the scans of a live tail do not cause
// in the buckets that they pass through on their way to it.
constexpr double kMinReadsPerSecondToCopy = 10;
constexpr double kCopiedBytesPerRead = 1 << 20;
// A move costs each client of the range a forward, and a rarely used entry stays stale for long.
constexpr double kMinWorthwhileLoad = 70;
// Only a tail above this fraction of the mean node load can be hot.
constexpr double kMinHotTailLoadFraction = 0.75;
constexpr std::size_t kMaxSliceCount = 32;
constexpr std::size_t kMinSamplesPerSlice = 28;
constexpr int kWeightLimitIterations = 8;
constexpr std::size_t kMaxMovesPerSlice = 2;

// A number of bytes that grows with a range's traffic: `seconds` of it, plus `fixed_bytes`.
struct ByteAllowance {
  double fixed_bytes;
  double seconds;
  double GetBytes(const RequestRates& rates, double bytes_per_write = kTypicalRecordBytes) const {
    return fixed_bytes +
           seconds * (bytes_per_write * rates.writes_per_second + rates.sent_bytes_per_second) +
           kCopiedBytesPerRead * std::max(0.0, rates.reads_per_second - kMinReadsPerSecondToCopy);
  }
};

// History below a hot spot moves with it up to this size. An urgent move takes more, so that it can
// carry many routes in one range.
constexpr ByteAllowance kHistoryAllowance{32 << 10, 1};
constexpr ByteAllowance kUrgentHistoryAllowance{256 << 10, 3};
constexpr ByteAllowance kDivisionHistoryAllowance{256 << 10, 30};
// An urgent rotation may follow a stay of kUrgentHoldTime. With small records, all of that stay
// would fit into kHistoryAllowance.
constexpr ByteAllowance kUrgentRotationHistoryAllowance{32 << 10, 0.25};
// Covers the records that a sweep has written above its newest sampled key.
constexpr ByteAllowance kSweepAllowance{64 << 10, 0.1};
// The largest move. Each second for which a goal has lasted adds kAllowanceGrowth seconds.
constexpr ByteAllowance kMoveAllowance{kHandoffCostBytes, 10};
constexpr double kAllowanceGrowth = 2;
constexpr ByteAllowance kDivisionMoveAllowance{1 << 20, 120};

ByteAllowance SelectHistoryAllowance(const ShedGoal& goal) {
  if (!goal.urgent) return kHistoryAllowance;
  return goal.reason == MoveReason::kLoadTransfer ? kUrgentHistoryAllowance
                                                  : kUrgentRotationHistoryAllowance;
}

double GetLoadPerByte(const RangeMove& move) {
  return move.rates.GetLeaderLoad() / (move.size_bytes + kHandoffCostBytes);
}

// Divides hot spots into ranges of about one part's load each, leaving out the history between them
// wherever that is large.
class LoadPartitioner {
 public:
  LoadPartitioner(const GroupProfile& profile, double part_load, ByteAllowance history_allowance)
      : profile_(profile), part_load_(part_load), allowance_(history_allowance) {
    const double load = SumRates(profile.spots).GetLeaderLoad();
    for (const BucketStats& bucket : profile.buckets)
      mean_bytes_per_load_ += bucket.size_bytes / load;
  }

  // Returns the parts within `spans` that `move_allowance` affords, most load per byte first.
  std::vector<RangeMove> PartitionSpans(const std::vector<KeyRange>& spans,
                                        ByteAllowance move_allowance) {
    auto spot = profile_.spots.begin();
    const auto end = profile_.spots.end();
    for (const KeyRange& span : spans) {
      while (spot != end && spot->cut_key < span.low) ++spot;
      const std::size_t old_part_count = parts_.size();
      for (; spot != end && spot->cut_key < span.high; ++spot) {
        const bool span_has_part = parts_.size() > old_part_count;
        if (span_has_part) SeparateBusySpot(*spot);
        AddSpot(*spot, span, span_has_part);
      }
      if (parts_.size() > old_part_count &&
          EstimateBytes({parts_.back().range.high, span.high}) <= allowance_.fixed_bytes) {
        parts_.back().range.high = span.high;
      }
    }
    std::erase_if(parts_, [&](const RangeMove& part) {
      return profile_.load_split == LoadSplit::kTail &&
             part.size_bytes > move_allowance.GetBytes(part.rates, profile_.bytes_per_write);
    });
    std::stable_sort(parts_.begin(), parts_.end(), [](const auto& left, const auto& right) {
      return GetLoadPerByte(left) > GetLoadPerByte(right);
    });
    return std::exchange(parts_, {});
  }

 private:
  std::uint64_t EstimateBytes(const KeyRange& range) const {
    return range.empty() ? 0 : profile_.estimate_bytes(range);
  }

  // Returns a key up to which `range` holds about `max_bytes`, by bisection on one byte at a time.
  std::string FindHighBound(const KeyRange& range, double max_bytes) const {
    if (EstimateBytes(range) <= max_bytes) return range.high;
    std::string key;
    while (key.size() < kMaxKeyBytes && (key <= range.low || key.size() < range.low.size())) {
      AppendHighestByte(key, [&](const std::string& high) {
        return high < range.high && EstimateBytes({range.low, high}) <= max_bytes;
      });
    }
    return key > range.low ? std::min(key, range.high) : range.high;
  }

  // Gives the quiet keys below a spot that fills a part to the previous part. Neighbors of a
  // popular route often become popular too, and a handoff from its group is the most expensive
  // kind.
  void SeparateBusySpot(const HotSpot& spot) {
    RangeMove& previous = parts_.back();
    const KeyRange gap{previous.range.high, spot.range.low};
    if (spot.kind != HotSpot::Kind::kFixed || spot.rates.GetLeaderLoad() < 2 * part_load_ ||
        gap.empty())
      return;
    const std::uint64_t gap_bytes = EstimateBytes(gap);
    if (gap_bytes > allowance_.GetBytes(previous.rates)) return;
    previous.range.high = gap.high;
    previous.size_bytes += gap_bytes;
  }

  void AddSpot(const HotSpot& spot, const KeyRange& span, bool span_has_part) {
    const KeyRange& bucket = FindBucketStats(profile_.buckets, spot.cut_key)->descriptor.range;
    const double load = spot.rates.GetLeaderLoad();
    KeyRange range{span_has_part ? parts_.back().range.high : span.low,
                   std::min(spot.range.high, span.high)};
    double allowed_bytes = allowance_.GetBytes({spot.rates.writes_per_second});
    // A route that fills a part shares it with no other, so copying its history gains nothing.
    if (spot.kind == HotSpot::Kind::kFixed && load >= part_load_) {
      allowed_bytes =
          std::min(allowed_bytes, kHistoryAllowance.GetBytes({spot.rates.writes_per_second}));
    }
    const bool is_sweep = spot.kind == HotSpot::Kind::kSweep;
    if (is_sweep) {
      range.high = FindHighBound(
          {spot.cut_key, range.high},
          kSweepAllowance.GetBytes({spot.rates.writes_per_second}, profile_.bytes_per_write));
    }
    const bool is_diffuse = spot.kind == HotSpot::Kind::kDiffuse;
    // The load of a diffuse spot lies in the gap below it, unless that is a hot route's history.
    const double neighborhood_bytes = is_diffuse ? 4 * mean_bytes_per_load_ * load : 0;
    if (EstimateBytes({range.low, spot.cut_key}) > allowed_bytes + neighborhood_bytes) {
      const bool cuts_tail = profile_.load_split == LoadSplit::kTail && !is_diffuse;
      range.low = cuts_tail ? spot.cut_key : std::max(range.low, bucket.low);
    }
    const std::uint64_t size_bytes = EstimateBytes(range);
    if (span_has_part && parts_.back().range.high == range.low &&
        parts_.back().rates.GetLeaderLoad() + load / 2 <= part_load_ &&
        parts_.back().size_bytes + size_bytes <= kMaxMoveBytes) {
      parts_.back().range.high = std::move(range.high);
      parts_.back().rates.Add(spot.rates);
      parts_.back().size_bytes += size_bytes;
    } else {
      const bool is_tail_cut = spot.sample_count > 0 && range.low == spot.cut_key;
      parts_.push_back({std::move(range), spot.rates, size_bytes, is_tail_cut});
    }
    parts_.back().has_sweep |= is_sweep;
  }

  const GroupProfile& profile_;
  const double part_load_;
  const ByteAllowance allowance_;
  double mean_bytes_per_load_ = 0;
  std::vector<RangeMove> parts_;
};

std::size_t CountSlices(const std::vector<HotSpot>& spots, std::size_t group_count) {
  const auto part_count = static_cast<std::size_t>(GetDivisibleWriteRate(spots) / kMinPartLoad);
  return std::min({group_count, kMaxSliceCount, part_count + 1});
}

// Returns the number of groups that each spot should get. A tail cannot use more than one.
std::vector<double> ComputeGroupShares(const std::vector<HotSpot>& spots, std::size_t group_count) {
  std::vector<double> shares(spots.size());
  double load_per_group = std::numeric_limits<double>::max();
  for (int iteration = 0; iteration < kWeightLimitIterations; ++iteration) {
    double sum = 0;
    for (std::size_t index = 0; index < spots.size(); ++index) {
      const double load = spots[index].rates.GetLeaderLoad();
      shares[index] =
          spots[index].kind == HotSpot::Kind::kDiffuse ? load : std::min(load, load_per_group);
      sum += shares[index];
    }
    load_per_group = sum / group_count;
  }
  for (double& share : shares) share /= load_per_group;
  return shares;
}

// Slice i gets the groups from i * group_count / slice_count on. Returns the range whose spots fall
// to those groups, for each slice. A range may be empty.
std::vector<KeyRange> FindSliceRanges(const std::vector<HotSpot>& spots, std::size_t group_count,
                                      std::size_t slice_count) {
  const std::vector<double> shares = ComputeGroupShares(spots, group_count);
  std::vector<KeyRange> ranges;
  std::string bound;
  std::size_t spot_index = 0;
  double position = 0;
  for (std::size_t slice = 1; slice <= slice_count; ++slice) {
    const std::string low = bound;
    const std::size_t end_position = slice * group_count / slice_count;
    for (; spot_index < spots.size() && position + shares[spot_index] / 2 < end_position;
         ++spot_index) {
      position += shares[spot_index];
      bound = spot_index + 1 == spots.size() ? GetEndKey() : spots[spot_index].range.high;
    }
    ranges.push_back({low, bound});
  }
  return ranges;
}

}  // namespace

std::vector<KeyRange> ListMovableSpans(const std::vector<BucketStats>& buckets,
                                       Duration hold_time) {
  std::vector<KeyRange> spans;
  const BucketStats* previous = nullptr;
  for (const BucketStats& bucket : buckets) {
    if (bucket.in_handoff || bucket.time_since_arrival < hold_time) continue;
    if (previous == nullptr || !AreAdjacent(*previous, bucket))
      spans.push_back(bucket.descriptor.range);
    spans.back().high = bucket.descriptor.range.high;
    previous = &bucket;
  }
  return spans;
}

void AppendHighestByte(std::string& key, absl::FunctionRef<bool(const std::string&)> predicate) {
  key.push_back(0);
  for (unsigned bit = 0x80; bit != 0; bit >>= 1) {
    const char previous = key.back();
    key.back() = static_cast<char>(static_cast<unsigned char>(previous) | bit);
    if (!predicate(key)) key.back() = previous;
  }
}

std::vector<RangeMove> ListLoadParts(const GroupProfile& profile, const ClusterMeans& means,
                                     const ShedGoal& goal, Duration goal_age) {
  if (profile.spots.empty()) return {};
  ByteAllowance move_allowance = kMoveAllowance;
  if (goal.reason == MoveReason::kLoadTransfer) {
    move_allowance.seconds += kAllowanceGrowth * std::chrono::duration<double>(goal_age).count();
  }
  const bool is_urgent_transfer = goal.urgent && goal.reason == MoveReason::kLoadTransfer;
  const bool follows_sweep =
      goal.is_immediate && std::ranges::find(profile.spots, HotSpot::Kind::kSweep,
                                             &HotSpot::kind) != profile.spots.end();
  const Duration hold_time = follows_sweep ? kSweepHoldTime : goal.GetHoldTime();
  std::vector<RangeMove> parts =
      LoadPartitioner(profile, goal.part_load, SelectHistoryAllowance(goal))
          .PartitionSpans(ListMovableSpans(profile.buckets, hold_time), move_allowance);
  const double min_load = std::max(
      {kMinPartLoad, std::min(means.node_load / 10, kMinWorthwhileLoad), goal.part_load / 16});
  const HotSpot& busiest = FindBusiestSpot(profile.spots);
  const double busiest_rate = busiest.rates.writes_per_second;
  const bool has_just_arrived =
      FindBucketStats(profile.buckets, busiest.cut_key)->time_since_arrival <
      (is_urgent_transfer ? kMoveHoldTime : hold_time);
  const bool holds_busiest = busiest.kind == HotSpot::Kind::kFixed &&
                             busiest_rate > kMinHotTailLoadFraction * means.node_load &&
                             (has_just_arrived || (busiest_rate > kMinHotTailWritesPerSecond &&
                                                   goal_age < kHotTailHoldTime));
  // A bulk load congests the fastest nodes however its sweeps are placed, so only a node with twice
  // the mean load gives away one that has just arrived.
  const bool holds_sweeps = goal.reason == MoveReason::kLoadTransfer && goal.load < means.node_load;
  const auto is_held_sweep = [&](const RangeMove& part) {
    return holds_sweeps && part.has_sweep &&
           FindBucketStats(profile.buckets, part.range.low)->time_since_arrival < kMoveHoldTime;
  };
  // The workers of a restore take their next parts from above the highest one, so its load grows.
  const auto is_open_ended = [follows_sweep](const RangeMove& part) {
    return follows_sweep && part.range.high == GetEndKey();
  };
  std::erase_if(parts, [&](const RangeMove& part) {
    return (part.rates.GetLeaderLoad() < min_load && !is_open_ended(part)) || is_held_sweep(part) ||
           (holds_busiest && part.range.Contains(busiest.cut_key));
  });
  if (follows_sweep && !parts.empty()) {
    const auto highest =
        std::ranges::max_element(parts, {}, [](const RangeMove& part) { return part.range.low; });
    highest->has_sweep = true;
    std::rotate(parts.begin(), highest, highest + 1);
  }
  return parts;
}

std::vector<DivisionSlice> PlanDivision(const GroupProfile& profile, std::size_t group_count) {
  const std::size_t slice_count = CountSlices(profile.spots, group_count);
  if (slice_count < 2) return {};
  const std::vector<KeyRange> ranges = FindSliceRanges(profile.spots, group_count, slice_count);
  const std::vector<KeyRange> spans = ListMovableSpans(profile.buckets, Duration::zero());
  const std::string& busiest_key = FindBusiestSpot(profile.spots).cut_key;
  LoadPartitioner partitioner(profile, std::numeric_limits<double>::max(),
                              kDivisionHistoryAllowance);
  std::vector<DivisionSlice> slices;
  for (std::size_t index = 0; index < slice_count; ++index) {
    if (ranges[index].Contains(busiest_key)) continue;
    std::vector<KeyRange> slice_spans;
    for (const KeyRange& span : spans) {
      if (KeyRange overlap = span.Intersect(ranges[index]); !overlap.empty()) {
        slice_spans.push_back(std::move(overlap));
      }
    }
    std::vector<RangeMove> moves = partitioner.PartitionSpans(slice_spans, kDivisionMoveAllowance);
    if (moves.empty()) continue;
    // A slice has several parts only where old data interrupts it.
    std::stable_sort(moves.begin(), moves.end(), [](const auto& left, const auto& right) {
      return left.rates.writes_per_second > right.rates.writes_per_second;
    });
    moves.resize(std::min(moves.size(), kMaxMovesPerSlice));
    slices.push_back({std::move(moves),
                      (index + 1) * group_count / slice_count - index * group_count / slice_count});
  }
  return slices;
}

bool HasEnoughSamplesToDivide(const std::vector<HotSpot>& spots, std::size_t group_count) {
  std::size_t sample_count = 0;
  for (const HotSpot& spot : spots) sample_count += spot.sample_count;
  return sample_count >= kMinSamplesPerSlice * CountSlices(spots, group_count);
}

}  // namespace rpstore::placement
