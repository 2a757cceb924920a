// Look-ups of a range whose hash slots are divided among several groups.

#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// The parameter is the `addressing` setting.
class SiblingAddressingTest : public testing::TestWithParam<std::string> {
 protected:
  static constexpr int kSiblingCount = 8;

  static std::string MakeKey(int index) { return fmt::format("K{:06}", index); }

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
    BucketGroup* source = cluster_.FindLeader("K");
    SlotMask remaining;
    const auto routes = cluster_.node(0)->context().membership.groups();
    for (const auto& entry : routes) {
      if (entry.first == source->replica().group()) continue;
      const SlotMask slots = remaining.GetLowest(kSlotCount / kSiblingCount);
      if (slots == remaining) break;
      remaining -= slots;
      ASSERT_TRUE(AwaitResult<Status>(world_, [&](auto done) {
                    source->HandOff(KeyRange::All(), slots, entry.second, done);
                  }).ok());
    }
    world_.RunFor(3s);
  }

  // A new client writes to the leader of `first_slot`, and then to random slots.
  bool HasMissAfterFirstWrite(int first_slot) {
    int index = 0;
    while (GetKeySlot(MakeKey(index)) != first_slot) ++index;
    const std::size_t leader = cluster_.FindReplicaNodes(MakeKey(index)).at(0);
    SimClient& writer = cluster_.AddClient({.seeds = {cluster_.machine(leader).address()}});
    const std::uint64_t fetch_count = world_.GetProbeCount("client.routes_fetched");
    for (int count = 0; count < 40; ++count) EXPECT_TRUE(writer.Put(MakeKey(index++), "v").ok());
    return writer.core().GetStats().forwards > 0 ||
           world_.GetProbeCount("client.routes_fetched") > fetch_count;
  }

  SimCluster cluster_{
      {.node_count = 24, .settings = {{"bucket-capacity", "4KiB"}, {"addressing", GetParam()}}}};
  SimulatedWorld& world_ = cluster_.world();
};

INSTANTIATE_TEST_SUITE_P(, SiblingAddressingTest, testing::Values("index", "image", "broadcast"));

TEST_P(SiblingAddressingTest, NewClientsReachTheOwnerOfTheirSlotInTwoForwards) {
  std::set<std::uint64_t> groups;
  for (int index = 0; index < 100; ++index) {
    const TimePoint start_time = world_.Now();
    SimClient& writer = cluster_.AddClient();
    ASSERT_TRUE(writer.Insert(MakeKey(index), "v").ok());
    EXPECT_LE(writer.core().GetStats().forwards, 2);
    SimClient& reader = cluster_.AddClient();
    const Location location = reader.Locate(MakeKey(index)).value();
    EXPECT_LE(reader.core().GetStats().forwards, 2);
    EXPECT_EQ(GroupId{location.group}, cluster_.FindLeader(MakeKey(index))->replica().group());
    EXPECT_LT(world_.Now() - start_time, 100ms);
    groups.insert(location.group);
  }
  EXPECT_EQ(groups.size(), kSiblingCount);
  EXPECT_EQ(world_.GetProbeCount("index.page_split"), 0);  // All entries have one low bound.
}

using SiblingPageTest = SiblingAddressingTest;
INSTANTIATE_TEST_SUITE_P(, SiblingPageTest, testing::Values("index"));

TEST_P(SiblingPageTest, OwnerListsTheSiblingsToWhichItHandedSlots) {
  EXPECT_FALSE(HasMissAfterFirstWrite(kSlotCount - 1));  // The source has kept this slot.
}

// After the loss of a zone, such a miss can wait for several dead nodes.
TEST_P(SiblingPageTest, OwnerThatReceivedSlotsListsTheOtherSiblings) {
  for (int slot = 0; slot < kSlotCount; slot += kSlotCount / kSiblingCount)
    EXPECT_FALSE(HasMissAfterFirstWrite(slot)) << "slot " << slot;
}

TEST_P(SiblingPageTest, OwnersListTheSiblingsLongAfterTheHandoffs) {
  world_.RunFor(12s);  // Longer than a former owner remembers a handoff.
  for (int slot = 0; slot < kSlotCount; slot += kSlotCount / kSiblingCount)
    EXPECT_FALSE(HasMissAfterFirstWrite(slot)) << "slot " << slot;
}

TEST_P(SiblingPageTest, NewLeadersListTheSiblings) {
  for (int slot = 0; slot < kSlotCount; slot += kSlotCount / kSiblingCount) {
    int index = 0;
    while (GetKeySlot(MakeKey(index)) != slot) ++index;
    // Leaderships are balanced at whole seconds, and a transfer during the writes causes a forward.
    world_.RunFor(1100ms - world_.Now().time_since_epoch() % 1s);
    const std::size_t leader = cluster_.FindReplicaNodes(MakeKey(index)).at(0);
    cluster_.machine(leader).Pause();
    world_.RunFor(2s);
    cluster_.machine(leader).Resume();
    world_.RunFor(500ms);
    ASSERT_NE(cluster_.FindReplicaNodes(MakeKey(index)).at(0), leader);
    EXPECT_FALSE(HasMissAfterFirstWrite(slot)) << "slot " << slot;
  }
}

TEST_P(SiblingPageTest, PageSplitsKeepTheSiblingsThatCrossTheNewBound) {
  SimClient& writer = cluster_.AddClient();
  const std::uint64_t broadcast_count = world_.GetProbeCount("index.broadcast");
  // Only the siblings with the lower slots split, so the others span every page.
  for (int index = 0; index < 1200; ++index) {
    if (GetKeySlot(MakeKey(index)) < kSlotCount / 2) {
      ASSERT_TRUE(writer.Insert(MakeKey(index), std::string(500, 'v')).ok());
    } else {
      ASSERT_TRUE(cluster_.AddClient().Locate(MakeKey(index)));
    }
    world_.RunFor(5ms);
  }
  EXPECT_GT(world_.GetProbeCount("index.page_split"), 5);
  EXPECT_EQ(world_.GetProbeCount("index.broadcast"), broadcast_count);
}

}  // namespace
}  // namespace rpstore
