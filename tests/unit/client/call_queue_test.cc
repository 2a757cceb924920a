#include "client/call_queue.h"

#include <gtest/gtest.h>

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
                 CallQueue::Done /*done*/) override {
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
  PushCalls(1);
  queue.FinishCall(kBatchSize);
  PushCalls(kBatchSize + 1);
  world.RunFor(1s);
  EXPECT_EQ(started_count, CallQueue::kMaxPendingMutations + kBatchSize);
  EXPECT_EQ(refused_count, 2);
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

}  // namespace
}  // namespace rpstore::client
