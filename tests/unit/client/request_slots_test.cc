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

TEST_F(RequestSlotsTest, RareLossesAndThoseOfOneStalledHostLimitNothing) {
  for (std::uint64_t count = 0; count < 1000; ++count) {
    count % 20 == 0 ? slots.RecordLoss(NodeId{count + 1}, runtime.Now()) : slots.RecordDelivery();
    ASSERT_FALSE(slots.congestion().IsCongested(runtime.Now()));
  }
  for (int count = 0; count < 10; ++count) slots.RecordLoss(NodeId{1}, runtime.Now() - 1s);
  AwaitSlots(1000);
  EXPECT_EQ(held_slots.size(), 1000);
}

TEST_F(RequestSlotsTest, FrequentLossesHalveTheRequestsInFlightUntilTheyCease) {
  AwaitSlots(40);
  for (std::uint64_t node = 1; node < 10; ++node)
    slots.RecordLoss(NodeId{node}, runtime.Now() - 1s);
  held_slots.clear();
  AwaitSlots(100);
  EXPECT_EQ(held_slots.size(), 20);
  slots.RecordLoss(NodeId{1}, runtime.Now());
  held_slots.clear();
  world.RunFor(1ms);
  EXPECT_EQ(held_slots.size(), 10);
  world.RunFor(3s);
  EXPECT_EQ(held_slots.size(), 80);
}

TEST_F(RequestSlotsTest, DeliveriesEndACongestionEarly) {
  for (std::uint64_t node = 1; node < 10; ++node) slots.RecordLoss(NodeId{node}, runtime.Now());
  AwaitSlots(100);
  EXPECT_EQ(held_slots.size(), 1);
  for (int count = 0; count < 25; ++count) slots.RecordDelivery();
  held_slots.clear();
  world.RunFor(1ms);
  EXPECT_EQ(held_slots.size(), 99);
}

}  // namespace
}  // namespace rpstore::client
