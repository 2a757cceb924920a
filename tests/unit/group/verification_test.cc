// A node that returns with an old disk and the witness that matches it.
#include <gmock/gmock.h>

#include "unit/group/toy_cluster.h"

namespace rpstore {
namespace {

class SupersededReplicaTest : public GroupFixture {
 protected:
  // Restarts `b` with a new runtime directory, which leaves the first witness as it is.
  void RenameRuntimeDirectory() {
    b.machine->Crash();
    old_image_ = b.machine->disk().CopyImage();
    b.runtime_directory = "/other_run";
    StartNode(b);
    ASSERT_TRUE(WaitUntilConverged());
  }

  // Rolls `b` back to before a write that `c` lacks, and cuts off `a`.
  void RollBackWrite() {
    IsolateNode(c);
    ASSERT_TRUE(Write("key", "new"));
    b.machine->Crash();
    b.machine->disk().RestoreImage(old_image_);
    b.runtime_directory = "/run";
    world.network().HealAllLinks();
    IsolateNode(a);
    StartNode(b);
    ASSERT_TRUE(world.RunUntil([&] { return b.IsVerified(); }, 1s));
  }

  void ExpectNoLostWrite() {
    world.RunFor(10s);
    EXPECT_FALSE(b.IsVerified());
    for (ToyNode* node : {&b, &c}) EXPECT_EQ(Read(*node, "key"), "error: unavailable");
    EXPECT_THAT(c.FindReplica()->GetStatus().waiting_for, testing::HasSubstr(a.peer.address));
    world.network().HealAllLinks();
    ASSERT_TRUE(WaitUntilConverged());
    EXPECT_EQ(Read(b, "key"), "new");
  }

  DiskImage old_image_;
};

TEST_F(SupersededReplicaTest, RuntimeDirectoryThatIsRenamedAwayAndBackLosesNoWrite) {
  RenameRuntimeDirectory();
  ASSERT_NO_FATAL_FAILURE(RollBackWrite());
  ExpectNoLostWrite();
}

TEST_F(SupersededReplicaTest, ReplicaIsInNoReadQuorumBeforeItIsTold) {
  RenameRuntimeDirectory();
  SetBatchFilter([&](const ToyNode& from, const ToyNode& to, const wire::GroupBatch& batch) {
    const bool is_between_followers = &from != &a && &to != &a;
    return FrameFault{.drop = is_between_followers && batch.raft_messages_size() > 0};
  });
  ASSERT_NO_FATAL_FAILURE(RollBackWrite());
  for (ToyNode* node : {&b, &c}) EXPECT_EQ(Read(*node, "key"), "error: unavailable");
  EXPECT_TRUE(b.IsVerified());
}

TEST_F(SupersededReplicaTest, RevocationSurvivesACrash) {
  RenameRuntimeDirectory();
  ASSERT_NO_FATAL_FAILURE(RollBackWrite());
  ASSERT_TRUE(world.RunUntil([&] { return !b.IsVerified(); }, 2s));
  world.RunFor(10ms);
  b.machine->Crash();
  IsolateNode(b);
  StartNode(b);
  world.RunFor(1s);
  EXPECT_FALSE(b.IsVerified());
}

TEST_F(SupersededReplicaTest, InstallingASnapshotKeepsTheVerification) {
  RenameRuntimeDirectory();
  const Verification verification = b.FindReplica()->GetVerification();
  IsolateNode(b);
  OverflowLog();
  world.network().HealAllLinks();
  ASSERT_TRUE(WaitUntilConverged());
  ASSERT_GT(world.GetProbeCount("group.snapshot_replaces_replica"), 0);
  EXPECT_EQ(b.FindReplica()->GetVerification(), verification);
  EXPECT_EQ(b.FindReplica()->GetVerificationRecord(b.peer.id), verification);
}

// The leader appends an entry for `b` while that awaits its restart confirmation.
TEST_F(GroupFixture, SecondCrashBeforeTheConfirmationNeedsNoThirdMember) {
  c.machine->CutPower();
  awaits_restart_confirmation = true;
  SetBatchFilter([](const ToyNode&, const ToyNode&, const wire::GroupBatch& batch) {
    return FrameFault{.drop = batch.control_messages_size() > 0};
  });
  const LogPosition last_entry = a.FindReplica()->GetStatus().last_entry;
  b.machine->Crash();
  StartNode(b);
  ASSERT_TRUE(
      world.RunUntil([&] { return b.FindReplica()->GetStatus().last_entry > last_entry; }, 1s));
  ASSERT_TRUE(b.FindReplica()->GetStatus().awaits_confirmation);
  b.machine->Crash();
  world.network().SetFrameFilter(nullptr);
  StartNode(b);
  EXPECT_TRUE(Write("key", "new"));
}

// The crash falls before, between and after the steps that record the member.
TEST(VerificationUpgradeTest, MemberThatCrashesWhileTheGateRisesStaysVerified) {
  for (Duration delay{}; delay < 200ms; delay += 3ms) {
    SCOPED_TRACE(delay / 1ms);
    ToyCluster cluster(1, ClusterVersion::kRelease06);
    ASSERT_TRUE(cluster.FoundGroup().ok());
    ToyNode& member = cluster.b;
    cluster.RebootNode(member);
    ASSERT_TRUE(cluster.WaitUntilConverged());
    ASSERT_TRUE(cluster.a.FindReplica()->GetVerificationRecord(member.peer.id).IsEmpty());
    cluster.c.machine->CutPower();
    cluster.version_gate->RaiseVersion(kLatestClusterVersion);
    cluster.world.RunFor(delay);
    member.machine->Crash();
    cluster.StartNode(member);
    ASSERT_TRUE(cluster.Write("key", "new"));
    cluster.world.RunFor(200ms);
    EXPECT_EQ(cluster.a.FindReplica()->GetVerificationRecord(member.peer.id),
              member.FindReplica()->GetVerification());
    EXPECT_EQ(cluster.world.GetProbeCount("group.verification_revoked"), 0);
  }
}

}  // namespace
}  // namespace rpstore
