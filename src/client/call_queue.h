#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "rpstore/types.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// Passes calls with one mutation from any thread to an event loop, a bounded number per iteration.
// Runtime::Post would run everything that is queued at once, so a saturated loop would neither read
// its replies nor fire its deadlines in time. See journal/client-flow-control.md. Thread-safe.
class CallQueue {
 public:
  // The writes of one iteration share requests, so far fewer would lower the loop's capacity.
  static constexpr std::size_t kMaxCallsPerIteration = 4096;

  // Its methods run on the loop.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    virtual void StartCall(Mutation mutation, TimePoint call_time,
                           std::function<void(Status)> done) = 0;
    virtual void RefuseCall(std::function<void(Status)> done) = 0;
  };

  // The loop must have stopped before the queue is destroyed.
  explicit CallQueue(Runtime& runtime) : runtime_(runtime) {}

  // Calls start in submission order. One is refused in the next iteration instead if, at the loop's
  // current rate, the calls before it take over `max_delay`.
  void PushCall(Receiver& receiver, Mutation mutation, std::function<void(Status)> done,
                Duration max_delay);

 private:
  // A refusal allocates nothing, and its mutation is freed by the calling thread. Otherwise the
  // refusals alone would saturate the loop.
  struct Completion {
    Receiver* receiver = nullptr;
    std::function<void(Status)> done;
  };
  struct Call {
    Completion completion;
    Mutation mutation;
    TimePoint call_time;
  };

  void RunIteration();

  Runtime& runtime_;
  std::vector<Call> running_calls_;  // Confined to the loop.
  std::mutex mutex_;
  // The calls of each future iteration. All but the last are full, and there is always one.
  std::deque<std::vector<Call>> iterations_{1};
  std::vector<Completion> refusals_;
  bool is_posted_ = false;
  TimePoint post_time_;
  Duration iteration_duration_{};
};

}  // namespace rpstore::client
