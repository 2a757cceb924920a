#pragma once

#include <map>
#include <memory>

#include "controller/range_mover.h"
#include "placement/decision.h"

namespace rpstore {

// Measures this node's groups, and executes the result of placement::DecideActions.
class Balancer {
 public:
  Balancer(ControllerContext& context, RangeMover& mover);

  // Called every second. While a group is busy it also runs in between, because the data that an
  // urgent move must copy grows with every moment of delay.
  void RunRound();

 private:
  void ScheduleBusyRound();
  placement::GroupSnapshot MeasureGroup(BucketGroup& group) const;
  void ExecuteActions(placement::Actions actions);
  // Calls the target first, since Raft messages may reach a node whose port is blocked.
  void StartTransfer(const placement::LeaderTransfer& transfer);

  ControllerContext& context_;
  RangeMover& mover_;
  placement::NodeHistory history_;
  // When each call of StartTransfer began that has not succeeded. These nodes are no successors.
  std::map<NodeId, TimePoint> unanswered_ping_times_;
  std::unique_ptr<Timer> busy_timer_;
};

}  // namespace rpstore
