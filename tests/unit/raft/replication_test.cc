#include <gtest/gtest.h>

#include "unit/raft/test_group.h"

namespace rpstore::raft {
namespace {

constexpr std::size_t kCommandBytes = 1000;

class ReplicationTest : public testing::Test, public TestGroup {
 protected:
  ReplicationTest()
      : TestGroup(1, {.max_append_bytes = kCommandBytes,
                      .max_in_flight_bytes = 4 * kCommandBytes,
                      .max_uncommitted_bytes = 10 * kCommandBytes}) {
    ElectFounder();
  }

  LogPosition ReplicateCommand(Urgency urgency) {
    const LogPosition position = GetRaft(kA).Propose(Slice("x"), urgency).value();
    RunUntilIdle();
    return position;
  }

  void ChangeMembers(const std::vector<NodeId>& voters, const std::vector<NodeId>& learners) {
    ASSERT_TRUE(GetRaft(FindLeader()).ProposeConfiguration(MakePeers(voters), MakePeers(learners)));
    RunTicks(4);
  }
};

TEST_F(ReplicationTest, CommitOfABatchCostsFourMessages) {
  const std::size_t initial_count = sent_message_count();
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(GetRaft(kA).Propose(Slice("x")));
  EXPECT_TRUE(CommitCommand());
  EXPECT_EQ(sent_message_count() - initial_count, 4);
}

TEST_F(ReplicationTest, SlowerFollowerReceivesOneBatchWithTheFirstProposalOfATick) {
  const std::size_t initial_count = sent_message_count();
  for (int count = 0; count < 10; ++count) {
    EXPECT_TRUE(IsCommitted(ReplicateCommand(Urgency::kNormal)));
  }
  RunTicks(1);
  EXPECT_EQ(sent_message_count() - initial_count, 10 * 2);
  const LogPosition position = ReplicateCommand(Urgency::kNormal);
  EXPECT_EQ(sent_message_count() - initial_count, 11 * 2 + 2);
  EXPECT_TRUE(GetRaft(kC).log().Contains(position));
  EXPECT_EQ(GetRaft(kC).commit_index(), position.index - 1);
}

TEST_F(ReplicationTest, LastBatchLeavesWithTheNextHeartbeat) {
  const LogPosition position = ReplicateCommand(Urgency::kNormal);
  RunTicks(Options().heartbeat_ticks);
  EXPECT_EQ(GetRaft(kC).commit_index(), position.index);
}

TEST_F(ReplicationTest, UncommittedEntryReachesTheSlowerFollowerAtTheNextTick) {
  SetDiskStalled(kB, true);
  const LogPosition position = ReplicateCommand(Urgency::kNormal);
  ASSERT_FALSE(IsCommitted(position));
  RunTicks(1);
  EXPECT_TRUE(IsCommitted(position));
}

TEST_F(ReplicationTest, ExpeditedEntriesNeedNoTick) {
  const LogPosition position = ReplicateCommand(Urgency::kNormal);
  ASSERT_FALSE(GetRaft(kC).log().Contains(position));
  GetRaft(kA).ExpediteEntries(kC, position.index);
  RunUntilIdle();
  EXPECT_TRUE(GetRaft(kC).log().Contains(position));
}

TEST_F(ReplicationTest, FollowersSwapRolesWhenTheFasterOneStalls) {
  SetDiskStalled(kB, true);
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(IsCommitted(ReplicateCommand(Urgency::kNormal)), count >= 2);
  }
}

TEST_F(ReplicationTest, NoEntryWaitsAfterTheFasterFollowerDisconnects) {
  Isolate(kB);
  GetRaft(kA).OnPeerDisconnected(kB);
  EXPECT_TRUE(IsCommitted(ReplicateCommand(Urgency::kNormal)));
}

TEST_F(ReplicationTest, AdvanceCommitNeedsAMatchingTerm) {
  ASSERT_TRUE(CommitCommand());
  const LogPosition committed = GetRaft(kA).GetCommitPosition();
  GetRaft(kB).AdvanceCommit({committed.term + 1, committed.index});
  EXPECT_LT(GetRaft(kB).GetCommitPosition(), committed);
  GetRaft(kB).AdvanceCommit(committed);
  EXPECT_EQ(GetRaft(kB).GetCommitPosition(), committed);
}

TEST_F(ReplicationTest, PipelineAndUncommittedLogAreBounded) {
  int accepted_count = 0;
  while (GetRaft(kA).Propose(Slice(std::string(kCommandBytes, 'x')))) ++accepted_count;
  EXPECT_EQ(accepted_count, 10);
  EXPECT_EQ(GetRaft(kA).CheckCanPropose().code(), StatusCode::kOverloaded);
  ProcessEffects(kA);
  EXPECT_EQ(messages().size(), 2 * 4);
  RunUntilIdle();
  EXPECT_TRUE(CommitCommand());
}

TEST_F(ReplicationTest, FollowerBehindTheCompactionPointGetsOneSnapshot) {
  Isolate(kC);
  ASSERT_TRUE(CommitCommand());
  CompactLog(kA);
  HealLinks();
  RunTicks(6);
  EXPECT_EQ(installed_snapshot_count(), 1);
  Isolate(kB);
  EXPECT_TRUE(CommitCommand());
}

TEST_F(ReplicationTest, LearnerIsVerifiedButBelongsToNoQuorum) {
  ChangeMembers({kA, kB, kC}, {kD});
  EXPECT_TRUE(GetRaft(kD).verified());
  Isolate(kB);
  Isolate(kC);
  EXPECT_FALSE(CommitCommand());
}

TEST_F(ReplicationTest, JointConsensusReplacesADeadMember) {
  Isolate(kC);
  ChangeMembers({kA, kB, kC}, {kD});
  ChangeMembers({kA, kB, kD}, {});
  EXPECT_EQ(GetRaft(kD).log().configuration(), Configuration{MakePeers({kA, kB, kD})});
  Isolate(kB);
  EXPECT_TRUE(CommitCommand());
}

TEST_F(ReplicationTest, JointConfigurationNeedsTheOldQuorumToo) {
  ChangeMembers({kA, kB, kC}, {kD, kE});
  CutOneWayLink(kB, kA);
  CutOneWayLink(kC, kA);
  ChangeMembers({kA, kD, kE}, {});
  EXPECT_LT(GetRaft(kA).commit_index(), GetRaft(kA).log().configuration_index());
  EXPECT_FALSE(GetRaft(kA).ProposeConfiguration(MakePeers({kA, kB, kC}), {}));
}

TEST_F(ReplicationTest, RemovedLeaderHandsOver) {
  ChangeMembers({kA, kB, kC}, {kD});
  ChangeMembers({kB, kC, kD}, {});
  EXPECT_FALSE(GetRaft(kA).IsLeader());
  EXPECT_TRUE(CommitCommand());
}

TEST_F(ReplicationTest, InvalidConfigurationIsRefused) {
  EXPECT_FALSE(GetRaft(kA).ProposeConfiguration({}, {}));
  EXPECT_FALSE(GetRaft(kA).ProposeConfiguration(MakePeers({kA, kB}), MakePeers({kB})));
}

TEST_F(ReplicationTest, SoleSurvivorAcceptsCommandsOnlyAfterItsRebuild) {
  ChangeMembers({kA, kB, kC}, {kD});
  CutOneWayLink(kA, kC);
  ASSERT_TRUE(CommitCommand());  // The learner D applies it; C never receives it.
  RunTicks(2);
  const LogPosition lost = GetRaft(kD).GetCommitPosition();
  ForgetCommitsFrom(lost.index);
  for (const NodeId dead : {kA, kB}) Isolate(dead);
  GetRaft(kC).Nominate(MakePeers({kC}).front(), {.dead_nodes = MakePeers({kA, kB})});
  RunTicks(20);
  ASSERT_EQ(FindLeader(), kC);
  EXPECT_FALSE(GetRaft(kC).CheckCanPropose().ok());
  ChangeMembers({kA, kB, kC}, {kD, kE});
  ChangeMembers({kC, kD, kE}, {});
  EXPECT_FALSE(GetRaft(kD).log().Contains(lost));
  Isolate(kE);
  EXPECT_TRUE(CommitCommand());
}

}  // namespace
}  // namespace rpstore::raft
