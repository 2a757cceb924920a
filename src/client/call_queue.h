#pragma once

#include <deque>
#include <mutex>

#include "runtime/runtime.h"

namespace rpstore::client {

// Passes write calls from any thread to an event loop, in turns of bounded length. Runtime::Post
// would run everything that is queued in one iteration, so a saturated loop would neither read its
// replies nor fire its deadlines in time. See journal/client-writes.md.
class CallQueue {
 public:
  // The loop must have stopped before the queue is destroyed.
  explicit CallQueue(Runtime& runtime) : runtime_(runtime) {}

  // Thread-safe. `run` runs on the loop, in submission order. It gets false if the call must be
  // refused, because the loop is saturated and `latest_start_time` has passed.
  void PushCall(TimePoint latest_start_time, Callback<bool> run);

 private:
  struct Call {
    TimePoint latest_start_time;
    Callback<bool> run;
  };

  // `has_backlog` is false in a first turn, where a late call shows only that the loop was paused.
  void RunTurn(bool has_backlog);

  Runtime& runtime_;
  std::deque<Call> taken_calls_;  // Confined to the loop.
  std::mutex mutex_;
  std::deque<Call> calls_;
  bool is_turn_posted_ = false;
};

}  // namespace rpstore::client
