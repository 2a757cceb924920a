#include <gmock/gmock.h>

#include "protocol/frame.h"
#include "raft/generation.h"
#include "unit/group/toy_cluster.h"

namespace rpstore {
namespace {

class GroupMembershipTest : public GroupFixture {
 protected:
  // Calls FenceMembers twice, since the first call may only ask the other survivor for its state.
  Status FenceNodes(ToyNode& survivor, const std::vector<NodeId>& dead) {
    std::ignore = survivor.FindReplica()->FenceMembers(dead);
    world.RunFor(100ms);
    return survivor.FindReplica()->FenceMembers(dead);
  }

  Status Nominate(ToyNode& survivor, std::vector<Peer> dead) {
    Replica& replica = *survivor.FindReplica();
    Status status =
        replica.Nominate(replica.GetStatus().incarnation, {.dead_nodes = std::move(dead)});
    world.RunFor(100ms);
    return status;
  }
};

TEST(GroupFoundingTest, GroupThatCannotStartIsDeleted) {
  ToyCluster cluster;
  cluster.c.machine->CutPower();
  EXPECT_EQ(cluster.FoundGroup().code(), StatusCode::kUnavailable);
  cluster.world.RunFor(60s);
  EXPECT_EQ(cluster.world.GetProbeCount("group.never_started"), 2);
  for (const ToyNode& node : cluster.nodes) EXPECT_EQ(node.FindReplica(), nullptr);
}

// Starts to found the group, and returns once the founder has won its first election.
void RunUntilFirstElection(ToyCluster& cluster, Task on_elected) {
  cluster.world.SetProbeHook([&](SimulatedMachine& /*machine*/, std::string_view name) {
    if (name == "group.leader_elected") on_elected();
  });
  cluster.a.host->FoundGroup(ToyCluster::kGroup, {cluster.a.peer, cluster.b.peer, cluster.c.peer},
                             [](const Status& /*status*/) {});
  ASSERT_TRUE(cluster.world.RunUntil(
      [&] { return cluster.world.GetProbeCount("group.leader_elected") > 0; }));
  cluster.world.SetProbeHook(nullptr);
}

TEST(GroupFoundingTest, GroupSurvivesTheLossOfAnyMemberAtItsFirstElection) {
  for (const std::size_t index : {0, 1, 2}) {
    ToyCluster cluster;
    RunUntilFirstElection(cluster, [&] { cluster.IsolateNode(cluster.nodes[index]); });
    cluster.nodes[index].machine->CutPower();
    EXPECT_TRUE(cluster.Write("key", "value")) << index;
  }
}

TEST(GroupFoundingTest, GroupSurvivesALostFoundingReplyAndTheLossOfItsFounder) {
  ToyCluster cluster;
  bool has_dropped_reply = false;
  cluster.world.network().SetFrameFilter([&](auto& /*from*/, auto& to, const Slice& bytes) {
    const FrameHeader header = DecodeFrame(bytes).value().header;
    return FrameFault{.drop = &to == cluster.b.machine && header.kind == FrameKind::kReply &&
                              header.type == MessageType::kOpenSnapshot &&
                              !std::exchange(has_dropped_reply, true)};
  });
  RunUntilFirstElection(cluster, [&] { cluster.IsolateNode(cluster.a); });
  ASSERT_TRUE(has_dropped_reply);
  cluster.a.machine->CutPower();
  EXPECT_TRUE(cluster.Write("key", "value"));
}

TEST(GroupFoundingTest, MembersThatDeletedThemselvesAsNeverStartedRejoin) {
  ToyCluster cluster;
  cluster.world.network().CutLink(*cluster.b.machine, *cluster.c.machine);
  cluster.SetBatchFilter([](const ToyNode&, const ToyNode&, const wire::GroupBatch& batch) {
    return FrameFault{.drop = std::ranges::any_of(batch.raft_messages(), [](const auto& entry) {
                        return entry.message().has_entries();
                      })};
  });
  RunUntilFirstElection(cluster, [] {});
  cluster.IsolateNode(cluster.a);
  cluster.world.RunFor(35s);
  ASSERT_EQ(cluster.world.GetProbeCount("group.never_started"), 2);
  cluster.world.network().SetFrameFilter(nullptr);
  cluster.world.network().HealAllLinks();
  EXPECT_TRUE(cluster.Write("key", "value"));
}

TEST(GroupFoundingTest, MemberThatFetchesItsReplicaAgainIsUnverified) {
  ToyCluster cluster;
  cluster.c.machine->CutPower();
  cluster.a.host->FoundGroup(ToyCluster::kGroup, {cluster.a.peer, cluster.b.peer, cluster.c.peer},
                             [](const Status& /*status*/) {});
  cluster.world.RunFor(1s);
  EXPECT_TRUE(cluster.b.IsVerified());
  cluster.b.machine->CutPower();
  cluster.b.machine->disk().Wipe();
  cluster.StartNode(cluster.b);
  cluster.world.RunFor(5s);
  ASSERT_NE(cluster.b.FindReplica(), nullptr);
  EXPECT_FALSE(cluster.b.IsVerified());
}

TEST_F(GroupMembershipTest, IdleGroupKeepsItsFounderAsLeader) {
  world.RunFor(10min);
  EXPECT_EQ(FindLeader(), &a);
  EXPECT_EQ(world.GetProbeCount("group.leader_elected"), 1);
}

TEST_F(GroupMembershipTest, FollowerThatMissedACheckpointCatchesUpFromTheLog) {
  c.machine->Crash();
  ASSERT_TRUE(Write("key", "new"));
  ASSERT_TRUE(
      world.RunUntil([&] { return world.GetProbeCount("group.checkpoint_written") >= 2; }, 2min));
  world.RunFor(10s);
  StartNode(c);
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(world.GetProbeCount("group.snapshot_replaces_replica"), 0);
}

TEST_F(GroupMembershipTest, ReplicaThatIsStillApplyingItsLogGetsNoLeadershipAndNoReads) {
  Future<Status> last_write;
  for (int count = 0; count < 600; ++count) {
    last_write = StartWrite(a, "suspend", std::string(32 << 10, 'v'));
  }
  world.RunFor(300ms);
  EXPECT_FALSE(a.FindReplica()->GetStatus().members.at(1).caught_up);
  EXPECT_EQ(Read(b, "key"), "error: unavailable");
  a.FindReplica()->TransferLeadership(b.peer.id);
  EXPECT_TRUE(Await(last_write).ok());
  world.RunFor(1s);
  a.FindReplica()->TransferLeadership(b.peer.id);
  EXPECT_EQ(&WaitForLeader(&a), &b);
}

TEST_F(GroupMembershipTest, SlowFollowerRestoresTheQuorumAfterLogTruncationAndASecondFailure) {
  IsolateNode(c);
  ASSERT_TRUE(Write("key", "new"));
  OverflowLog();
  a.machine->CutPower();
  world.network().HealAllLinks();
  EXPECT_TRUE(Write("other", "value"));
  EXPECT_EQ(Read(c, "key"), "new");
  EXPECT_EQ(world.GetProbeCount("group.snapshot_replaces_replica"), 1);
}

TEST_F(GroupMembershipTest, RateLimitedSnapshotOutlastsTheLogWithoutStartingOver) {
  const std::string value(16 << 10, 'v');
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(Write(std::to_string(index), value));
  OverflowLog();
  ASSERT_TRUE(a.FindReplica()->ReplaceMember(c.peer.id, d.peer).ok());
  int overflow_count = 0;
  for (; !d.IsVerified() && overflow_count < 20; ++overflow_count) OverflowLog();
  EXPECT_TRUE(d.IsVerified());
  EXPECT_GE(overflow_count, 3);
  EXPECT_GT(world.GetProbeCount("group.snapshot_extra_round"), 0);
  EXPECT_EQ(world.GetProbeCount("group.snapshot_replaces_replica"), 0);
}

TEST_F(GroupMembershipTest, ReplacedLeaderDeletesItsFilesAndMayRejoin) {
  OverflowLog();
  ASSERT_TRUE(ReplaceMember(a, d));
  ASSERT_TRUE(Write("key", "new"));
  ASSERT_TRUE(WaitUntilConverged());
  world.RunFor(1s);
  EXPECT_THAT(a.machine->disk().ListFiles(".toy"), testing::IsEmpty());
  RebootNode(a);
  ASSERT_TRUE(ReplaceMember(b, a));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(a, "key"), "new");
}

TEST_F(GroupMembershipTest, UnreachableLearnerIsRemovedAndNobodyIsEvicted) {
  d.machine->CutPower();
  ASSERT_TRUE(a.FindReplica()->ReplaceMember(c.peer.id, d.peer).ok());
  EXPECT_FALSE(a.FindReplica()->ReplaceMember(b.peer.id, e.peer).ok());
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_THAT(a.FindReplica()->GetRoute().members, testing::ElementsAre(a.peer, b.peer, c.peer));
  EXPECT_EQ(world.GetProbeCount("group.learner_abandoned"), 1);
}

TEST_F(GroupMembershipTest, StaleLeaderCannotReviveTheGroupOnItsFormerMembers) {
  a.machine->Pause();
  IsolateNode(a);
  WaitForLeader(&a);
  ASSERT_TRUE(ReplaceMember(a, d) && ReplaceMember(b, e) && ReplaceMember(c, f));
  world.RunFor(5s);
  const std::uint64_t creation_count = world.GetProbeCount("group.replica_created");
  world.network().HealAllLinks();
  a.machine->Resume();
  EXPECT_FALSE(Await(StartWrite(a, "key", "stale")).ok());
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(a.FindReplica(), nullptr);
  EXPECT_EQ(world.GetProbeCount("group.replica_created"), creation_count);
}

TEST_F(GroupMembershipTest, ReplicaThatMissedTheRetirementDeletesItself) {
  c.machine->Crash();
  for (ToyNode* node : {&a, &b}) node->host->DeleteReplica(kGroup, raft::kAllGenerations);
  world.RunFor(1s);
  StartNode(c);
  world.RunFor(5s);
  for (const ToyNode& node : nodes) EXPECT_EQ(node.FindReplica(), nullptr);
}

TEST_F(GroupMembershipTest, VerifiedSurvivorsFenceADeadNodeWithoutAcceptingDataLoss) {
  a.machine->Pause();
  ASSERT_TRUE(FenceNodes(b, {a.peer.id}).ok());
  WaitForLeader(&a);
  ASSERT_TRUE(Write("key", "new"));
  a.machine->Resume();  // The operator was wrong.
  EXPECT_FALSE(Await(StartWrite(a, "key", "stale")).ok());
  EXPECT_EQ(Read(a, "key"), "error: unavailable");
  ASSERT_TRUE(ReplaceMember(a, d));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(d, "key"), "new");
}

