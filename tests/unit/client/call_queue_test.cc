#include "client/call_queue.h"

#include <gtest/gtest.h>

#include <thread>

#include "runtime/event_loop.h"
#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;

class CallQueueTest : public testing::Test, private CallQueue::Receiver {
 protected:
  static constexpr std::size_t kIterationCalls = CallQueue::kMaxMutationsPerIteration;

  void PushCalls(std::size_t count) {
    for (; count > 0; --count) queue.PushCall(*this, Mutation{}, {}, /*max_delay=*/1s);
  }

  void PushBatches(std::size_t count, std::size_t batch_size) {
    for (; count > 0; --count)
      queue.PushCall(*this, std::vector<Mutation>(batch_size), {}, /*max_delay=*/1s);
  }

  void StartCall(std::vector<Mutation> mutations, TimePoint /*call_time*/,
                 BootTime /*caller_deadline*/, CallQueue::Done /*done*/) override {
    started_count += mutations.size();
  }
  void RefuseCall(std::size_t mutation_count, CallQueue::Done /*done*/) override {
    refused_count += mutation_count;
  }

  SimulatedWorld world{1};
  SimulatedMachine& machine = world.AddMachine();
  Runtime& runtime = machine.StartProcess();
  CallQueue queue{runtime};
  std::size_t started_count = 0;
  std::size_t refused_count = 0;
};

TEST_F(CallQueueTest, BurstYieldsToOtherTasksAndIsNotRefused) {
  PushCalls(12 * kIterationCalls + 1);
  std::size_t earlier_count = 0;
  runtime.Post([&] { earlier_count = started_count; });
  world.RunFor(1s);
  EXPECT_EQ(earlier_count, kIterationCalls);
  EXPECT_EQ(started_count, 12 * kIterationCalls + 1);
}

TEST_F(CallQueueTest, SmallCallsKeepAReserveBesideBatchesThatFillTheBound) {
  PushBatches(CallQueue::kMaxPendingMutations / kIterationCalls + 1, kIterationCalls);
  world.RunFor(1s);
  EXPECT_EQ(refused_count, kIterationCalls);
  PushCalls(CallQueue::kSmallCallReserveMutations + 1);
  world.RunFor(1s);
  EXPECT_EQ(refused_count, kIterationCalls + 1);
}

TEST_F(CallQueueTest, IterationEndsWithTheBatchThatFillsIt) {
  PushBatches(5, kIterationCalls - 1);
  std::size_t earlier_count = 0;
  runtime.Post([&] { earlier_count = started_count; });
  world.RunFor(1s);
  EXPECT_EQ(earlier_count, 2 * (kIterationCalls - 1));
  EXPECT_EQ(started_count, 5 * (kIterationCalls - 1));
}

TEST_F(CallQueueTest, CallsAreRefusedWhileTooManyMutationsArePending) {
  constexpr std::size_t kBatchSize = 128;
  PushBatches(CallQueue::kMaxPendingMutations / kBatchSize, kBatchSize);
  world.RunFor(1s);
  PushBatches(1, kBatchSize);
  queue.FinishCall(kBatchSize);
  PushBatches(2, kBatchSize);
  world.RunFor(1s);
  EXPECT_EQ(started_count, CallQueue::kMaxPendingMutations + kBatchSize);
  EXPECT_EQ(refused_count, 2 * kBatchSize);
}

TEST_F(CallQueueTest, HugeBatchLeavesRoomForOtherCalls) {
  PushBatches(1, 2 * CallQueue::kMaxPendingMutations);
  PushCalls(1);
  world.RunFor(1s);
  EXPECT_EQ(started_count, 2 * CallQueue::kMaxPendingMutations + 1);
}

TEST_F(CallQueueTest, PauseWithFewCallsRefusesNone) {
  machine.Pause();
  PushCalls(kIterationCalls - 1);
  world.RunFor(3s);
  PushCalls(1);
  machine.Resume();
  world.RunFor(1s);
  EXPECT_EQ(started_count, kIterationCalls);
}

TEST_F(CallQueueTest, ThreadThatLacksCpuTimeKeepsItsIterationsShortAndRefusesTheExcess) {
  // Each call takes 1 ms, and two are submitted meanwhile.
  PushCalls(2);
  const TimePoint end_time = world.Now() + 10s;
  while (world.Now() < end_time) {
    const std::size_t previous_count = started_count;
    ASSERT_TRUE(world.RunUntil([&] { return started_count > previous_count; }));
    const std::size_t count = started_count - previous_count;
    EXPECT_LE(count * 1ms, 2 * CallQueue::kMaxIterationTime);
    machine.Pause();
    PushCalls(2 * count);
    world.RunFor(count * 1ms);
    machine.Resume();
  }
  EXPECT_GT(started_count, 9500);
  EXPECT_GT(refused_count, 5000);
}

TEST_F(CallQueueTest, SaturatedOrPacedThreadKeepsItsIterationsFull) {
  PushCalls(6 * kIterationCalls);
  // Pacing begins after four iterations.
  for (const Duration iteration_time : {400ms, 400ms, 400ms, 900ms, 900ms, 900ms}) {
    const std::size_t previous_count = started_count;
    ASSERT_TRUE(world.RunUntil([&] { return started_count > previous_count; }));
    EXPECT_EQ(started_count - previous_count, kIterationCalls);
    machine.Pause();
    world.RunFor(iteration_time);
    machine.Resume();
  }
}

