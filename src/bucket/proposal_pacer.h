#pragma once

#include <chrono>
#include <memory>
#include <vector>

#include "runtime/rate_meter.h"
#include "runtime/runtime.h"

namespace rpstore::bucket {

// The batching rule: decides when the leaders of one node propose the writes that they have
// collected. A round of replication costs as much CPU time as dozens of inserts, and its latency
// indicates that cost. So the interval between rounds is proportional to that latency and to the
// node's busy fraction. It is short while the node has CPU time to spare and enough requests to
// share that cost. Intervals are powers of two and aligned to the wall clock, so that the entries
// of different leaders share a follower's sync. See journal/replication-rounds.md.
class ProposalPacer {
 public:
  static constexpr Duration kMinInterval = std::chrono::milliseconds(1);
  static constexpr Duration kMaxShortInterval = 8 * kMinInterval;  // With CPU time to spare.
  static constexpr Duration kMaxInterval = 32 * kMinInterval;

  explicit ProposalPacer(Runtime& runtime) : runtime_(runtime) {}

  // Runs `propose` in the next round. `is_concurrent` says that an earlier write of the group is
  // still unanswered. A lone sequential writer never waits.
  void ScheduleProposal(bool is_concurrent, Task propose);
  // Any delay reduces the throughput of closed-loop writers, and of large requests, which credits
  // limit. A round is short while most requests are closed-loop, or if it has a large one.
  void CountRequest(std::size_t size_bytes, bool is_closed_loop);
  // Records the time from a proposal until it was applied.
  void RecordRoundLatency(Duration latency);

 private:
  void ScheduleRound();
  Duration ComputeInterval();
  void DeferRound();
  void RunRound();

  Runtime& runtime_;
  // The round that is being collected.
  std::vector<Task> proposals_;
  std::size_t request_count_ = 0;
  bool has_large_request_ = false;
  bool round_deferred_ = false;

  bool has_spare_cpu_ = true;
  TimePoint last_round_time_;
  Duration last_round_wall_time_{};
  TimePoint pacing_end_time_;  // Extended whenever two writes overlap.
  // Moving averages.
  RateMeter request_rate_;
  Duration round_latency_{};
  double closed_loop_fraction_ = 0;
  std::unique_ptr<Timer> timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
