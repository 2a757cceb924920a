#include "client/rpc/request_slots.h"

#include <gtest/gtest.h>

#include "simulated_runtime/world.h"

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;

class RequestSlotsTest : public testing::Test {
 protected:
  void RecordPauses(std::size_t count, Duration length) {
    for (; count > 0; --count) slots.RecordPause(runtime.Now() + length, /*attempt_timeout=*/1s);
  }

  void AwaitSlots(std::size_t count) {
    for (; count > 0; --count) {
      slots.AwaitSlot([this](RequestSlots::Slot slot) { held_slots.push_back(std::move(slot)); });
    }
    world.RunFor(1ms);
  }

  SimulatedWorld world{1};
  Runtime& runtime = world.AddMachine().StartProcess();
  RequestSlots slots{runtime};
  std::vector<RequestSlots::Slot> held_slots;
};

TEST_F(RequestSlotsTest, FewPausesLimitNothing) {
  RecordPauses(RequestSlots::kMinLimitingPauseCount - 1, 1s);
  AwaitSlots(1000);
  EXPECT_EQ(held_slots.size(), 1000);
}

TEST_F(RequestSlotsTest, ManyPausesShareTheSlotsWithRequestsUntilTheyCease) {
  RecordPauses(20, 100ms);
  AwaitSlots(1000);
  EXPECT_EQ(held_slots.size(), RequestSlots::kSlotCount - 20);
  held_slots.pop_back();
  EXPECT_EQ(slots.TryAcquireSlot(), nullptr);
  world.RunFor(100ms);
  EXPECT_EQ(held_slots.size(), RequestSlots::kSlotCount);
  world.RunFor(1s);
  EXPECT_EQ(held_slots.size(), 999);
}

}  // namespace
}  // namespace rpstore::client