TEST_F(CallQueueTest, CallsAreRefusedOnlyWhileTheBacklogExceedsTheirMaxDelay) {
  machine.Pause();
  PushCalls(1);
  world.RunFor(400ms);
  PushCalls(10 * kIterationCalls);
  machine.Resume();
  world.RunFor(1s);
  EXPECT_EQ(started_count, 3 * kIterationCalls + 1);
  PushCalls(10 * kIterationCalls);
  world.RunFor(1s);
  EXPECT_EQ(refused_count, 7 * kIterationCalls);
}

TEST_F(CallQueueTest, FewCallsStartEarlyButNeverABacklog) {
  PushCalls(3);
  queue.StartCallsEarly();
  EXPECT_EQ(started_count, 3);
  PushCalls(kIterationCalls + 1);
  queue.StartCallsEarly();
  EXPECT_EQ(started_count, 3);
  world.RunFor(1s);
  EXPECT_EQ(started_count, kIterationCalls + 4);
}

TEST_F(CallQueueTest, CallsDoNotStartEarlyWhileStartsArePaced) {
  PushCalls(CallQueue::kMaxUnpacedCalls);
  world.RunFor(1s);
  PushCalls(1);
  queue.StartCallsEarly();
  EXPECT_EQ(started_count, CallQueue::kMaxUnpacedCalls);
}

TEST_F(CallQueueTest, CallsOfOneReceiverStartInOrderWithinOneBatch) {
  struct RecordingReceiver final : CallQueue::Receiver {
    void StartCall(std::vector<Mutation> mutations, TimePoint /*call_time*/,
                   BootTime /*caller_deadline*/, CallQueue::Done /*done*/) override {
      events += mutations.front().key;
    }
    void RefuseCall(std::size_t /*mutation_count*/, CallQueue::Done /*done*/) override {}
    std::string events;
  };
  std::vector<RecordingReceiver> receivers(3 * CallQueue::kReceiversPerBatch);
  CallQueue batching_queue(runtime, [&] {
    for (RecordingReceiver& receiver : receivers) receiver.events += '|';
  });
  for (const char* key : {"a", "b", "c"}) {
    for (RecordingReceiver& receiver : receivers)
      batching_queue.PushCall(receiver, Mutation{.key = key}, {}, /*max_delay=*/1s);
  }
  world.RunFor(1s);
  const std::array expected_events = {"abc||", "|abc|", "||abc"};
  for (std::size_t index = 0; index < receivers.size(); ++index) {
    EXPECT_EQ(receivers[index].events, expected_events[index / CallQueue::kReceiversPerBatch]);
  }
}

// Uses a real loop, because the simulated clock does not advance during a task.
class CallQueuePacingTest : public testing::Test, private CallQueue::Receiver {
 protected:
  static constexpr Duration kSlowStartTime = 5ms;

  // Runs the loop until `count` further calls have started.
  void StartCalls(std::size_t count) {
    for (; count > 1; --count) PushCall("");
    PushCall("last");
    loop->Run();
  }

  // Starts a slow call, which submits another one and then posts a task. Returns whether that task
  // ran before the second call started.
  bool IsCallAfterSlowStartDelayed() {
    PushCall("slow");
    loop->Run();
    return was_delayed_;
  }

  const std::unique_ptr<EventLoop> loop = EventLoop::Create({}).value();
  CallQueue queue{*loop};

 private:
  void PushCall(std::string key) {
    queue.PushCall(*this, Mutation{.key = std::move(key)}, {}, /*max_delay=*/1h);
  }

  void StartCall(std::vector<Mutation> mutations, TimePoint /*call_time*/,
                 BootTime /*caller_deadline*/, CallQueue::Done /*done*/) override {
    if (mutations.front().key == "slow") {
      std::this_thread::sleep_for(kSlowStartTime);
      has_task_run_ = false;
      PushCall("last");
      loop->Post([this] { has_task_run_ = true; });
    } else if (mutations.front().key == "last") {
      was_delayed_ = has_task_run_;
      loop->Stop();
    }
  }
  void RefuseCall(std::size_t /*mutation_count*/, CallQueue::Done /*done*/) override {
    ADD_FAILURE() << "a call was refused";
    loop->Stop();
  }

  bool has_task_run_ = false;
  bool was_delayed_ = false;
};

TEST_F(CallQueuePacingTest, StartsArePacedOnlyWhileManyCallsAreInProgress) {
  StartCalls(CallQueue::kMaxUnpacedCalls - 2);
  EXPECT_FALSE(IsCallAfterSlowStartDelayed());

  const TimePoint start_time = loop->Now();
  EXPECT_TRUE(IsCallAfterSlowStartDelayed());
  EXPECT_GE(loop->Now() - start_time, (1 + CallQueue::kPacingFactor) * kSlowStartTime);

  for (int count = 0; count < 3; ++count) queue.FinishCall(1);
  EXPECT_FALSE(IsCallAfterSlowStartDelayed());
}

}  // namespace
}  // namespace rpstore::client
