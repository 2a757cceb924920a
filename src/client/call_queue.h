#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "runtime/runtime.h"

namespace rpstore::client {

// Passes write calls from any thread to an event loop, a bounded amount per iteration.
// Runtime::Post would run everything that is queued at once, so a saturated loop would neither read
// its replies nor fire its deadlines in time. See journal/client-flow-control.md. Thread-safe.
class CallQueue {
 public:
  // The writes of one iteration share requests, so far fewer would lower the loop's capacity.
  static constexpr std::size_t kMaxMutationsPerIteration = 4096;
  // A loop that was only descheduled catches up with this many.
  static constexpr std::size_t kMinBacklogMutations = 4 * kMaxMutationsPerIteration;

  // The loop must have stopped before the queue is destroyed.
  explicit CallQueue(Runtime& runtime) : runtime_(runtime) {}

  // Returns whether over kMinBacklogMutations wait, the oldest of them since before `time`.
  bool HasBacklogSince(TimePoint time);
  // `run` runs on the loop, in submission order.
  void PushCall(TimePoint call_time, std::size_t mutation_count, Task run);

 private:
  struct Call {
    TimePoint call_time;
    std::size_t mutation_count = 0;
    Task run;
  };

  void RunCalls();

  Runtime& runtime_;
  std::vector<Task> taken_calls_;  // Confined to the loop.
  std::mutex mutex_;
  std::deque<Call> calls_;  // RunCalls is posted while there are any.
  std::size_t mutation_count_ = 0;
};

}  // namespace rpstore::client
