#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "bucket/read_gate.h"

namespace rpstore::bucket {

// Takes the reads of change windows through three steps: the leader advances the group's clock, the
// read passes its barrier, and the records are pinned together with the clock and the removals.
//
// The first step only keeps the next window from repeating records. It is skipped if it has run
// since the window began, and abandoned if it keeps failing.
class WindowGate {
 public:
  // `advance_clock` is ClockLogger::AdvanceClock, and is called only while `replica` leads.
  WindowGate(HostContext& host, Replica& replica, const GroupState& state, ReadGate& read_gate,
             Callback<Callback<Result<CommitTime>>> advance_clock)
      : host_(host),
        replica_(replica),
        state_(state),
        read_gate_(read_gate),
        advance_clock_(std::move(advance_clock)) {}
  // Completes the pending reads with kUnavailable.
  ~WindowGate();

  void PinWindow(std::vector<KeyRange> intervals, const BarrierOptions& options,
                 const wire::WindowRequest& window, ReadGate::Done done);

 private:
  struct PendingRead {
    std::vector<KeyRange> intervals;
    BarrierOptions options;
    CommitTime min_commit_time = 0;
    CommitTime min_removal_time = 0;  // At most `min_commit_time`.
    TimePoint arrival_time;
    ReadGate::Done done;
    bool has_leader_time = true;  // `committed_time_` is an answer from during the window.
  };

  void RequestClock();
  void CallLeader(Callback<Result<CommitTime>> done);
  void RetryOrAbandon();
  void StartBarrier(PendingRead read);

  HostContext& host_;
  Replica& replica_;
  const GroupState& state_;
  ReadGate& read_gate_;
  Callback<Callback<Result<CommitTime>>> advance_clock_;
  std::deque<PendingRead> reads_;  // Bounded by the node's limit on scans in progress.
  bool is_requesting_ = false;
  CommitTime committed_time_ = 0;  // The last answer. This replica may not have applied it.
  TimePoint answer_time_ = TimePoint::min();
  std::unique_ptr<Timer> retry_timer_;  // Set while `reads_` is not empty.
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
