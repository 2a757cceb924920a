// Replicas that return with an old or empty disk, and the fence that ends the wait for a lost one.
#include <gtest/gtest.h>

#include <algorithm>

#include "unit/raft/test_group.h"

namespace rpstore::raft {
namespace {

class OldDiskTest : public testing::TestWithParam<bool>, public TestGroup {
 protected:
  OldDiskTest() { ElectFounder(); }
};

TEST_P(OldDiskTest, ReplicaThatLostACommitDoesNotHelpToElectALeaderWithoutIt) {
  const bool is_disk_empty = GetParam();
  const DurableState old_disk = is_disk_empty ? DurableState{} : CopyDisk(kB);
  Isolate(kC);
  ASSERT_TRUE(CommitCommand());
  const LogPosition committed = GetRaft(kA).GetCommitPosition();
  HealLinks();
  Isolate(kA);
  RestartWithDisk(kB, old_disk);
  RunTicks(200);
  EXPECT_EQ(FindLeader(), NodeId{});

  HealLinks();
  RunTicks(20);
  EXPECT_TRUE(GetRaft(kC).log().Contains(committed));
  EXPECT_TRUE(GetRaft(kB).verified());
  EXPECT_EQ(installed_snapshot_count(), is_disk_empty ? 1 : 0);
}

INSTANTIATE_TEST_SUITE_P(OldAndEmpty, OldDiskTest, testing::Bool());

TEST_F(OldDiskTest, RolledBackLeaderCannotWinItsOldTermAgain) {
  const DurableState old_disk = CopyDisk(kB);
  ASSERT_TRUE(GetRaft(kA).TransferLeadership(kB).ok());
  ProcessEffects(kA);
  const Message timeout_now = messages().back();
  SetDiskStalled(kB, true);  // B collects both votes but appends nothing, so the logs stay equal.
  RunUntilIdle();
  ASSERT_EQ(CopyDisk(kC).hard_state.vote.node, kB);

  RestartWithDisk(kB, old_disk);
  SetDiskStalled(kB, false);
  GetRaft(kB).Step(timeout_now);
  RunUntilIdle();
  EXPECT_EQ(GetRaft(kB).term(), GetRaft(kC).term());
  EXPECT_EQ(GetRaft(kB).role(), ReplicaRole::kCandidate);
}

TEST_F(OldDiskTest, DelayedHeartbeatDoesNotCommitAnOverwrittenEntry) {
  Isolate(kA);
  ASSERT_FALSE(CommitCommand());
  const LogPosition overwritten = GetRaft(kA).log().GetLastPosition();
  const DurableState old_disk = CopyDisk(kA);
  RunTicks(20);
  HealLinks();
  RunTicks(4);
  const NodeId leader = FindLeader();
  for (int tick = 0; tick < Options{}.heartbeat_ticks; ++tick) GetRaft(leader).Tick();
  ProcessEffects(leader);
  const Message heartbeat = messages().front();
  ASSERT_EQ(heartbeat.to, kA);
  ASSERT_GE(heartbeat.commit.index, overwritten.index);

  RestartWithDisk(kA, old_disk);
  GetRaft(kA).Step(heartbeat);
  EXPECT_LT(GetRaft(kA).commit_index(), overwritten.index);
}

TEST_F(OldDiskTest, AcknowledgmentCountsOnlyWithTheWitness) {
  Isolate(kC);
  Restart(kB, /*witness_survives=*/true);
  EXPECT_TRUE(CommitCommand());
  Restart(kB, /*witness_survives=*/false);
  EXPECT_FALSE(CommitCommand());
}

TEST_F(OldDiskTest, RebootOfEveryReplicaRecovers) {
  for (const NodeId node : {kA, kB, kC}) Restart(node, /*witness_survives=*/false);
  RunTicks(20);
  Isolate(FindLeader());
  RunTicks(20);
  EXPECT_TRUE(CommitCommand());
}

TEST_F(OldDiskTest, FenceEndsTheWaitAndThenNeedsBothSurvivors) {
  Isolate(kA);
  Restart(kB, /*witness_survives=*/false);
  RunTicks(50);
  ASSERT_FALSE(CommitCommand());
  GetRaft(kC).FenceNode(kA, FenceKind::kFinal);
  RunTicks(20);
  EXPECT_TRUE(CommitCommand());
  EXPECT_EQ(CopyDisk(kB).hard_state.fenced, std::vector{kA});

  HealLinks();
  Isolate(kB);
  RunTicks(50);
  EXPECT_EQ(FindLeader(), NodeId{});
}

TEST_P(OldDiskTest, ProvisionalFenceAdmitsAnUnverifiedSurvivorOnlyAfterACommit) {
  const bool commits_first = GetParam();
  Isolate(kA);
  GetRaft(kC).FenceNode(kA, FenceKind::kProvisional);
  if (commits_first) RunTicks(20);
  Restart(kB, /*witness_survives=*/false);
  RunTicks(50);
  EXPECT_EQ(CommitCommand(), commits_first);
  EXPECT_EQ(CopyDisk(kB).hard_state.provisionally_fenced.empty(), commits_first);
}

TEST_P(OldDiskTest, ElectionIsForcedOnlyBeforeTheFirstCommitUnderAFence) {
  const auto count_forced_entries = [this] {
    return std::ranges::count_if(CopyDisk(kB).entries, &Entry::IsForcedRecovery);
  };
  const bool is_loss_accepted = GetParam();
  Isolate(kA);
  if (is_loss_accepted) Restart(kB, /*witness_survives=*/false);
  const DurableState unfenced_disk = CopyDisk(kB);
  GetRaft(kC).FenceNode(kA, is_loss_accepted ? FenceKind::kFinal : FenceKind::kProvisional);
  RunTicks(40);
  ASSERT_TRUE(CommitCommand());
  ASSERT_EQ(count_forced_entries(), is_loss_accepted ? 1 : 0);
  for (const auto& rebooted : std::vector<std::vector<NodeId>>{{kB}, {kC}, {kB, kC}}) {
    for (const NodeId node : rebooted) Restart(node, /*witness_survives=*/false);
    RunTicks(40);
    ASSERT_TRUE(CommitCommand());
  }
  RestartWithDisk(kB, unfenced_disk);
  Restart(kC, /*witness_survives=*/true);
  RunTicks(40);
  ASSERT_TRUE(CommitCommand());
  EXPECT_EQ(count_forced_entries(), is_loss_accepted ? 1 : 0);
}

}  // namespace
}  // namespace rpstore::raft
