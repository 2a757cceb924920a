#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <vector>

#include "placement/topology.h"

// When a group gives ranges away, and which groups should take them. Load is in writes per second,
// with a read counted as kWritesPerRead writes. Sizes are uncompressed key and value bytes.
namespace rpstore::placement {

inline constexpr double kWritesPerRead = 10;
inline constexpr double kTypicalRecordBytes = 200;
// Bounds the data that one handoff stages in the target's log.
inline constexpr std::uint64_t kMaxMoveBytes = std::uint64_t{64} << 20;

// The numeric values are part of the wire format.
enum class MoveReason : std::uint8_t {
  kSpread,     // The group carries more than its share of the load.
  kRotate,     // A member holds more than its share of the data, and is still growing fast.
  kRebalance,  // A member holds more data than rotation will even out soon.
  kEvacuate,   // The group is surplus.
  kScatter,    // A split under the `scatter` policy.
};

struct ClusterMeans {
  double node_load = 0;
  double node_data_bytes = 0;
  double group_load = 0;
  std::size_t group_count = 0;
};

ClusterMeans ComputeClusterMeans(const NodeMap& nodes, const Topology& topology);

struct GroupLoad {
  std::vector<Peer> members;
  double load = 0;
  std::uint64_t size_bytes = 0;
};

// What a group should give away: up to `load` in parts of about `part_load`, or else `size_bytes`.
struct ShedGoal {
  MoveReason reason = MoveReason::kSpread;
  double load = 0;
  double part_load = 0;
  std::uint64_t size_bytes = 0;
  // An urgent goal is acted on at once, with ranges that are large or have just arrived.
  bool urgent = false;
  // The next round need not wait for rates to settle or leave the disks idle.
  bool continuous = false;
};

// Returns the goals that apply to `group` under the `balanced` policy, most important first.
std::vector<ShedGoal> DecideShedGoals(const NodeMap& nodes, const ClusterMeans& means,
                                      const GroupLoad& group, std::uint64_t bucket_capacity_bytes);

// A range on offer. `source` excludes the ranges that the same group offered just before.
struct RangeOffer {
  MoveReason reason = MoveReason::kSpread;
  GroupLoad source;
  double load = 0;
  std::uint64_t size_bytes = 0;
  // The maxima over the source's members that are not members of the target.
  double source_node_load = 0;
  std::uint64_t source_node_data_bytes = 0;
};

// Fills the node figures of `offer` for the group of `target_members`.
void SetSourceNodeFigures(const NodeMap& nodes, const std::vector<Peer>& target_members,
                          RangeOffer& offer);
// Returns whether the move improves the balance between the two groups. It compares only their own
// current figures, so a stale cluster mean causes refused offers, but no useless move.
bool ShouldAcceptOffer(const NodeMap& nodes, const RangeOffer& offer, const GroupLoad& target);

// Samples `sample_count` groups, and returns those that can take a range from `source`, best first
// by their worst member.
std::vector<GroupId> RankTargets(const NodeMap& nodes, const GroupMap& groups,
                                 const Topology& topology, const ClusterMeans& means,
                                 const GroupRoute& source, MoveReason reason,
                                 std::size_t sample_count, std::mt19937_64& random);

}  // namespace rpstore::placement
