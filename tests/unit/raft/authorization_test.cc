// Quorums of rebooted voters that an operator has authorized.
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "unit/raft/test_group.h"

namespace rpstore::raft {
namespace {

class AuthorizationTest : public testing::Test, public TestGroup {
 protected:
  AuthorizationTest() { ElectFounder(); }

  void RebootWithout(const std::vector<NodeId>& absent_nodes) {
    HealLinks();
    for (const NodeId node : absent_nodes) Isolate(node);
    for (const NodeId node : {kA, kB, kC, kD}) Restart(node, /*witness_survives=*/false);
    RunTicks(40);
  }

  Authorization MakeAuthorization(const std::vector<NodeId>& nodes) {
    Authorization authorization{.unix_time_s = unix_time_s_ += 600};
    for (const NodeId node : nodes) {
      authorization.highest_term = std::max(authorization.highest_term, GetRaft(node).term());
      authorization.voters.push_back({node, GetRaft(node).incarnation()});
    }
    return authorization;
  }

  void Authorize(const std::vector<NodeId>& nodes) {
    const Authorization authorization = MakeAuthorization(nodes);
    for (const NodeId node : nodes) ASSERT_TRUE(GetRaft(node).Authorize(authorization).ok());
    RunTicks(40);
  }

  std::uint64_t unix_time_s_ = 1'800'000'000;
};

TEST_F(AuthorizationTest, MajorityIsVerifiedInANewGenerationWithoutAForcedEntry) {
  Isolate(kB);
  ASSERT_TRUE(CommitCommand());
  const LogPosition write = GetRaft(kA).GetCommitPosition();
  RebootWithout({kA});
  ASSERT_EQ(FindLeader(), NodeId{});

  Authorize({kB, kC});
  ASSERT_EQ(FindLeader(), kC);
  EXPECT_EQ(GetGeneration(GetRaft(kC).term()), 1);
  EXPECT_TRUE(IsAuthorizedTerm(GetRaft(kC).term()));
  EXPECT_TRUE(CommitCommand());
  for (const NodeId node : {kB, kC}) {
    const Raft& raft = GetRaft(node);
    EXPECT_TRUE(raft.verified());
    EXPECT_TRUE(raft.fenced().empty());
    EXPECT_EQ(GetRaft(kC).log().GetVerificationRecord(node), raft.verification());
    EXPECT_TRUE(raft.log().Contains(write));
    EXPECT_FALSE(raft.log().GetEntry(write.index + 1).IsForcedRecovery());
  }

  HealLinks();
  RunTicks(40);
  EXPECT_TRUE(GetRaft(kA).verified());
}

// A and B are authorized without C, on disks that lack two earlier authorizations.
TEST_F(AuthorizationTest, VoterFromTwoForgottenAuthorizationsIsNotElected) {
  const DurableState old_disk = CopyDisk(kA);
  const LogIndex first_lost_index = GetRaft(kA).log().GetLastIndex() + 1;
  for (int count = 0; count < 2; ++count) {
    RebootWithout({kB});
    Authorize({kA, kC});
    EXPECT_TRUE(CommitCommand());
  }
  ForgetCommitsFrom(first_lost_index);
  Isolate(kA);
  RestartWithDisk(kA, old_disk);
  RebootWithout({kC});
  Authorize({kA, kB});
  EXPECT_TRUE(CommitCommand());
  const LogPosition write = GetRaft(FindLeader()).GetCommitPosition();

  RebootWithout({kC});
  ForgetCommitsFrom(first_lost_index);
  HealLinks();
  RunTicks(80);
  ASSERT_NE(FindLeader(), NodeId{});
  EXPECT_KNOWN_BUG("twice-confirmed-old-disk-discards-new-writes",
                   GetRaft(FindLeader()).log().Contains(write));
}

TEST(AuthorizedTermTest, GrowsWithTheTimeAndLeavesTermsForElections) {
  const auto get_start_term = [](std::uint64_t unix_time_s) {
    return Authorization{.highest_term = Term{7}, .unix_time_s = unix_time_s}.GetStartTerm();
  };
  EXPECT_EQ(get_start_term(1'800'000'060), get_start_term(1'800'000'000) + 60);
  for (const std::uint64_t unix_time_s : {std::uint64_t{0}, kAuthorizedTermBit - 1, UINT64_MAX}) {
    const Term term = get_start_term(unix_time_s);
    EXPECT_TRUE(IsAuthorizedTerm(term));
    EXPECT_EQ(GetGeneration(term + 1'000'000'000), 1);
  }
}

TEST_F(AuthorizationTest, OneVoterIsNoQuorum) {
  RebootWithout({kA});
  Authorize({kB});
  EXPECT_EQ(FindLeader(), NodeId{});
}

TEST_F(AuthorizationTest, DoesNotApplyToALaterRun) {
  RebootWithout({kA});
  const Authorization authorization = MakeAuthorization({kB, kC});
  Restart(kC, /*witness_survives=*/false);
  EXPECT_TRUE(GetRaft(kB).Authorize(authorization).ok());
  EXPECT_FALSE(GetRaft(kC).Authorize(authorization).ok());
  RunTicks(100);
  EXPECT_EQ(FindLeader(), NodeId{});
}

TEST_F(AuthorizationTest, OverridesTheSuspensionOfCampaigns) {
  RebootWithout({kA});
  for (const NodeId node : {kB, kC}) GetRaft(node).SetCampaignSuspended(true);
  Authorize({kB, kC});
  EXPECT_TRUE(CommitCommand());
}

TEST_F(AuthorizationTest, DoesNotDisturbALeader) {
  const Term term = GetRaft(kA).term();
  for (const NodeId node : {kA, kB}) {
    EXPECT_FALSE(GetRaft(node).Authorize(MakeAuthorization({kA, kB})).ok());
    EXPECT_EQ(GetRaft(node).term(), term);
  }
}

TEST_F(AuthorizationTest, RepetitionKeepsTheLeader) {
  RebootWithout({kA});
  const Authorization authorization = MakeAuthorization({kB, kC});
  Authorize({kB, kC});
  const Term term = GetRaft(kB).term();
  for (const NodeId node : {kB, kC}) EXPECT_TRUE(GetRaft(node).Authorize(authorization).ok());
  EXPECT_TRUE(CommitCommand());
  EXPECT_EQ(GetRaft(kB).term(), term);
}

TEST_F(AuthorizationTest, PossibleLossIsStoredUntilTheReplicaIsVerified) {
  RebootWithout({kA});
  GetRaft(kB).RecordPossibleLoss();
  RunUntilIdle();
  RebootWithout({kA});
  EXPECT_FALSE(GetRaft(kB).Authorize(MakeAuthorization({kB, kC})).ok());

  HealLinks();
  RunTicks(40);
  ASSERT_TRUE(GetRaft(kB).verified());
  RebootWithout({kA});
  Authorize({kB, kC});
  EXPECT_TRUE(CommitCommand());
}

TEST_F(AuthorizationTest, JointConfigurationNeedsAMajorityOfEachHalf) {
  ASSERT_TRUE(GetRaft(kA).ProposeConfiguration(MakePeers({kA, kB, kC}), MakePeers({kD})));
  RunTicks(20);
  for (const NodeId node : {kB, kC, kD}) CutOneWayLink(node, kA);
  ASSERT_TRUE(GetRaft(kA).ProposeConfiguration(MakePeers({kA, kB, kD}), {}));
  RunUntilIdle();
  RebootWithout({kA});
  ASSERT_TRUE(GetRaft(kB).log().configuration().IsJoint());

  Authorize({kB, kC});
  EXPECT_EQ(FindLeader(), NodeId{});
  Authorize({kB, kD});
  EXPECT_EQ(FindLeader(), NodeId{});
  Authorize({kB, kC, kD});
  EXPECT_TRUE(CommitCommand());
}

TEST_F(AuthorizationTest, EndsWhenAnotherRunOfTheVoterIsVerified) {
  RebootWithout({kA});
  const Authorization authorization = MakeAuthorization({kB, kC});
  ASSERT_TRUE(GetRaft(kC).Authorize(authorization).ok());
  // The vote of the original B stays in transit while a copy of it is verified.
  Message vote{.kind = MessageKind::kPreVoteReply,
               .from = authorization.voters[0],
               .to = kC,
               .candidate_incarnation = GetRaft(kC).incarnation()};
  RestartWithDisk(kB, CopyDisk(kB));
  HealLinks();
  RunTicks(60);
  ASSERT_TRUE(GetRaft(kB).verified());
  Isolate(kC);
  RunTicks(60);
  GetRaft(kC).StartCampaign();
  vote.term = GetRaft(kC).term() + 1;
  GetRaft(kC).Step(vote);
  EXPECT_EQ(GetRaft(kC).role(), ReplicaRole::kPreCandidate);
}

}  // namespace
}  // namespace rpstore::raft
