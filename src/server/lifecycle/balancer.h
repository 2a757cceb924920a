#pragma once

#include <memory>

#include "placement/decision.h"
#include "server/lifecycle/range_mover.h"

namespace rpstore {

// Measures this node's groups, and executes the result of placement::DecideActions.
class Balancer {
 public:
  Balancer(LifecycleContext& context, RangeMover& mover);

  // Called every second. While a group is busy it also runs in between, because the data that an
  // urgent move must copy grows with every moment of delay.
  void RunRound();

 private:
  void ScheduleBusyRound();
  placement::GroupSnapshot MeasureGroup(BucketGroup& group) const;
  void ExecuteActions(placement::Actions actions);
  void FinishMove(const placement::RangeOffer& offer, const placement::RangeMove& move,
                  const Status& status);

  LifecycleContext& context_;
  RangeMover& mover_;
  placement::NodeHistory history_;
  std::unique_ptr<Timer> busy_timer_;
};

}  // namespace rpstore
