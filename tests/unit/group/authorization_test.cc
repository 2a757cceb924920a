// Which replicas accept an operator's authorization after a reboot, and what a late one keeps.
#include <gmock/gmock.h>

#include "storage/wal/wal_reader.h"
#include "unit/group/toy_cluster.h"

namespace rpstore {
namespace {

class GroupAuthorizationTest : public GroupFixture {
 protected:
  // Only `a` and `b` have the write.
  void WriteWithoutC() {
    IsolateNode(c);
    ASSERT_TRUE(Write("key", "new"));
    ASSERT_TRUE(Write("later", "new"));
  }

  void CutAllPower() {
    for (ToyNode* node : {&a, &b, &c}) node->machine->CutPower();
    world.network().HealAllLinks();
  }

  void StartWithoutA() {
    for (ToyNode* node : {&b, &c}) StartNode(*node);
    world.RunFor(3s);
    ASSERT_EQ(FindLeader(), nullptr);
  }

  // Returns the answer of `b`. Unless that is ok, `c` is not asked.
  Status AuthorizeBAndC() {
    raft::Authorization authorization;
    for (const ToyNode* node : {&b, &c}) {
      const Replica& replica = *node->FindReplica();
      authorization.highest_term = std::max(authorization.highest_term, replica.GetRoute().term);
      authorization.voters.push_back({node->peer.id, replica.GetStatus().incarnation});
    }
    const Status status = b.FindReplica()->Authorize(authorization);
    return status.ok() ? c.FindReplica()->Authorize(authorization) : status;
  }

  void ExpectBIsIneligibleUntilVerified() {
    for (int reboot_count = 0; reboot_count < 3; ++reboot_count) {
      EXPECT_TRUE(b.FindReplica()->GetStatus().may_have_lost_entries);
      EXPECT_FALSE(AuthorizeBAndC().ok());
      RebootNode(b);
      world.RunFor(1s);
    }
    StartNode(a);
    ASSERT_TRUE(WaitUntilConverged());
    EXPECT_EQ(Read(b, "key"), "new");
    CutAllPower();
    StartWithoutA();
    EXPECT_TRUE(AuthorizeBAndC().ok());
  }

  WalContents ReadWalOfB() {
    return ReadWal(b.machine->runtime().file_system(), "/data/wal", {}).value();
  }

  void ExpectAReturnsWithCopies(std::size_t copy_count) {
    StartNode(a);
    ASSERT_TRUE(WaitUntilConverged());
    world.RunFor(1s);
    EXPECT_THAT(a.host->ListRetainedCopies(), testing::SizeIs(copy_count));
  }

  void ServeWithoutA() {
    CutAllPower();
    StartWithoutA();
    ASSERT_TRUE(AuthorizeBAndC().ok());
    ASSERT_TRUE(Write("other", "value"));
  }
};

TEST_F(GroupAuthorizationTest, LateReplicaWithNothingToDiscardRetainsNoCopy) {
  WriteWithoutC();
  ServeWithoutA();
  EXPECT_EQ(Read(c, "key"), "new");
  ExpectAReturnsWithCopies(0);
}

TEST_F(GroupAuthorizationTest, NorDoesOneThatNeedsASnapshot) {
  ServeWithoutA();
  OverflowLog();
  ExpectAReturnsWithCopies(0);
  EXPECT_GT(world.GetProbeCount("group.snapshot_replaces_replica"), 0);
}

TEST_F(GroupAuthorizationTest, NorDoesOneThatWasReplaced) {
  ServeWithoutA();
  ASSERT_TRUE(ReplaceMember(a, d));
  ExpectAReturnsWithCopies(0);
  EXPECT_EQ(a.FindReplica(), nullptr);
}

class FalseStatementTest : public GroupAuthorizationTest {
 protected:
  void SetUp() override {
    GroupAuthorizationTest::SetUp();
    const DiskImage old_image = b.machine->disk().CopyImage();
    WriteWithoutC();
    b.machine->CutPower();
    b.machine->disk().RestoreImage(old_image);
    applied_commands.clear();  // The group applies other commands at these indexes.
    ServeWithoutA();
    ASSERT_EQ(Read(c, "key"), "old");
  }
};

TEST_F(FalseStatementTest, LateReplicaRetainsItsCopyBeforeATruncation) {
  ExpectAReturnsWithCopies(1);
  EXPECT_EQ(Read(a, "other"), "value");
}

TEST_F(FalseStatementTest, LateReplicaRetainsItsCopyBeforeASnapshot) {
  OverflowLog();
  ExpectAReturnsWithCopies(1);
}

TEST_F(FalseStatementTest, LateReplicaRetainsItsCopyBeforeItsDeletion) {
  ASSERT_TRUE(ReplaceMember(a, d));
  ExpectAReturnsWithCopies(1);
}

TEST_F(GroupAuthorizationTest, DamagedLogIsRecordedWithTheFirstBatch) {
  WriteWithoutC();
  const WalContents contents = ReadWalOfB();
  ASSERT_TRUE(Write("last", "new"));
  CutAllPower();
  b.machine->disk().FlipBit(contents.files.back().path, contents.newest_batch.value().offset);
  StartNode(b);
  b.machine->CutPower();  // Before the event loop has run.
  StartWithoutA();
  EXPECT_EQ(world.GetProbeCount("wal.damage_detected"), 1);
  ExpectBIsIneligibleUntilVerified();
}

TEST_F(GroupAuthorizationTest, RollbackThatTheWitnessDetectsIsRecorded) {
  const DiskImage old_image = b.machine->disk().CopyImage();
  WriteWithoutC();
  b.machine->Crash();
  b.machine->disk().RestoreImage(old_image);
  StartNode(b);
  CutAllPower();
  StartWithoutA();
  ExpectBIsIneligibleUntilVerified();
}

TEST_F(GroupAuthorizationTest, LogFileThatWasDeclaredLostIsRecorded) {
  const DiskImage old_image = b.machine->disk().CopyImage();
  WriteWithoutC();
  CutAllPower();
  // The other files then equal those of a node that has stopped earlier.
  b.machine->disk().RestoreImage(old_image);
  ASSERT_TRUE(
      b.machine->disk().OpenFile("/data/wal/0000000000000000.wal", OpenMode::kCreateOrTruncate));
  StartWithoutA();
  ExpectBIsIneligibleUntilVerified();
}

TEST_F(GroupAuthorizationTest, RecreationIsRecorded) {
  WriteWithoutC();
  CutAllPower();
  b.machine->disk().Wipe();
  StartWithoutA();
  ASSERT_NE(b.FindReplica(), nullptr);
  ExpectBIsIneligibleUntilVerified();
}

TEST_F(GroupAuthorizationTest, ReportedRollbackIsRecorded) {
  WriteWithoutC();
  CutAllPower();
  StartWithoutA();
  EXPECT_FALSE(b.host->RecordRollback());
  world.RunFor(100ms);
  EXPECT_TRUE(b.host->RecordRollback());
  ExpectBIsIneligibleUntilVerified();
}

}  // namespace
}  // namespace rpstore
