// Elections that overrule a majority of the voters.
#include <gtest/gtest.h>

#include "raft/generation.h"
#include "unit/raft/test_group.h"

namespace rpstore::raft {
namespace {

class NominationTest : public testing::Test, public TestGroup {
 protected:
  NominationTest() { ElectFounder(); }

  // Stops A and B, and declares them dead.
  void Nominate(NodeId nominee, Term highest_term = {}) {
    for (const NodeId dead : {kA, kB}) Isolate(dead);
    GetRaft(nominee).Nominate(MakePeers({nominee}).front(), {highest_term, MakePeers({kA, kB})});
  }
};

TEST_F(NominationTest, SoleSurvivorNeedsANewNominationAfterARestart) {
  Nominate(kC);
  RunTicks(20);
  ASSERT_EQ(FindLeader(), kC);
  Restart(kC, /*witness_survives=*/false);
  RunTicks(100);
  EXPECT_EQ(FindLeader(), NodeId{});
  Nominate(kC);
  RunTicks(20);
  EXPECT_EQ(FindLeader(), kC);
}

TEST_F(NominationTest, NominationEndsWithTheRebuild) {
  Nominate(kC);
  RunTicks(20);
  ASSERT_TRUE(GetRaft(kC).ProposeConfiguration(MakePeers({kA, kB, kC}), MakePeers({kD})));
  RunTicks(20);
  EXPECT_TRUE(GetRaft(kC).IsNominated());
  ASSERT_TRUE(GetRaft(kC).ProposeConfiguration(MakePeers({kB, kC, kD}), {}));
  RunTicks(20);
  ASSERT_EQ(FindLeader(), kC);
  EXPECT_TRUE(CommitCommand());
  EXPECT_FALSE(GetRaft(kC).IsNominated());
}

TEST_F(NominationTest, StaleVoterDoesNotUseTheFencesOfANominatedLearner) {
  Isolate(kC);
  ASSERT_TRUE(GetRaft(kA).ProposeConfiguration(MakePeers({kA, kB, kC}), MakePeers({kD})));
  RunTicks(10);
  ASSERT_TRUE(CommitCommand());
  RunTicks(2);
  const LogPosition write = GetRaft(kA).GetCommitPosition();
  HealLinks();
  CutOneWayLink(kC, kD);  // The votes are lost.
  Nominate(kD);
  RunTicks(100);
  ASSERT_TRUE(GetRaft(kC).IsFenced(kA, FenceKind::kFinal));
  EXPECT_EQ(FindLeader(), NodeId{});

  HealLinks();
  for (const NodeId dead : {kA, kB}) Isolate(dead);
  RunTicks(20);
  EXPECT_TRUE(CommitCommand());
  EXPECT_TRUE(GetRaft(kC).log().Contains(write));
}

TEST_F(NominationTest, GenerationExceedsTheHighestKnownOne) {
  Nominate(kC, /*highest_term=*/GetNextGenerationTerm(Term{}));
  RunTicks(20);
  ASSERT_EQ(FindLeader(), kC);
  EXPECT_EQ(GetGeneration(GetRaft(kC).term()), 2);
}

TEST_F(NominationTest, NominationDoesNotCoverALaterFence) {
  Isolate(kA);
  Isolate(kB);
  GetRaft(kC).Nominate(MakePeers({kC}).front(), {.dead_nodes = MakePeers({kA})});
  GetRaft(kC).FenceNode(kB, FenceKind::kFinal);
  RunTicks(100);
  EXPECT_EQ(FindLeader(), NodeId{});
}

TEST(RecoveryConfigurationTest, KeepsEveryVoterThatHasAReplica) {
  const Configuration initial{.voters = MakePeers({kA, kB, kC}), .learners = MakePeers({kD})};
  const auto build_voters = [&](NodeId nominee, const std::vector<NodeId>& dead,
                                const std::vector<NodeId>& absent) {
    return BuildRecoveryConfiguration(initial, MakePeers({nominee}).front(),
                                      {.dead_nodes = MakePeers(dead), .absent_voters = absent})
        .voters;
  };
  EXPECT_EQ(build_voters(kC, {kA, kB}, {}), initial.voters);
  EXPECT_EQ(build_voters(kD, {kA, kB}, {}), MakePeers({kD, kB, kC}));
  EXPECT_EQ(build_voters(kD, {kA}, {kB}), MakePeers({kA, kD, kC}));
  EXPECT_EQ(build_voters(kC, {kA, kE}, {kB}), MakePeers({kA, kE, kC}));
  EXPECT_EQ(build_voters(kC, {kD, kE}, {kA, kB}), MakePeers({kD, kE, kC}));
  EXPECT_EQ(build_voters(kC, {kA}, {kB}), initial.voters);
}

TEST(RecoveryConfigurationTest, StaysJointOnlyForAnOutgoingVoterThatHasAReplica) {
  const Configuration joint{MakePeers({kD, kB, kC}), MakePeers({kA, kB, kC})};
  const Peer nominee = MakePeers({kC}).front();
  EXPECT_EQ(BuildRecoveryConfiguration(joint, nominee, {.dead_nodes = MakePeers({kD})}), joint);
  EXPECT_EQ(BuildRecoveryConfiguration(
                joint, nominee, {.dead_nodes = MakePeers({kD, kE}), .absent_voters = {kA, kB}}),
            Configuration{MakePeers({kD, kE, kC})});
}

}  // namespace
}  // namespace rpstore::raft
