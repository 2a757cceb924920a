#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "placement/load_model.h"

// When a group gives ranges away, and how much.
namespace rpstore::placement {

// Bounds the data that one handoff stages in the target's log.
inline constexpr std::uint64_t kMaxMoveBytes = std::uint64_t{64} << 20;
// A range stays this long after a move, so that images and index pages catch up with it.
inline constexpr Duration kMoveHoldTime = std::chrono::seconds(10);
inline constexpr Duration kUrgentHoldTime = std::chrono::seconds(2);  // See ShedGoal::urgent.
// While thousands of writers look for a hot tail's new group, and its nodes allocate the memory for
// that rate, its requests stall. So its history moves instead, for this long.
inline constexpr Duration kHotTailHoldTime = std::chrono::minutes(5);
inline constexpr double kMinHotTailWritesPerSecond = 1000;

// The numeric values are part of the wire format.
enum class MoveReason : std::uint8_t {
  kLoadTransfer,  // See LoadModel::NeedsLoadTransfer.
  kRotate,        // A member holds more than its share of the data, and is still growing fast.
  kRebalance,     // A member holds more data than rotation will even out soon.
  kEvacuate,      // The group is surplus.
  kScatter,       // A split under the `scatter` policy.
  kDivide,        // Most of the cluster's writes went to one group. See PlanDivision.
  kSpread,        // A hot spot saturates a member. See PlanSpreads.
  kSlotMerge,     // A spread tail has cooled. See FindCoolTails.
  kBucketMerge,   // A nearly empty bucket joins its neighbor. See FindStrandedBuckets.
  kDamage,        // A follower cannot read the range. See DamagedRangeMover.
};

// Returns the name of `reason` in logs and metrics.
std::string_view GetMoveReasonName(MoveReason reason);

struct GroupLoad {
  GroupRoute route;
  RequestRates rates;
  std::uint64_t size_bytes = 0;
  Duration rotation_age{};  // For how long the group has had a goal of kRotate.
  double bytes_per_write = kTypicalRecordBytes;  // Of recent writes, and at least the default.
};

// The bounds of `range` need not be bucket bounds.
struct RangeMove {
  KeyRange range;
  RequestRates rates;
  std::uint64_t size_bytes = 0;
  bool starts_with_tail_cut = false;
  SlotMask slots;          // Of these, the ones that the source holds move.
  bool has_sweep = false;  // See HotSpot::Kind.
};

// What a group should give away: up to `load` in parts of about `part_load`, or else `size_bytes`.
struct ShedGoal {
  MoveReason reason = MoveReason::kLoadTransfer;
  double load = 0;
  double part_load = 0;
  std::uint64_t size_bytes = 0;
  // An urgent goal is acted on at once, also with ranges that have arrived recently.
  bool urgent = false;
  // The next round need not wait for rates to settle or leave the disks idle.
  bool continuous = false;
  std::string tail_end;  // For kSlotMerge: the high bound of the tail.
  // For kRotate: the time in which the full member grows by a negligible fraction of its data.
  Duration tolerated_delay{};
  // For kRotate: a bulk load overshoots the threshold even within kUrgentHoldTime.
  bool is_immediate = false;

  Duration GetHoldTime() const { return urgent ? kUrgentHoldTime : kMoveHoldTime; }
};

// A node with more data should grow slower than the mean.
double GetRotationThresholdBytes(const ClusterMeans& means, std::uint64_t bucket_capacity_bytes);

// Returns the goals that apply to `group` under the `balanced` policy, most important first.
std::vector<ShedGoal> DecideShedGoals(const LoadModel& model, const GroupLoad& group,
                                      std::uint64_t bucket_capacity_bytes);

}  // namespace rpstore::placement
