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
  void UpdateBytesPerWrite();
  placement::GroupSnapshot MeasureGroup(BucketGroup& group) const;
  void ExecuteActions(placement::Actions actions);
  // Calls the target first, since Raft messages may reach a node whose port is blocked.
  void StartTransfer(const placement::LeaderTransfer& transfer);

  ControllerContext& context_;
  RangeMover& mover_;
  placement::NodeHistory history_;
  // When each call of StartTransfer began that has not succeeded. These nodes are no successors.
  std::map<NodeId, TimePoint> unanswered_ping_times_;
  // Of all of this node's groups. It keeps its value while they have few writes.
  double bytes_per_write_ = placement::kTypicalRecordBytes;
  std::map<GroupId, std::uint64_t> ingested_bytes_;  // At `ingest_sample_time_`.
  TimePoint ingest_sample_time_;
  double ingested_bytes_per_second_ = 0;  // Smoothed like a RateMeter.
  std::unique_ptr<Timer> busy_timer_;
};

}  // namespace rpstore
