// Forced recovery of a group that has missed a part of a spread or of a gather.

#include "simulation/forced_recovery_fixture.h"

namespace rpstore {
namespace {

constexpr int kRecordCount = 100;

struct LostStepsCase {
  const char* name;
  bool is_gather;  // From `target_` back to `source_`, which is always the recovered group.
  // The survivor is cut off at the first probe, and the other two replicas die at the second.
  const char* isolation_probe;
  const char* destruction_probe;
};

void PrintTo(const LostStepsCase& test_case, std::ostream* stream) { *stream << test_case.name; }

class LostSlotHandoffTest : public ForcedRecoveryTest,
                            public testing::WithParamInterface<LostStepsCase> {};

TEST_P(LostSlotHandoffTest, EachSlotGetsOneOwnerAndKeepsItsRecords) {
  for (int index = 1; index < kRecordCount; ++index) {
    ASSERT_TRUE(client_.Put(fmt::format("key{}", index), "old").ok());
  }
  const SlotMask moved_slots = SlotMask::All().GetLowest(kSlotCount / 2) | SlotMask::ForKey("key");
  const auto start_handoff = [&](const GroupRoute& target) {
    cluster_.FindLeader("key")->HandOff(KeyRange::All(), moved_slots, target,
                                        [](const Status& /*status*/) {});
  };
  if (GetParam().is_gather) {
    start_handoff(target_);
    WaitForProbe("handoff.finish_applied");
    world_.RunFor(100ms);
  }
  const Peer survivor = SelectSurvivor(source_);
  start_handoff(GetParam().is_gather ? source_ : target_);
  WaitForProbe(GetParam().isolation_probe);
  world_.network().IsolateMachine(GetMachine(survivor));
  WaitForProbe(GetParam().destruction_probe);
  DestroyLostNodes();
  RemoveLostNodes();
  world_.RunFor(10s);
  ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");

  const ScanResult scan = client_.Scan().value();
  EXPECT_EQ(scan.records.size(), kRecordCount);
  for (const auto& record : scan.records)
    EXPECT_TRUE(client_.Put(std::string(record.key), "new").ok());
  EXPECT_EQ(client_.Administer("verify").value()["problems"], nlohmann::json::array());
  EXPECT_GT(world_.GetProbeCount("recovery.range_confirmed"), 0);
  EXPECT_TRUE(cluster_.CheckHistory().ok()) << cluster_.CheckHistory().ToString();
}

INSTANTIATE_TEST_SUITE_P(
    LostSteps, LostSlotHandoffTest,
    testing::Values(
        LostStepsCase{"WholeSpread", false, "handoff.freeze_proposed", "handoff.finish_applied"},
        LostStepsCase{"UndecidedSpread", false, "handoff.offer_applied", "handoff.prepare_applied"},
        LostStepsCase{"FinishOfSpread", false, "handoff.decision_sent", "handoff.finish_applied"},
        LostStepsCase{"PreparationOfGather", true, "handoff.freeze_proposed",
                      "handoff.commit_applied"},
        LostStepsCase{"ActivationOfGather", true, "handoff.commit_proposed",
                      "handoff.finish_applied"}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace rpstore
