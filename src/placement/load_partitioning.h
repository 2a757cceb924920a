#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <vector>

#include "placement/balance.h"
#include "placement/hot_spots.h"

// Cuts a group's key ranges into parts that carry much load in few bytes.
namespace rpstore::placement {

// What the leader knows of one group.
struct GroupProfile {
  std::vector<BucketStats> buckets;  // Ascending.
  std::vector<HotSpot> spots;
  LoadSplit load_split = LoadSplit::kTail;
  std::function<std::uint64_t(const KeyRange&)> estimate_bytes;
  double bytes_per_write = kTypicalRecordBytes;  // See GroupLoad.
};

// Returns the maximal ranges of adjacent buckets that arrived at least `hold_time` ago and are in
// no handoff.
std::vector<KeyRange> ListMovableSpans(const std::vector<BucketStats>& buckets, Duration hold_time);

// Appends the highest byte for which `key` satisfies `predicate`, or zero. The predicate holds up
// to some key, and for none above it.
void AppendHighestByte(std::string& key, absl::FunctionRef<bool(const std::string&)> predicate);

// Returns disjoint ranges of about goal.part_load each, or of one busier hot spot, with the most
// load per byte first. The longer a goal has lasted, the more bytes a part may have.
std::vector<RangeMove> ListLoadParts(const GroupProfile& profile, const ClusterMeans& means,
                                     const ShedGoal& goal, Duration goal_age);

// A contiguous share of a group's load, meant for `group_count` groups.
struct DivisionSlice {
  std::vector<RangeMove> moves;
  std::size_t group_count = 0;
};

// Plans one level of a tree that divides a group's load evenly among `group_count` groups, itself
// included. The recipient of a slice divides it in the same way, so the tree needs no load samples
// and one handoff per group. The slice with the busiest hot spot stays, and is not returned.
std::vector<DivisionSlice> PlanDivision(const GroupProfile& profile, std::size_t group_count);
// Returns whether `spots` rest on enough sampled keys for the slices to be about equal.
bool HasEnoughSamplesToDivide(const std::vector<HotSpot>& spots, std::size_t group_count);

}  // namespace rpstore::placement
