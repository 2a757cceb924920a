#pragma once

#include <chrono>
#include <memory>
#include <vector>

#include "runtime/runtime.h"

namespace rpstore::bucket {

// Decides when the leaders of one node propose the writes that they have collected. A round of
// replication costs as much CPU as dozens of inserts, so a busy node starts one round per interval
// instead of one per loop iteration. Intervals are aligned to the wall clock, so that the entries
// of different nodes reach a follower together and share a sync. See journal/insert-path.md.
class ProposalPacer {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(1);
  // A round of this many mutations starts without waiting.
  static constexpr std::size_t kFullRoundMutations = 32;

  explicit ProposalPacer(Runtime& runtime) : runtime_(runtime) {}

  // Runs `propose` in the next round. `is_concurrent` says that an earlier write of the group is
  // still unanswered. A lone sequential writer never waits.
  void ScheduleProposal(bool is_concurrent, Task propose);
  void CountRequest(std::size_t mutation_count);

 private:
  void DeferRound();
  void RunRound();

  Runtime& runtime_;
  std::vector<Task> proposals_;
  std::size_t request_count_ = 0;
  std::size_t mutation_count_ = 0;
  bool round_deferred_ = false;
  bool last_round_was_shared_ = false;
  std::int64_t last_round_interval_ = 0;
  std::unique_ptr<Timer> timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore::bucket
