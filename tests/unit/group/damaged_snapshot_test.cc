#include <gmock/gmock.h>

#include "base/error.h"
#include "unit/group/toy_cluster.h"

namespace rpstore {
namespace {

// `c` is down and needs a snapshot, and the file of "key" on `a` has undetected damage.
class DamagedSnapshotTest : public GroupFixture {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    OverflowLog();
    c.machine->Crash();
    OverflowLog();
    world.RunFor(3s);
    ReplaceKeyFile(a, "old", ToyStateMachine::kDamagedValue);
  }

  static std::vector<std::string> ListKeyFiles(const ToyNode& node, std::string_view value) {
    std::vector<std::string> paths = node.machine->disk().ListFiles(".toy");
    std::erase_if(paths, [&](const std::string& path) {
      return ReadCheckedFile(node.machine->runtime().file_system(), path, 1).value() !=
             fmt::format("key={}", value);
    });
    return paths;
  }

  static void ReplaceKeyFile(const ToyNode& node, std::string_view old_value,
                             std::string_view new_value) {
    ASSERT_TRUE(WriteCheckedFile(node.machine->runtime().file_system(),
                                 ListKeyFiles(node, old_value).at(0), 1,
                                 fmt::format("key={}", new_value))
                    .ok());
  }

  static bool IsDamaged(const ToyNode& node) { return node.FindReplica()->GetStatus().damaged; }

  void RestartLaggingNodeWithoutIntactNode() {
    b.machine->Crash();
    StartNode(c);
    world.RunFor(15s);
    ASSERT_EQ(world.GetProbeCount("group.damaged_state_reopened"), 1);
  }

