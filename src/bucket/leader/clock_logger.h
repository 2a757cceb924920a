#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "bucket/leader/leader_context.h"

namespace rpstore::bucket {

// Advances the group's logged clock when a change window asks for that, and from then on at the
// start of each term and before a handoff's activation. The clock follows the median of the
// members' wall clocks. While the log is kept, a wrong value only makes windows repeat records. See
// journal/change-windows.md.
class ClockLogger {
 public:
  explicit ClockLogger(LeaderContext& context) : context_(context) {}
  // Completes the pending calls with kNotLeader.
  ~ClockLogger();

  // `done` is deferred, and receives the clock once an entry has raised it. Calls share an entry.
  // While a member's disk is full, it may receive the old clock instead, even if that is 0.
  void AdvanceClock(Callback<Result<CommitTime>> done);
  // Call for each applied change of a record.
  void RecordChange() { has_changes_ = true; }
  // Raises the clock to the members' wall time, which exceeds the cursors of a log that all members
  // have lost. `done` runs once that entry is appended or not needed, possibly inline. It receives
  // an error only after this object's destruction.
  void RaiseClockToWallTime(Callback<Status> done);
  // Asks the other members for their wall clocks, unless it has done so within about a second.
  void SampleMemberClocks();
  // Returns the `recovery_time` of a command: above `surveyed_time`, the group's clock and every
  // sampled wall clock. It is 0 if no window can have been served yet.
  CommitTime ComputeRecoveryTime(CommitTime surveyed_time) const;

 private:
  struct Sample {
    CommitTime wall_time = 0;
    TimePoint arrival_time;
  };

  // Ascending. Includes this node's.
  std::vector<CommitTime> ListWallTimes(Duration max_sample_age) const;
  bool IsProposalDueOnFullDisk();
  void ProposeIfDue();
  void ProposeWallTimeIfDue();
  wire::BucketCommand MakeClockCommand(CommitTime time) const;
  void CompleteCalls(const Result<CommitTime>& result);

  LeaderContext& context_;
  std::vector<Callback<Result<CommitTime>>> calls_;
  std::map<NodeId, Sample> samples_;
  std::size_t pending_sample_count_ = 0;
  TimePoint next_sample_time_ = TimePoint::min();
  TimePoint next_proposal_time_ = TimePoint::min();
  bool is_proposing_ = false;
  std::unique_ptr<Timer> timer_;
  TimePoint proposal_time_;
  bool has_changes_ = false;  // Since `proposal_time_`.
  std::optional<TimePoint> disk_full_time_;
  std::unique_ptr<Timer> full_disk_timer_;         // Ends `calls_`.
  std::vector<Callback<Status>> wall_time_calls_;  // One per term, and per delivery of a decision.
  std::unique_ptr<Timer> wall_time_retry_timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
