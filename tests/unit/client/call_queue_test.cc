#include "client/call_queue.h"

#include <gtest/gtest.h>

#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;

class CallQueueTest : public testing::Test {
 protected:
  // An admitted call takes 0.1 ms.
  void PushCalls(int count, Duration max_delay) {
    for (; count > 0; --count) {
      queue.PushCall(runtime.Now() + max_delay, [this](bool is_admitted) {
        ++(is_admitted ? admitted_count : refused_count);
        if (is_admitted) machine.JumpClocksForward(100us);
      });
    }
  }

  SimulatedWorld world{1};
  SimulatedMachine& machine = world.AddMachine();
  Runtime& runtime = machine.StartProcess();
  CallQueue queue{runtime};
  int admitted_count = 0;
  int refused_count = 0;
};

TEST_F(CallQueueTest, BacklogYieldsToOtherTasksAndIsRefusedWhenLate) {
  PushCalls(1000, 50ms);
  int earlier_count = 0;
  runtime.Post([&] { earlier_count = admitted_count; });
  world.RunFor(1s);
  EXPECT_EQ(earlier_count, 200);
  EXPECT_NEAR(admitted_count, 490, 10);
  EXPECT_EQ(admitted_count + refused_count, 1000);
}

TEST_F(CallQueueTest, PauseAloneRefusesNothing) {
  PushCalls(5, 50ms);
  machine.JumpClocksForward(1s);
  world.RunFor(1s);
  EXPECT_EQ(admitted_count, 5);
}

}  // namespace
}  // namespace rpstore::client
