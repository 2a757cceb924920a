// What a change window tells a backup chain about the keys that a repair has lost.

#include "client/changes/removed_interval.h"
#include "simulation/forced_recovery_fixture.h"

namespace rpstore {
namespace {

class WindowLossTest : public ForcedRecoveryTest {
 protected:
  void StartWindow() {
    removals_.clear();
    client_.core().ReadChanges(
        {.cursor = std::exchange(end_, {}).cursor, .timeout = 600s},
        [this](const ChangeBatch& batch, Callback<bool> resume) {
          if (batch.removals) absl::c_copy(*batch.removals, std::back_inserter(removals_));
          resume(true);
        },
        [this](ChangeEnd end) { end_ = std::move(end); });
  }

  void FinishWindow() {
    ASSERT_TRUE(world_.RunUntil([this] { return end_.is_complete; }));
  }

  void DestroyAndRepair(const GroupRoute& route) {
    lost_nodes_ = route.members;
    DestroyLostNodes();
    RemoveLostNodes();
    world_.RunFor(90s);
    ASSERT_EQ(client_.Administer("repair", {{"accept_data_loss", true}}).value().at("ok"), true);
  }

  ChangeEnd end_;
  std::vector<RemovedInterval> removals_;
};

// A chain would otherwise take the erasure for the reason why the rewritten key is absent.
TEST_F(WindowLossTest, RereadReportsALossThatFollowsTheFirstScan) {
  StartWindow();
  FinishWindow();
  ASSERT_TRUE(client_.Erase("key").ok());
  ASSERT_TRUE(client_.Put("key", "lost value").ok());
  StartWindow();
  WaitForProbe("changes.removals_reread");
  DestroyAndRepair(source_);
  FinishWindow();
  const RemovedInterval expected{.range = KeyRange::ForKey("key"), .lost_slots = SlotMask::All()};
  EXPECT_EQ(removals_, std::vector{expected});
}

TEST_F(WindowLossTest, LossOfOneSiblingDoesNotHideAnErasureInTheOther) {
  const SlotMask kept_slots = SlotMask::ForKey("key");
  cluster_.FindLeader("key")->HandOff(KeyRange::All(), ~kept_slots, target_,
                                      [](const Status& /*status*/) {});
  WaitForProbe("handoff.finish_applied");
  StartWindow();
  FinishWindow();
  ASSERT_TRUE(client_.Erase("key").ok());
  DestroyAndRepair(target_);
  ASSERT_TRUE(
      world_.RunUntil([this] { return world_.GetProbeCount("handoff.slots_gathered") > 0; }));
  StartWindow();
  FinishWindow();
  const KeyRange key = KeyRange::ForKey("key");
  const std::vector<RemovedInterval> expected = {{{"", key.low}, ~kept_slots},
                                                 {.range = key,
                                                  .lost_slots = ~kept_slots,
                                                  .erased_slots = kept_slots,
                                                  .possible_erasures = {{key, ~kept_slots}}},
                                                 {{key.high, GetEndKey()}, ~kept_slots}};
  EXPECT_EQ(removals_, expected);
}

}  // namespace
}  // namespace rpstore
