#include <gmock/gmock.h>

#include "storage/wal/wal_batch.h"
#include "unit/wal/wal_fixture.h"

namespace rpstore {
namespace {

using testing::ElementsAre;

class WalTest : public testing::Test, public WalFixture {
 protected:
  // Batch 0 is the empty one that Open writes. Each small batch occupies one sector.
  void DamageBatch(std::uint64_t batch_index) {
    machine.disk().FlipBit(first_path_, batch_index * kWalSectorBytes + 100);
  }

 private:
  const std::string first_path_ = machine.disk().ListFiles(".wal").at(0);
};

TEST_F(WalTest, RecordsOfOneIterationShareAWriteAndASync) {
  const std::uint64_t initial_count = machine.file_operation_count();
  for (int count = 0; count < 20; ++count) Append(kSecondGroup, "x");
  EXPECT_EQ(wal->GetPendingBytes(), 20);
  AppendAndSync(kFirstGroup, "y");
  EXPECT_EQ(durable_counts[kSecondGroup], 20);
  EXPECT_EQ(machine.file_operation_count() - initial_count, 2);
}

TEST_F(WalTest, RecoveryReturnsOnlyRecordsAfterEachCheckpoint) {
  AppendAndSync(kFirstGroup, "covered");
  AppendAndSync(kSecondGroup, "second");
  Checkpoint(kFirstGroup);
  AppendAndSync(kFirstGroup, "first");
  machine.CutPower();
  Open();
  EXPECT_THAT(GetRecovered(kFirstGroup), ElementsAre("first"));
  EXPECT_THAT(GetRecovered(kSecondGroup), ElementsAre("second"));
}

TEST_F(WalTest, TornLastBatchIsNotDamage) {
  AppendAndSync(kFirstGroup, "kept");
  AppendAndSync(kFirstGroup, "torn");
  DamageBatch(2);
  CrashAndOpen();
  EXPECT_FALSE(recovery.damaged);
  EXPECT_THAT(GetRecovered(kFirstGroup), ElementsAre("kept"));
}

TEST_F(WalTest, BitFlipInTheMiddleUnverifiesOnlyTheAffectedGroup) {
  witness->SetVerified(kFirstGroup, true);
  witness->SetVerified(kSecondGroup, true);
  for (const char* payload : {"before", "flipped", "after"}) AppendAndSync(kFirstGroup, payload);
  AppendAndSync(kSecondGroup, "unaffected");
  DamageBatch(2);
  CrashAndOpen();
  EXPECT_TRUE(recovery.damaged);
  EXPECT_FALSE(witness->IsVerified(kFirstGroup));
  EXPECT_TRUE(witness->IsVerified(kSecondGroup));
  EXPECT_THAT(GetRecovered(kSecondGroup), ElementsAre("unaffected"));

  AppendAndSync(kFirstGroup, "repaired");
  DamageBatch(2);  // The fault was transient: the abandoned records are readable again.
  CrashAndOpen();
  EXPECT_THAT(GetRecovered(kFirstGroup), ElementsAre("before", "repaired"));
}

TEST_F(WalTest, UnreadableFileFailsTheStartAndKeepsItsRecords) {
  witness->SetVerified(kFirstGroup, true);
  for (const char* payload : {"first", "second"}) AppendAndSync(kFirstGroup, payload);
  machine.Crash();
  machine.disk().InjectErrors({.path_substring = ".wal", .operation = FileOperation::kRead});
  EXPECT_EQ(TryOpen().code(), StatusCode::kIoError);
  machine.disk().ClearFaults();
  CrashAndOpen();
  EXPECT_TRUE(witness->IsVerified(kFirstGroup));
  AppendAndSync(kFirstGroup, "third");
  CrashAndOpen();
  EXPECT_THAT(GetRecovered(kFirstGroup), ElementsAre("first", "second", "third"));
}

TEST_F(WalTest, GroupThatIsNotRecoveredLosesItsVerifiedBit) {
  witness->SetVerified(kFirstGroup, true);
  witness->SetVerified(kSecondGroup, true);
  checkpoints.erase(kFirstGroup);
  CrashAndOpen();
  EXPECT_THAT(witness->ListVerifiedGroups(), ElementsAre(kSecondGroup));
}

TEST_F(WalTest, DeletedFileStopsTheProcessWithoutAcknowledging) {
  machine.disk().Remove("/data");
  AppendAndSync(kFirstGroup, "unlinked");
  EXPECT_FALSE(machine.IsRunning());
  EXPECT_EQ(durable_counts[kFirstGroup], 0);
}

TEST_F(WalTest, FailedSyncStopsTheProcessWithoutAcknowledging) {
  machine.disk().FailNextSync();
  AppendAndSync(kFirstGroup, "discarded");
  EXPECT_FALSE(machine.IsRunning());
  EXPECT_EQ(durable_counts[kFirstGroup], 0);
  Open();
  EXPECT_THAT(GetRecovered(kFirstGroup), ElementsAre());
}

TEST_F(WalTest, RecycledFilesBoundDiskUseAndYieldNoStaleRecords) {
  for (int count = 0; count < 1000; ++count) {
    AppendAndSync(kFirstGroup, "stale");
    for (const GroupId group : wal->GetGroupsUnderPressure()) Checkpoint(group);
  }
  EXPECT_GT(world.GetProbeCount("wal.file_recycled"), 20);
  EXPECT_LE(machine.disk().GetUsedBytes(), 10 * kTestFileBytes);
  Checkpoint(kFirstGroup);
  AppendAndSync(kFirstGroup, "live");
  CrashAndOpen();
  EXPECT_THAT(GetRecovered(kFirstGroup), ElementsAre("live"));
}

TEST_F(WalTest, PressureNamesTheOldestGroupFirst) {
  AppendAndSync(kSecondGroup, "oldest");
  EXPECT_THAT(wal->GetGroupsUnderPressure(), ElementsAre());
  for (int count = 0; count < 100; ++count) AppendAndSync(kFirstGroup, "x");
  EXPECT_THAT(wal->GetGroupsUnderPressure(), ElementsAre(kSecondGroup, kFirstGroup));
  Checkpoint(kSecondGroup);
  EXPECT_THAT(wal->GetGroupsUnderPressure(), ElementsAre(kFirstGroup));
}

TEST_F(WalTest, FullDiskDelaysRecordsAndPermitsARestart) {
  machine.disk().SetFull(true);
  for (int count = 0; count < 30; ++count) AppendAndSync(kFirstGroup, "x");
  EXPECT_TRUE(wal->IsDiskFull());
  EXPECT_LT(durable_counts[kFirstGroup], 30);
  CrashAndOpen();
  EXPECT_EQ(GetRecovered(kFirstGroup).size(), durable_counts[kFirstGroup]);

  AppendAndSync(kSecondGroup, "delayed");
  machine.disk().SetFull(false);
  EXPECT_TRUE(
      world.RunUntil([&] { return durable_counts[kSecondGroup] == 1 && !wal->IsDiskFull(); }));
}

TEST_F(WalTest, RestartOnAFullCopyOnWriteDiskKeepsTheBitsOnlyIfTheLastBatchWasSynced) {
  witness->SetVerified(kFirstGroup, true);
  AppendAndSync(kFirstGroup, "synced");
  machine.disk().SetCopyOnWrite(true);
  machine.disk().SetFull(true);
  CrashAndOpen();
  EXPECT_TRUE(witness->IsVerified(kFirstGroup));

  machine.disk().SetFull(false);
  AppendAndSync(kFirstGroup, "later");
  witness->SetSequence(witness->GetSequence() - 1);  // As after a crash before the sync returned.
  machine.disk().SetFull(true);
  CrashAndOpen();
  EXPECT_FALSE(witness->IsVerified(kFirstGroup));

  machine.disk().SetFull(false);
  DamageBatch(2);  // It was only in the page cache.
  AppendAndSync(kFirstGroup, "last");
  machine.CutPower();
  Open();
  EXPECT_THAT(GetRecovered(kFirstGroup), ElementsAre("synced", "later", "last"));
}

TEST(WalPowerLossTest, KeepsAPrefixWithEveryAcknowledgedRecord) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    WalFixture fixture(seed);
    std::vector<std::string> appended;
    for (int restart = 0; restart < 4; ++restart) {
      fixture.machine.CutPowerAtFileOperation(1 + fixture.world.random()() % 40);
      while (fixture.machine.IsRunning()) {
        const std::uint64_t draw = fixture.world.random()();
        appended.push_back(std::to_string(draw) + std::string(draw % 2000, 'x'));
        fixture.Append(kFirstGroup, appended.back());
        fixture.world.RunFor(std::chrono::microseconds(400));
      }
      fixture.Open();
      const std::vector<std::string> recovered = fixture.GetRecovered(kFirstGroup);
      ASSERT_FALSE(fixture.recovery.damaged) << seed;
      ASSERT_GE(recovered.size(), fixture.durable_counts[kFirstGroup]) << seed;
      appended.resize(recovered.size());
      ASSERT_EQ(recovered, appended) << seed;
      fixture.durable_counts[kFirstGroup] = recovered.size();
    }
  }
}

}  // namespace
}  // namespace rpstore
