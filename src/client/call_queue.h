#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <variant>
#include <vector>

#include "rpstore/types.h"
#include "runtime/runtime.h"

namespace rpstore::client {

// Passes write calls from any thread to an event loop, a bounded number of mutations per iteration.
// Runtime::Post would run everything that is queued at once, so a saturated loop would neither read
// its replies nor fire its deadlines in time. See journal/client-flow-control.md. Thread-safe.
class CallQueue {
 public:
  // The writes of one iteration share requests, so far fewer would lower the loop's capacity. The
  // last batch of an iteration may exceed this.
  static constexpr std::size_t kMaxMutationsPerIteration = 4096;
  // Bounds the calls that are queued or in progress, of all clients together. The loop starts
  // writes faster than it can expire them, so it would otherwise fall behind their deadlines.
  static constexpr std::size_t kMaxPendingMutations = 64 * kMaxMutationsPerIteration;
  // Calls of up to kMaxSmallCallMutations may have this many even if larger ones fill that bound.
  static constexpr std::size_t kSmallCallReserveMutations = kMaxPendingMutations / 16;
  static constexpr std::size_t kMaxSmallCallMutations = 32;
  // Completing or expiring a call costs several times as much as starting it. So while this many
  // calls are in progress, each iteration delays the next by kPacingFactor times the time that it
  // took to start its calls. See journal/batch-admission.md.
  static constexpr std::size_t kMaxUnpacedCalls = 4 * kMaxMutationsPerIteration;
  static constexpr int kPacingFactor = 7;
  // A thread that lacks CPU time starts only as many calls as it handles in this time. Each step of
  // a write takes an iteration, so longer ones would let every write miss its deadline.
  static constexpr Duration kMaxIterationTime = std::chrono::milliseconds(200);
  static constexpr std::size_t kMinCallsPerIteration = 16;
  // A thread that would handle a full iteration in this time is only saturated. With fewer calls,
  // it would send nearly as many requests, and become slower still.
  static constexpr Duration kMaxFullIterationTime = std::chrono::milliseconds(500);
  // Such a thread refuses the calls that have waited for this many times their `max_delay`.
  static constexpr int kMaxDelaysBeforeRefusal = 2;
  // The state of this many receivers fits the processor's second-level cache. So their requests are
  // sent before the calls of further receivers start.
  static constexpr std::size_t kReceiversPerBatch = 16;

  // A single mutation has its own form, so that no vector is allocated on one thread and freed on
  // another.
  using Mutations = std::variant<Mutation, std::vector<Mutation>>;
  using Done = std::variant<std::function<void(Status)>, std::function<void(std::vector<Status>)>>;

  // Its methods run on the loop.
  class Receiver {
   public:
    virtual ~Receiver() = default;
    virtual void StartCall(std::vector<Mutation> mutations, TimePoint call_time,
                           BootTime caller_deadline, Done done) = 0;
    virtual void RefuseCall(std::size_t mutation_count, Done done) = 0;
  };

  // The loop must have stopped before the queue is destroyed. `finish_batch` sends the requests of
  // the calls that have started.
  explicit CallQueue(
      Runtime& runtime, Task finish_batch = [] {})
      : runtime_(runtime), finish_batch_(std::move(finish_batch)) {}

  // The calls of one receiver start in submission order. One is refused in the next iteration
  // instead if, at the loop's current rate, the calls before it take over `max_delay`, or if
  // kMaxPendingMutations are pending.
  void PushCall(Receiver& receiver, Mutations mutations, Done done, Duration max_delay,
                BootTime caller_deadline = BootTime::max());
  // Starts the queued calls now if they are few and admission has no reason to delay them. Calls
  // that completions have just submitted then find their clients' state in the processor's cache.
  // Must run on the loop.
  void StartCallsEarly();
  // Ends a call that Receiver::StartCall has received. Must run on the loop.
  void FinishCall(std::size_t mutation_count);
  // Returns whether every call that was pushed has started or was refused.
  bool IsEmpty();
  bool IsNearlyFull() const { return pending_mutation_count_ >= kMaxPendingMutations / 8 * 7; }

 private:
  // A refusal allocates nothing, and its mutations are freed by the calling thread. Otherwise the
  // refusals alone would saturate the loop.
  struct Completion {
    Receiver* receiver = nullptr;
    std::size_t mutation_count = 0;
    Done done;
  };
  struct Call {
    Completion completion;
    Mutations mutations;
    TimePoint call_time;
    BootTime caller_deadline;
    TimePoint refusal_time;
  };

  bool IsFull(std::size_t mutation_count) const;
  void SubtractPendingMutations(std::size_t mutation_count);
  // These three require the lock. ComputeCallLimit returns how many calls may start, if the loop
  // took `elapsed` for the previous ones. TakeCalls returns whether calls remain.
  std::size_t ComputeCallLimit(Duration elapsed) const;
  void RefuseOverdueCalls(TimePoint now);
  bool TakeCalls(std::size_t max_count);
  void RunIteration();
  void StartCall(Call& call);
  void StartCallsInBatches();

  Runtime& runtime_;
  Task finish_batch_;
  // These five are confined to the loop.
  std::size_t previous_call_count_ = 0;
  bool was_limited_ = false;  // The previous iteration has left calls because of its time.
  std::vector<Call> running_calls_;
  std::size_t started_call_count_ = 0;
  std::unique_ptr<Timer> pacing_timer_;

  std::atomic<std::size_t> pending_mutation_count_ = 0;
  std::atomic<std::size_t> large_pending_mutation_count_ = 0;  // A part of that.
  std::mutex mutex_;
  // The calls of each future iteration. All but the last are full, and there is always one.
  std::deque<std::vector<Call>> iterations_{1};
  std::size_t last_iteration_mutation_count_ = 0;
  std::vector<Completion> refusals_;
  bool is_posted_ = false;
  TimePoint post_time_;
  Duration iteration_duration_{};
};

}  // namespace rpstore::client
