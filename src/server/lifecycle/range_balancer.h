#pragma once

#include <map>
#include <memory>
#include <vector>

#include "placement/load_partitioning.h"
#include "server/lifecycle/range_mover.h"

namespace rpstore {

// Applies the `balanced` policy to the groups that this node leads. Under either policy, it also
// empties and retires those that are surplus. A group has one round of moves in progress at a time,
// but a spread waits for none.
class RangeBalancer {
 public:
  RangeBalancer(LifecycleContext& context, RangeMover& mover);

  // Called every second. While a group is busy it also runs in between, because the data that an
  // urgent move must copy grows with every moment of delay.
  void RunRound();

 private:
  using MovePlan = std::vector<placement::PlannedMove>;

  struct GroupState {
    TimePoint next_round_time;
    TimePoint last_balanced_time;  // When the group last had no goal, or moved a range.
    TimePoint leadership_start_time;
    TimePoint min_division_time;
    TimePoint arrival_deadline;  // Until then, an accepted range may make the group busy.
    std::map<placement::MoveReason, TimePoint> goal_start_times;
    // When each recent tail cut was made. The keys just below one still look busy in the sample.
    std::map<std::string, TimePoint> cut_times;
    double attempted_load = 0;           // This node's load in the last round.
    bool is_moving = false;              // At the start of this round.
    bool is_continuous = false;          // Of the last round's goal.
    std::size_t failed_round_count = 0;  // Consecutive rounds that moved nothing.
    // When the group last took part in a division, and the groups that are left for it to fill.
    std::optional<TimePoint> division_time;
    std::vector<GroupId> subtree;
  };

  void ScheduleBusyRound();
  GroupState& GetState(GroupId group);
  void BalanceGroup(BucketGroup& group, GroupState& state);
  std::vector<placement::ShedGoal> DecideGoals(const placement::LoadModel& model,
                                               const placement::GroupLoad& load);
  bool IsDue(const placement::ShedGoal& goal, const GroupState& state) const;
  // Returns whether a group with this rate of divisible writes starts or continues a division.
  bool ShouldDivide(const placement::LoadModel& model, const GroupState& state,
                    double writes_per_second) const;
  MovePlan PlanMoves(BucketGroup& group, const placement::LoadModel& model,
                     placement::GroupLoad load, GroupState& state);
  std::vector<const GroupRoute*> SampleTargets(GroupId source, std::size_t count);
  void FinishMove(GroupId group, placement::MoveReason reason, const placement::RangeMove& move,
                  const Status& status);

  LifecycleContext& context_;
  RangeMover& mover_;
  std::map<GroupId, GroupState> states_;
  std::unique_ptr<Timer> busy_timer_;
};

}  // namespace rpstore
