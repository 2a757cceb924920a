#pragma once

#include <map>
#include <memory>
#include <vector>

#include "placement/move_planning.h"
#include "server/lifecycle/range_mover.h"

namespace rpstore {

// Applies the `balanced` policy to the groups that this node leads. Under either policy, it also
// empties and retires those that are surplus. A group has one round of moves in progress at a time.
class RangeBalancer {
 public:
  RangeBalancer(LifecycleContext& context, RangeMover& mover) : context_(context), mover_(mover) {}

  // Called every second. While a group is busy it also runs in between, because the data that an
  // urgent move must copy grows with every moment of delay.
  void RunRound();

 private:
  struct GroupState {
    TimePoint next_round_time;
    TimePoint last_balanced_time;        // When the group last had no goal, or moved a range.
    std::size_t failed_round_count = 0;  // Consecutive rounds that moved nothing.
  };

  void BalanceGroup(BucketGroup& group, GroupState& state);
  std::vector<placement::ShedGoal> DecideGoals(GroupId group, const placement::GroupLoad& load);
  void PlanMoves(BucketGroup& group, placement::GroupLoad load, bool only_urgent,
                 std::size_t first_goal_index);
  void StartMoves(const GroupRoute& source, placement::GroupLoad load,
                  const placement::ShedGoal& goal, const std::vector<placement::RangeMove>& moves);
  void FinishMove(GroupId group, const placement::ShedGoal& goal, const placement::RangeMove& move,
                  const Status& status);

  LifecycleContext& context_;
  RangeMover& mover_;
  std::map<GroupId, GroupState> states_;
  std::unique_ptr<Timer> busy_timer_;
};

}  // namespace rpstore