TEST_F(GroupMembershipTest, UnverifiedSurvivorMakesBothSurvivorsRequireAcceptDataLoss) {
  a.machine->CutPower();
  RebootNode(b);
  ASSERT_FALSE(Write("key", "refused"));
  for (ToyNode* survivor : {&b, &c}) {
    EXPECT_THAT(FenceNodes(*survivor, {a.peer.id}).message(),
                testing::HasSubstr("--accept-data-loss"));
  }
  ASSERT_TRUE(Nominate(c, {a.peer}).ok());
  ASSERT_TRUE(ReplaceMember(a, d));
  ASSERT_TRUE(WaitUntilConverged());
  EXPECT_EQ(Read(d, "key"), "old");
}

TEST_F(GroupMembershipTest, OnlySurvivorRebuildsTheGroup) {
  a.machine->CutPower();
  b.machine->CutPower();
  EXPECT_FALSE(FenceNodes(c, {a.peer.id, b.peer.id}).ok());
  ASSERT_TRUE(Nominate(c, {a.peer, b.peer}).ok());
  EXPECT_FALSE(Write("key", "stored once"));
  EXPECT_EQ(Read(c, "key"), "error: unavailable");  // It may have missed a change of ownership.
  ASSERT_TRUE(ReplaceMember(a, d) && ReplaceMember(b, e));
  EXPECT_EQ(Read(c, "key"), "old");
  EXPECT_TRUE(Write("key", "new"));
  EXPECT_TRUE(WaitUntilConverged());
}

