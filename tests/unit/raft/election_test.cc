#include <gtest/gtest.h>

#include <deque>
#include <utility>

#include "unit/raft/test_group.h"

namespace rpstore::raft {
namespace {

class ElectionTest : public testing::Test, public TestGroup {
 protected:
  ElectionTest() { ElectFounder(); }
};

TEST_F(ElectionTest, FounderIsElectedAndEveryMemberVerifiedWithoutATick) {
  EXPECT_EQ(FindLeader(), kA);
  for (const NodeId node : {kA, kB, kC}) EXPECT_TRUE(GetRaft(node).verified());
}

TEST_F(ElectionTest, SilenceElectsANewLeaderWithinEightTicks) {
  Isolate(kA);
  RunTicks(5);
  EXPECT_EQ(FindLeader(), kA);
  RunTicks(3);
  EXPECT_NE(FindLeader(), kA);
  EXPECT_TRUE(CommitCommand());
}

TEST_F(ElectionTest, IdleGroupSendsAThirdOfTheHeartbeatsAndFailsOverWithinTwelveTicks) {
  RunTicks(Options{}.idle_after_ticks + 2);
  const std::size_t initial_count = sent_message_count();
  for (int tick = 0; tick < 60; ++tick) {
    RunTicks(1);
    ASSERT_TRUE(GetRaft(kA).CheckCanPropose().ok());
  }
  EXPECT_EQ(sent_message_count() - initial_count, 10 * 4);
  Isolate(kA);
  RunTicks(12);
  EXPECT_NE(FindLeader(), kA);
  EXPECT_TRUE(CommitCommand());
}

TEST_F(ElectionTest, DeadLinkInAnIdleGroupKeepsTheTerm) {
  RunTicks(2 * Options{}.idle_after_ticks);
  CutOneWayLink(kA, kC);
  RunTicks(1000);
  for (const NodeId node : {kA, kB, kC}) EXPECT_EQ(GetRaft(node).term(), Term{2});
}

TEST_F(ElectionTest, AcknowledgedEntriesReplaceHeartbeats) {
  const std::size_t initial_count = sent_message_count();
  for (int tick = 0; tick < 20; ++tick) {
    ASSERT_TRUE(CommitCommand());
    RunTicks(1);
  }
  EXPECT_EQ(sent_message_count() - initial_count, 20 * 4);
}

TEST_F(ElectionTest, IsolatedLeaderRefusesProposalsAndStepsDown) {
  Isolate(kA);
  const LogIndex last_index = GetRaft(kA).log().GetLastIndex();
  RunTicks(7);
  EXPECT_EQ(GetRaft(kA).Propose(Slice("x")).error().code(), StatusCode::kUnavailable);
  EXPECT_EQ(GetRaft(kA).log().GetLastIndex(), last_index);
  RunTicks(4);
  EXPECT_FALSE(GetRaft(kA).IsLeader());
}

TEST_F(ElectionTest, SpuriousResetKeepsTheLeader) {
  GetRaft(kC).OnPeerDisconnected(kA);
  RunTicks(20);
  EXPECT_EQ(GetRaft(kC).leader(), kA);
  EXPECT_EQ(GetRaft(kC).term(), Term{2});
}

TEST_F(ElectionTest, OneDeadLinkForMinutesKeepsTheTermAndCommits) {
  CutOneWayLink(kA, kC);
  CutOneWayLink(kC, kA);
  for (int second = 0; second < 300; ++second) {
    RunTicks(20);
    ASSERT_TRUE(CommitCommand());
  }
  for (const NodeId node : {kA, kB, kC}) EXPECT_EQ(GetRaft(node).term(), Term{2});
}

TEST_F(ElectionTest, TransferNeedsNoTickAndRefusesProposalsMeanwhile) {
  ASSERT_TRUE(GetRaft(kA).TransferLeadership(kB).ok());
  EXPECT_FALSE(GetRaft(kA).CheckCanPropose().ok());
  RunUntilIdle();
  EXPECT_EQ(FindLeader(), kB);
}

TEST_F(ElectionTest, TransferToAnUnreachableTargetTimesOut) {
  Isolate(kB);
  ASSERT_TRUE(GetRaft(kA).TransferLeadership(kB).ok());
  RunTicks(7);
  EXPECT_TRUE(GetRaft(kA).CheckCanPropose().ok());
  EXPECT_FALSE(GetRaft(kA).TransferLeadership(kB).ok());
}

TEST_F(ElectionTest, LeaderWithAStalledDiskCommitsAndThenHandsOver) {
  SetDiskStalled(kA, true);
  EXPECT_TRUE(CommitCommand());
  RunTicks(Options{}.disk_stall_ticks);
  EXPECT_NE(FindLeader(), kA);
  EXPECT_TRUE(CommitCommand());
}

TEST_F(ElectionTest, StallOfEveryDiskCausesNoElection) {
  for (const NodeId node : {kA, kB, kC}) SetDiskStalled(node, true);
  EXPECT_FALSE(CommitCommand());
  RunTicks(200);
  EXPECT_TRUE(GetRaft(kA).IsLeader());
}

TEST_F(ElectionTest, LeaderDoesNotYieldToAFollowerWhoseDiskIsAlmostAsSlow) {
  for (const NodeId node : {kA, kB, kC}) SetDiskStalled(node, true);
  EXPECT_FALSE(CommitCommand());
  RunTicks(Options{}.disk_stall_ticks);
  for (const NodeId node : {kB, kC}) SetDiskStalled(node, false);
  RunTicks(2 * Options{}.disk_stall_ticks);
  EXPECT_EQ(FindLeader(), kA);
  RunTicks(2 * Options{}.disk_stall_ticks);
  EXPECT_NE(FindLeader(), kA);
  EXPECT_TRUE(CommitCommand());
}

TEST_F(ElectionTest, VotesThatTakeASecondToSyncElectInOneTerm) {
  const Term term = GetRaft(kB).term();
  Isolate(kA);
  for (const NodeId node : {kB, kC}) SetDiskStalled(node, true);
  for (const NodeId node : {kB, kC}) GetRaft(node).OnPeerDisconnected(kA);
  RunTicks(20);
  for (const NodeId node : {kC, kB}) {
    SetDiskStalled(node, false);
    RunTicks(12);
  }
  EXPECT_TRUE(CommitCommand());
  EXPECT_EQ(GetRaft(kB).term(), term + 1);
}

TEST_F(ElectionTest, LeaderWithUnreadMessagesResignsLaterButWithinABound) {
  Raft& leader = GetRaft(kA);
  InputDelay delay{.has_unread_input = true};
  const auto run_ticks = [&](int tick_count) {
    for (int count = 0; count < tick_count; ++count) {
      delay.newest_input_age += kTickPeriod;
      leader.Tick(delay);
    }
  };
  run_ticks(30);
  EXPECT_TRUE(leader.HasLostQuorum());
  EXPECT_FALSE(leader.CheckCanPropose().ok());
  run_ticks(30);
  EXPECT_FALSE(leader.IsLeader());
}

TEST_F(ElectionTest, StallAllowancePostponesTheElectionByItsLength) {
  const auto run_follower_ticks = [&](int tick_count) {
    for (int count = 0; count < tick_count; ++count) {
      for (const NodeId node : {kB, kC}) GetRaft(node).Tick({.stall_allowance = 8 * kTickPeriod});
      RunUntilIdle();
    }
  };
  EXPECT_TRUE(CommitCommand());
  Isolate(kA);
  run_follower_ticks(Options{}.election_ticks + 7);
  EXPECT_EQ(GetRaft(kB).term(), GetRaft(kA).term());
  run_follower_ticks(3);
  EXPECT_TRUE(GetRaft(kB).IsLeader() || GetRaft(kC).IsLeader());
}

TEST_F(ElectionTest, StallsOfTheOnlyRemainingFollowerCauseNoElection) {
  const Term term = GetRaft(kA).term();
  Isolate(kC);
  for (int stall = 0; stall < 3; ++stall) {
    RunTicks(20);
    for (int count = 0; count < 60; ++count) GetRaft(kA).Tick();
    EXPECT_FALSE(GetRaft(kA).CheckCanPropose().ok());
    RunUntilIdle();
    EXPECT_TRUE(CommitCommand());
  }
  EXPECT_EQ(GetRaft(kA).term(), term);
}

TEST_F(ElectionTest, LeaderThatStopsHearingItsFollowersOneAfterTheOtherIsReplaced) {
  CutOneWayLink(kC, kA);
  RunTicks(20);
  CutOneWayLink(kB, kA);
  RunTicks(110);
  EXPECT_FALSE(GetRaft(kA).IsLeader());
  EXPECT_TRUE(CommitCommand());
}

TEST_F(ElectionTest, FollowersWithUnreadHeartbeatsKeepTheirLeaderInOffice) {
  for (const NodeId node : {kB, kC}) CutOneWayLink(kA, node);
  for (int count = 0; count < 20; ++count) {
    GetRaft(kA).Tick();
    for (const NodeId node : {kB, kC}) GetRaft(node).Tick({.queue_delay = 20 * kTickPeriod});
    RunUntilIdle();
  }
  EXPECT_TRUE(GetRaft(kA).IsLeader());
}

// Parameters: the follower that notices first, whether the other notices before any message
// arrives, and the node that lacks the last entry (D is not a member).
using ConnectionResetTest = testing::TestWithParam<std::tuple<NodeId, bool, NodeId>>;

TEST_P(ConnectionResetTest, ElectsInOneTermWithoutATick) {
  const auto [first, simultaneous, lagging] = GetParam();
  TestGroup group;
  group.ElectFounder();
  group.CutOneWayLink(kA, lagging);
  ASSERT_TRUE(group.CommitCommand());
  group.Isolate(kA);
  group.GetRaft(first).OnPeerDisconnected(kA);
  if (!simultaneous) group.RunUntilIdle();
  group.GetRaft(first == kB ? kC : kB).OnPeerDisconnected(kA);
  group.RunUntilIdle();
  EXPECT_TRUE(group.CommitCommand());
  EXPECT_EQ(group.GetRaft(kB).term(), Term{3});
}

INSTANTIATE_TEST_SUITE_P(EveryOrder, ConnectionResetTest,
                         testing::Combine(testing::Values(kB, kC), testing::Bool(),
                                          testing::Values(kB, kC, kD)));

TEST(OneWayLinkTest, All64StatesCommitExactlyWhenTwoReplicasReachEachOther) {
  const std::vector<std::pair<NodeId, NodeId>> pairs = {{kA, kB}, {kB, kC}, {kC, kA}};
  for (unsigned cut_mask = 0; cut_mask < 64; ++cut_mask) {
    SCOPED_TRACE(cut_mask);
    TestGroup group(cut_mask);
    group.ElectFounder();
    bool has_connected_pair = false;
    for (std::size_t index = 0; index < pairs.size(); ++index) {
      const unsigned cuts = (cut_mask >> (2 * index)) & 3U;
      if ((cuts & 1U) != 0) group.CutOneWayLink(pairs[index].first, pairs[index].second);
      if ((cuts & 2U) != 0) group.CutOneWayLink(pairs[index].second, pairs[index].first);
      has_connected_pair |= cuts == 0;
    }
    group.RunTicks(40);
    for (int tick = 0; tick < 100; ++tick) {
      group.RunTicks(1);
      ASSERT_EQ(group.CommitCommand(), has_connected_pair);
    }
    group.HealLinks();
    group.RunTicks(20);
    EXPECT_TRUE(group.CommitCommand());
  }
}

TEST(SlowLinkTest, FollowersElectALeaderAtARoundTripOf600Ms) {
  constexpr int kDelayTicks = 6;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    TestGroup group(seed);
    group.ElectFounder();
    group.Isolate(kA);
    const LogIndex commit_index = group.GetRaft(kA).commit_index();
    std::deque<std::deque<Message>> link(kDelayTicks);
    for (int tick = 0; group.GetRaft(kB).commit_index() <= commit_index; ++tick) {
      ASSERT_LT(tick, 400) << seed;
      group.messages() = std::move(link.front());
      link.pop_front();
      while (!group.messages().empty()) group.DeliverMessage(0);
      for (const NodeId node : {kB, kC}) {
        group.GetRaft(node).Tick();
        group.ProcessEffects(node);
        group.SyncOneWrite(node);
        group.ProcessEffects(node);
      }
      link.push_back(std::exchange(group.messages(), {}));
    }
  }
}

TEST(SlowLinkTest, ArrivingTransferPostponesAnElectionForABoundedTime) {
  TestGroup group;
  group.ElectFounder();
  Raft& follower = group.GetRaft(kB);
  const auto run_ticks = [&](int count) {
    for (; count > 0; --count) {
      follower.Tick({.is_transfer_arriving = !follower.ListOverduePeers().empty()});
    }
  };
  run_ticks(40);
  EXPECT_EQ(follower.leader(), kA);
  EXPECT_EQ(follower.TakeEffects().messages.at(0).kind, MessageKind::kAppendReply);
  run_ticks(80);
  EXPECT_EQ(follower.role(), ReplicaRole::kPreCandidate);
}

}  // namespace
}  // namespace rpstore::raft
