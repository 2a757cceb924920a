#include "client/call_queue.h"

#include <gtest/gtest.h>

#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;

class CallQueueTest : public testing::Test {
 protected:
  static constexpr int kCallsPerIteration = 8;

  void PushCalls(int count) {
    for (; count > 0; --count) {
      queue.PushCall(runtime.Now(), CallQueue::kMaxMutationsPerIteration / kCallsPerIteration,
                     [this] { ++run_count; });
    }
  }

  SimulatedWorld world{1};
  Runtime& runtime = world.AddMachine().StartProcess();
  CallQueue queue{runtime};
  int run_count = 0;
};

TEST_F(CallQueueTest, BacklogYieldsToOtherTasks) {
  PushCalls(100);
  int earlier_count = 0;
  runtime.Post([&] { earlier_count = run_count; });
  world.RunFor(1s);
  EXPECT_EQ(earlier_count, kCallsPerIteration);
  EXPECT_EQ(run_count, 100);
}

TEST_F(CallQueueTest, NeitherAPauseNorABurstAloneIsABacklog) {
  const TimePoint call_time = runtime.Now();
  queue.PushCall(call_time, CallQueue::kMinBacklogMutations, [] {});
  EXPECT_FALSE(queue.HasBacklogSince(call_time + 1s));
  PushCalls(1);
  EXPECT_FALSE(queue.HasBacklogSince(call_time));
  EXPECT_TRUE(queue.HasBacklogSince(call_time + 1s));
  world.RunFor(1s);
  EXPECT_FALSE(queue.HasBacklogSince(runtime.Now()));
}

}  // namespace
}  // namespace rpstore::client