enum class NodeFault : std::uint8_t { kPowerLoss, kPause, kIsolation };

class GroupReplacementTest : public testing::TestWithParam<NodeFault> {
 protected:
  // Returns the function that ends the fault.
  static std::function<void()> InjectFault(ToyCluster& cluster, ToyNode& node) {
    if (GetParam() == NodeFault::kPowerLoss) {
      node.machine->CutPower();
      return [&] { cluster.StartNode(node); };
    }
    if (GetParam() == NodeFault::kPause) {
      node.machine->Pause();
      return [&] { node.machine->Resume(); };
    }
    cluster.world.network().IsolateMachine(*node.machine);
    return [&] { cluster.world.network().HealAllLinks(); };
  }
};

INSTANTIATE_TEST_SUITE_P(, GroupReplacementTest,
                         testing::Values(NodeFault::kPowerLoss, NodeFault::kPause,
                                         NodeFault::kIsolation));

TEST_P(GroupReplacementTest, SurvivesAFaultOfAnyNodeAtEveryStep) {
  for (const std::string_view step :
       {"group.learner_proposed", "group.snapshot_opened", "group.snapshot_chunk_received",
        "group.replica_created", "group.checkpoint_replaced", "group.verified",
        "group.swap_proposed", "group.joint_applied", "group.replica_deleted"}) {
    for (std::size_t index = 0; index < 4; ++index) {
      SCOPED_TRACE(testing::Message() << step << ", node " << index);
      ToyCluster cluster(index);
      ASSERT_TRUE(cluster.FoundGroup().ok() && cluster.Write("key", "value"));
      cluster.OverflowLog();
      bool fault_started = false;
      bool fault_ended = false;
      cluster.world.SetProbeHook([&](SimulatedMachine&, std::string_view probe) {
        if (probe != step || std::exchange(fault_started, true)) return;
        cluster.world.ScheduleAction(1s,
                                     [&, end_fault = InjectFault(cluster, cluster.nodes[index])] {
                                       end_fault();
                                       fault_ended = true;
                                     });
      });
      cluster.a.machine->runtime().Post([&] {
        EXPECT_TRUE(cluster.a.FindReplica()->ReplaceMember(cluster.c.peer.id, cluster.d.peer).ok());
      });
      ASSERT_TRUE(cluster.world.RunUntil([&] { return fault_ended; }));
      ASSERT_TRUE(cluster.ReplaceMember(cluster.c, cluster.d) && cluster.WaitUntilConverged());
      EXPECT_EQ(cluster.Read(cluster.d, "key"), "value");
    }
  }
}

}  // namespace
}  // namespace rpstore
