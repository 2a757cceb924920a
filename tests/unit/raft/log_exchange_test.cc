#include <gtest/gtest.h>

#include "unit/raft/test_group.h"

namespace rpstore::raft {
namespace {

// A leads, sends an entry to B only, and becomes silent before the acknowledgment.
class LogExchangeTest : public testing::Test, public TestGroup {
 protected:
  LogExchangeTest() {
    ElectFounder();
    CutOneWayLink(kA, kC);
    CutOneWayLink(kB, kA);
    position_ = GetRaft(kA).Propose(Slice("x")).value();
    RunUntilIdle();
    Isolate(kA);
  }

  void RunExchange(NodeId initiator) {
    GetRaft(initiator).StartLogExchange();
    RunUntilIdle();
  }

  LogPosition position_;
};

TEST_F(LogExchangeTest, LongerLogCommitsWithoutAnElection) {
  ASSERT_FALSE(IsCommitted(position_));
  RunExchange(kB);
  EXPECT_EQ(GetRaft(kB).GetCommitPosition(), position_);
  EXPECT_EQ(GetRaft(kB).term(), position_.term);
}

TEST_F(LogExchangeTest, ShorterLogFetchesAndCommitsTheEntry) {
  RunExchange(kC);
  EXPECT_EQ(GetRaft(kC).GetCommitPosition(), position_);
}

TEST_F(LogExchangeTest, CommitWaitsForTheSecondSync) {
  SetDiskStalled(kC, true);
  RunExchange(kB);
  RunExchange(kC);
  EXPECT_FALSE(IsCommitted(position_));
  SetDiskStalled(kC, false);
  RunUntilIdle();
  EXPECT_EQ(GetRaft(kB).GetCommitPosition(), position_);
  EXPECT_EQ(GetRaft(kC).GetCommitPosition(), position_);
}

TEST_F(LogExchangeTest, UnverifiedFollowerDoesNotCount) {
  Restart(kC, /*witness_survives=*/false);
  RunExchange(kB);
  RunExchange(kC);
  EXPECT_FALSE(IsCommitted(position_));
}

TEST_F(LogExchangeTest, FencedLeaderGetsNoCommit) {
  GetRaft(kC).FenceNode(kA, FenceKind::kProvisional);
  RunExchange(kB);
  EXPECT_FALSE(IsCommitted(position_));
}

TEST_F(LogExchangeTest, RepeatedExchangesDoNotPostponeTheElection) {
  for (int tick = 0; tick < 3 * Options().election_ticks; ++tick) {
    RunExchange(kB);
    RunExchange(kC);
    RunTicks(1);
  }
  EXPECT_TRUE(GetRaft(kB).IsLeader() || GetRaft(kC).IsLeader());
}

TEST_F(LogExchangeTest, RestartDoesNotHideABypassOfTheLeader) {
  ASSERT_LT(GetRaft(kC).exchanged_position(), position_);
  RunExchange(kB);
  Restart(kC, /*witness_survives=*/true);
  EXPECT_EQ(GetRaft(kB).exchanged_position(), position_);
  EXPECT_EQ(GetRaft(kC).exchanged_position(), position_);
}

TEST_F(LogExchangeTest, ReturningLeaderContinuesInItsTerm) {
  RunExchange(kC);
  HealLinks();
  RunTicks(Options().heartbeat_ticks);
  EXPECT_TRUE(CommitCommand());
  EXPECT_EQ(FindLeader(), kA);
  EXPECT_EQ(GetRaft(kA).term(), position_.term);
}

}  // namespace
}  // namespace rpstore::raft
