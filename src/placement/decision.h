#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "placement/leader_selection.h"
#include "placement/slot_planning.h"
#include "placement/target_selection.h"

// The balancer's one decision: which leaderships a node transfers, and which ranges it moves,
// spreads and merges. Reads no clock and performs no I/O.
namespace rpstore::placement {

// One of the node's replicas.
struct GroupSnapshot {
  GroupLoad load;
  bool is_leader = false;
  std::vector<NodeId> successors;  // The followers that could lead now.
  std::vector<KeyRange> moving_ranges;
  std::vector<BucketStats> spread_tails;
  // Lists every bucket, so it is called only for a goal that is due.
  std::function<GroupProfile()> build_profile;
  bool has_relays = false;
};

struct NodeSnapshot {
  TimePoint now;
  NodeId self{};
  LoadModel model;
  const Topology& topology;
  const GroupMap& routes;
  const ClusterSettings& settings;
  std::vector<GroupSnapshot> groups;
};

struct GroupHistory {
  // Call these when a move from the group has completed, and when the group has accepted an offer.
  void RecordMove(const RangeMove& move, TimePoint now);
  void RecordOffer(const RangeOffer& offer, TimePoint now);

  // By ShedGoal::reason and ShedGoal::tail_end.
  std::map<std::pair<MoveReason, std::string>, TimePoint> goal_start_times;
  // When each recent tail cut was made. The keys just below one still look busy in the sample.
  std::map<std::string, TimePoint> cut_times;
  std::optional<TimePoint> leadership_start_time;
  TimePoint last_move_time;
  TimePoint next_attempt_time;
  std::size_t failed_attempt_count = 0;  // Consecutive attempts that moved nothing.
  double attempted_load = 0;             // The node's load at the last attempt.
  TimePoint min_division_time;
  // When the group last took part in a division, and the groups that are left for it to fill.
  std::optional<TimePoint> division_time;
  std::vector<GroupId> subtree;
};

// What one decision passes to the next.
struct NodeHistory {
  std::map<GroupId, GroupHistory> groups;
  TimePoint next_transfer_time;
  bool is_imbalanced = false;  // Whether a transfer was a gain when they were last considered.
  // Moving averages over the time in which the node was not congested, and their last update. The
  // first follows its counted load quickly, and the others relate that load to its busy fraction.
  double sustained_load = 0;
  double baseline_load = 0;
  double baseline_utilization = 0;
  TimePoint sustained_load_time;
};

struct SlotMerge {
  GroupId group{};
  KeyRange range;
  std::string target_key;  // Its owner receives `range`.
};

struct Actions {
  std::vector<LeaderTransfer> transfers;
  std::vector<PlannedMove> moves;  // Including spreads.
  std::vector<SlotMerge> slot_merges;
  std::vector<GroupId> retirements;
};

// Each action allows for the load that the previous ones move, and a group that is transferred has
// no other action.
Actions DecideActions(NodeSnapshot snapshot, NodeHistory& history, std::mt19937_64& random);

}  // namespace rpstore::placement
