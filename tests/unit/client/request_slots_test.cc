#include "client/rpc/request_slots.h"

#include <gtest/gtest.h>

#include "simulated_runtime/world.h"
#include "support/known_bug.h"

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

  // Records `reply_count` replies of 30 nodes in turn, one each millisecond, after 20 ms each.
  void RecordReplies(int reply_count, const std::function<bool(std::uint64_t node)>& is_loss) {
    for (; reply_count > 0; --reply_count) {
      world.RunFor(1ms);
      const std::uint64_t node = 1 + ++recorded_count % 30;
      congestion.RecordReply(NodeId{node}, runtime.Now() - 20ms, is_loss(node));
    }
  }

  // Leaves a window of about 20 requests.
  void StartCongestion() {
    RecordReplies(1000, [](std::uint64_t) { return false; });
    while (!congestion.IsCongested(runtime.Now()))
      RecordReplies(1, [](std::uint64_t) { return true; });
  }

  std::uint64_t recorded_count = 0;
  SimulatedWorld world{1};
  Runtime& runtime = world.AddMachine().StartProcess();
  CongestionWindow congestion{runtime};
  RequestSlots slots{runtime, congestion};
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

TEST_F(RequestSlotsTest, RareLossesAndThoseOfOneZoneLimitNothing) {
  RecordReplies(3000, [&](std::uint64_t) { return recorded_count % 19 == 0; });
  RecordReplies(3000, [](std::uint64_t node) { return node % 3 == 0; });
  EXPECT_EQ(world.GetProbeCount("client.link_congested"), 0);
  AwaitSlots(1000);
  EXPECT_EQ(held_slots.size(), 1000);
}

TEST_F(RequestSlotsTest, FrequentLossesLimitTheRequestsInFlightUntilRepliesCease) {
  StartCongestion();
  AwaitSlots(100);
  const std::size_t window_size = held_slots.size();
  EXPECT_NEAR(static_cast<double>(window_size), 20, 1);
  world.RunFor(20ms);
  RecordReplies(5, [](std::uint64_t) { return true; });
  held_slots.clear();
  world.RunFor(1ms);
  EXPECT_EQ(held_slots.size(), window_size - 5);
  world.RunFor(3s);
  EXPECT_EQ(held_slots.size(), 100 - window_size);
}

TEST_F(RequestSlotsTest, DeliveriesEndACongestionOnlyOnceNoRequestWaits) {
  StartCongestion();
  AwaitSlots(1000);
  RecordReplies(4800, [](std::uint64_t) { return false; });
  held_slots.pop_back();
  world.RunFor(1ms);
  EXPECT_NEAR(static_cast<double>(held_slots.size()), 220, 2);
  while (!held_slots.empty()) {
    held_slots.clear();
    world.RunFor(1ms);
  }
  RecordReplies(1, [](std::uint64_t) { return false; });
  EXPECT_FALSE(congestion.IsCongested(runtime.Now()));
}

// A hundred threads with one request in flight each can still overflow the queue of their link.
TEST_F(RequestSlotsTest, ThreadWhoseRequestsAreAllLostPausesBetweenThem) {
  StartCongestion();
  RecordReplies(1000, [](std::uint64_t) { return true; });
  AwaitSlots(10);
  ASSERT_EQ(held_slots.size(), 1);
  held_slots.clear();
  world.RunFor(1ms);
  EXPECT_KNOWN_BUG("congested-client-collapses", held_slots.empty());
}

TEST_F(RequestSlotsTest, ClientsOfOneThreadShareTheWindowInTurn) {
  StartCongestion();
  AwaitSlots(1000);
  RequestSlots other_slots(runtime, congestion);
  EXPECT_EQ(other_slots.TryAcquireSlot(), nullptr);
  RequestSlots::Slot other_slot;
  other_slots.AwaitSlot([&](RequestSlots::Slot slot) { other_slot = std::move(slot); });
  world.RunFor(1ms);
  held_slots.resize(held_slots.size() - 2);
  world.RunFor(1ms);
  EXPECT_NE(other_slot, nullptr);
}

}  // namespace
}  // namespace rpstore::client
