#include "client/scan/read_budget.h"

#include <gtest/gtest.h>

#include <functional>

#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

// A stream whose consumer is busy renews its deadline whenever it runs.
TEST(ReadBudgetOrderTest, ResumedScanHasRoomAlthoughItsDeadlineHasMoved) {
  SimulatedWorld world(1);
  Runtime& runtime = world.AddMachine("client").StartProcess();
  ReadBudget budget(runtime, /*capacity_bytes=*/100);
  ReadBudget::Reservation reservation = budget.Reserve(100);
  TimePoint deadline = runtime.Now();
  int resumption_count = 0;
  const std::function<void()> resume = [&] {
    deadline += std::chrono::microseconds(1);
    if (++resumption_count < 100 && !budget.HasRoom(deadline)) budget.AwaitRoom(deadline, resume);
  };
  budget.AwaitRoom(deadline, resume);
  budget.AwaitRoom(deadline, resume);
  reservation = nullptr;
  world.RunFor(std::chrono::milliseconds(1));
  EXPECT_EQ(resumption_count, 2);
}

}  // namespace
}  // namespace rpstore::client