  void ExpectRepairOnceIntactNodeReturns() {
    StartNode(b);
    world.RunFor(20s);
    ASSERT_TRUE(WaitUntilConverged()) << DescribeReplicas();
    for (ToyNode* node : {&a, &b}) {
      EXPECT_EQ(Read(*node, "key"), "old");
      EXPECT_FALSE(node->FindReplica() == nullptr || IsDamaged(*node));
    }
  }
};

TEST_F(DamagedSnapshotTest, WritesDuringTheOutageDoNotOutdateTheIntactReplica) {
  RestartLaggingNodeWithoutIntactNode();
  const std::string value(kLimits.max_wal_bytes / 8, 'x');
  for (int count = 0; count < 100; ++count) {
    if (ToyNode* leader = FindLeader()) StartWrite(*leader, "filler", value);
    world.RunFor(100ms);
  }
  EXPECT_THAT(ListKeyFiles(c, "old"), testing::SizeIs(1));
  ExpectRepairOnceIntactNodeReturns();
}

TEST_F(DamagedSnapshotTest, DamagedCopyDoesNotEvictTheIntactReplica) {
  RestartLaggingNodeWithoutIntactNode();
  EXPECT_FALSE(ReplaceMember(b, d));
  ExpectRepairOnceIntactNodeReturns();
}

TEST_F(DamagedSnapshotTest, DamageIsReportedAfterARebootUntilTheFilesPassVerification) {
  RestartLaggingNodeWithoutIntactNode();
  c.machine->Crash();
  RebootNode(a);
  EXPECT_TRUE(IsDamaged(a));
  world.RunFor(10s);
  EXPECT_TRUE(IsDamaged(a));

  ReplaceKeyFile(a, ToyStateMachine::kDamagedValue, "old");
  RebootNode(a);
  world.RunFor(2s);
  EXPECT_FALSE(IsDamaged(a));
  RebootNode(a);
  EXPECT_FALSE(IsDamaged(a));
}

TEST_F(DamagedSnapshotTest, LastCopyIsSentOnceTheIntactNodeIsFencedAndOlderFilesAreRetained) {
  RestartLaggingNodeWithoutIntactNode();
  const Incarnation incarnation = a.FindReplica()->GetStatus().incarnation;
  ASSERT_TRUE(a.FindReplica()->Nominate(incarnation, {.dead_nodes = {b.peer}}).ok());
  EXPECT_TRUE(Write("other", "new"));
  world.RunFor(5s);
  EXPECT_TRUE(IsDamaged(c));
  RebootNode(c);
  world.RunFor(1s);
  EXPECT_THAT(ListKeyFiles(c, "old"), testing::SizeIs(1));
  EXPECT_THAT(c.machine->disk().ListFiles("/description"), testing::SizeIs(1));
}

TEST_F(DamagedSnapshotTest, FormerMemberKeepsItsReplicaUntilTwoVotersAnswer) {
  ReplaceKeyFile(a, ToyStateMachine::kDamagedValue, "old");
  ASSERT_TRUE(ReplaceMember(c, d));
  world.RunFor(1s);
  for (ToyNode* node : {&b, &d}) node->machine->Crash();
  StartNode(c);
  world.RunFor(60s);
  EXPECT_NE(c.FindReplica(), nullptr);
  StartNode(d);
  world.RunFor(3s);
  EXPECT_EQ(c.FindReplica(), nullptr);
  EXPECT_THAT(c.machine->disk().ListFiles("state-"), testing::IsEmpty());
}

TEST_F(DamagedSnapshotTest, FormerMemberOfADamagedGroupRetainsACopy) {
  ReplaceKeyFile(a, ToyStateMachine::kDamagedValue, "old");
  ASSERT_TRUE(ReplaceMember(c, d));
  world.RunFor(1s);
  for (ToyNode* node : {&a, &b, &d}) {
    ReplaceKeyFile(*node, "old", ToyStateMachine::kDamagedValue);
    node->FindReplica()->ReportCorruption({StatusCode::kCorruption, "injected"});
  }
  StartNode(c);
  world.RunFor(60s);
  ASSERT_EQ(c.FindReplica(), nullptr);
  ASSERT_THAT(c.host->ListRetainedCopies(), testing::SizeIs(1));
  EXPECT_EQ(c.host->ListRetainedCopies()[0].reason, CopyReason::kDamage);
  EXPECT_THAT(ListKeyFiles(c, "old"), testing::SizeIs(1));
}

TEST_F(DamagedSnapshotTest, FormerMemberCountsTwoVotersOnOneHostAsOneCopy) {
  ReplaceKeyFile(a, ToyStateMachine::kDamagedValue, "old");
  ASSERT_TRUE(ReplaceMember(c, d));
  world.RunFor(1s);
  b.machine->Crash();
  hosts[d.peer.id] = HostId{ToInteger(a.peer.id)};
  StartNode(c);
  world.RunFor(60s);
  EXPECT_THAT(ListKeyFiles(c, "old"), testing::SizeIs(1));
  EXPECT_NE(c.FindReplica(), nullptr);  // Only a running replica can start a forced recovery.
}

TEST_F(DamagedSnapshotTest, SuccessorThatARecoveryMissedRejoinsAndRetainsItsFiles) {
  ReplaceKeyFile(a, ToyStateMachine::kDamagedValue, "old");
  ASSERT_TRUE(ReplaceMember(c, d));
  ASSERT_TRUE(Write("key", "new"));
  OverflowLog();
  for (ToyNode* node : {&a, &b, &d}) node->machine->Crash();
  StartNode(c);
  const Incarnation incarnation = c.FindReplica()->GetStatus().incarnation;
  ASSERT_TRUE(c.FindReplica()->Nominate(incarnation, {.dead_nodes = {a.peer, b.peer}}).ok());
  StartNode(d);
  ASSERT_TRUE(ReplaceMember(a, d));
  EXPECT_EQ(Read(d, "key"), "old");
  EXPECT_THAT(ListKeyFiles(d, "new"), testing::SizeIs(1));
}

TEST_F(DamagedSnapshotTest, ClosedReplicasDoNotExchangeTheLeadership) {
  ReplaceKeyFile(b, "old", ToyStateMachine::kDamagedValue);
  const Term term = a.FindReplica()->GetRoute().term;
  for (ToyNode* node : {&a, &b}) {
    node->FindReplica()->ReportCorruption({StatusCode::kCorruption, "injected"});
  }
  world.RunFor(2s);
  EXPECT_LE(ToInteger(a.FindReplica()->GetRoute().term), ToInteger(term) + 1);
  EXPECT_TRUE(Write("other", "new"));
}

TEST_F(DamagedSnapshotTest, MemberIsReplacedIfEveryVoterIsDamaged) {
  StartNode(c);
  world.RunFor(10s);
  ASSERT_TRUE(WaitUntilConverged());
  for (ToyNode* node : {&a, &b, &c}) {
    ReplaceKeyFile(*node, "old", ToyStateMachine::kDamagedValue);
    node->FindReplica()->ReportCorruption({StatusCode::kCorruption, "injected"});
  }
  ASSERT_TRUE(ReplaceMember(b, d));
  EXPECT_TRUE(IsDamaged(d));
}

TEST_F(DamagedSnapshotTest, StalledMemberIsNotEvictedForADamagedCopy) {
  StartNode(c);
  world.RunFor(10s);
  ASSERT_TRUE(WaitUntilConverged());
  for (ToyNode* node : {&a, &b, &c}) {
    ReplaceKeyFile(*node, "old", ToyStateMachine::kDamagedValue);
    node->FindReplica()->ReportCorruption({StatusCode::kCorruption, "injected"});
  }
  world.RunFor(10s);
  ToyNode& leader = WaitForLeader();
  const ToyNode& follower = &leader == &b ? c : b;
  ASSERT_TRUE(leader.FindReplica()->ReplaceStalledMember(follower.peer.id, d.peer).ok());
  ASSERT_TRUE(world.RunUntil([&] { return d.FindReplica() != nullptr; }));
  world.RunFor(1min);
  EXPECT_NE(follower.FindReplica(), nullptr);
  EXPECT_EQ(d.FindReplica(), nullptr);
}

}  // namespace
}  // namespace rpstore
