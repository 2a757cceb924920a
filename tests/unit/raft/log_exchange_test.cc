#include <gtest/gtest.h>

#include <algorithm>

#include "base/error.h"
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

  // Returns the exchange request that `from` sends to `to`, and delivers nothing.
  Message CaptureRequest(NodeId from, NodeId to) {
    GetRaft(from).StartLogExchange();
    ProcessEffects(from);
    const std::deque<Message> sent = std::exchange(messages(), {});
    const auto found = std::ranges::find(sent, to, &Message::to);
    RP_CHECK(found != sent.end() && found->kind == MessageKind::kExchange);
    return *found;
  }

  // Returns the message in which B relays the entry to C. C has received nothing.
  Message CaptureRelay() {
    GetRaft(kB).Step(CaptureRequest(kC, kB));
    ProcessEffects(kB);
    RP_CHECK(messages().size() == 1 && messages().front().entries.size() == 1);
    return std::exchange(messages(), {}).front();
  }

  void Deliver(const Message& message) {
    messages().push_back(message);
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

TEST_F(LogExchangeTest, VerificationDoesNotHideABypassByALostDisk) {
  const DurableState old_disk = CopyDisk(kC);
  RunExchange(kC);
  RestartWithDisk(kC, old_disk);
  HealLinks();
  RunTicks(2 * Options().heartbeat_ticks);
  ASSERT_TRUE(GetRaft(kC).verified());
  ASSERT_EQ(GetRaft(kC).term(), position_.term);
  EXPECT_GE(GetRaft(kC).exchanged_position(), position_);
}

TEST_F(LogExchangeTest, SnapshotDoesNotHideABypassOfTheLeader) {
  RunExchange(kC);
  RestartWithDisk(kC, GetRaft(kC).GetDurableState(GetRaft(kB).log().GetBaseAt(position_.index)));
  EXPECT_EQ(GetRaft(kC).exchanged_position(), position_);
}

TEST_F(LogExchangeTest, DuplicatedRelayAppendsOnce) {
  const Message relay = CaptureRelay();
  for (int count = 0; count < 3; ++count) Deliver(relay);
  EXPECT_EQ(GetRaft(kC).log().GetLastPosition(), position_);
  EXPECT_EQ(GetRaft(kC).GetCommitPosition(), position_);
}

TEST_F(LogExchangeTest, EntriesInFlightAreNotRelayedAgain) {
  const Message relay = CaptureRelay();
  GetRaft(kB).Step(CaptureRequest(kC, kB));
  ProcessEffects(kB);
  ASSERT_EQ(messages().size(), 1);
  EXPECT_EQ(messages().front().kind, MessageKind::kExchangeReply);
  EXPECT_TRUE(messages().front().entries.empty());
  messages().push_front(relay);
  RunUntilIdle();
  EXPECT_EQ(GetRaft(kC).GetCommitPosition(), position_);
}

TEST_F(LogExchangeTest, FollowerThatVotedInANewerTermIgnoresADelayedRelay) {
  const Message relay = CaptureRelay();
  GetRaft(kC).Step({.kind = MessageKind::kVote,
                    .from = {kA, Incarnation{1}},
                    .to = kC,
                    .term = position_.term + 1,
                    .verified = true,
                    .verification = GetRaft(kA).verification(),
                    .position = GetRaft(kC).log().GetLastPosition()});
  RunUntilIdle();
  ASSERT_EQ(GetRaft(kC).hard_state().vote.node, kA);
  Deliver(relay);
  EXPECT_LT(GetRaft(kC).log().GetLastPosition(), position_);
  EXPECT_FALSE(IsCommitted(position_));
}

TEST_F(LogExchangeTest, EntryOfAnOlderTermIsNotCommitted) {
  SetDiskStalled(kC, true);
  Deliver(CaptureRelay());
  for (const NodeId node : {kB, kC}) {
    GetRaft(node).Step(
        {.kind = MessageKind::kVote, .from = {kA}, .to = node, .term = position_.term + 1});
  }
  SetDiskStalled(kC, false);
  RunUntilIdle();
  RunExchange(kB);
  RunExchange(kC);
  for (const NodeId node : {kB, kC}) ASSERT_EQ(CopyDisk(node).entries.back().position, position_);
  EXPECT_FALSE(IsCommitted(position_));
}

TEST_F(LogExchangeTest, FenceDiscardsTheReportOfAnUnfinishedExchange) {
  SetDiskStalled(kC, true);
  Deliver(CaptureRelay());
  GetRaft(kC).FenceNode(kB, FenceKind::kFinal);
  SetDiskStalled(kC, false);
  RunUntilIdle();
  EXPECT_FALSE(IsCommitted(position_));
}

TEST_F(LogExchangeTest, CommitOnADelayedRelaySurvivesTheLossOfBothOtherCopies) {
  const DurableState disk_without_entry = CopyDisk(kC);
  const Message relay = CaptureRelay();
  RestartWithDisk(kB, disk_without_entry);
  RestartWithDisk(kA, disk_without_entry);
  GetRaft(kA).MarkVerified();  // As if A had crashed before its own sync.
  Deliver(relay);
  ASSERT_TRUE(IsCommitted(position_));
  HealLinks();
  Isolate(kC);
  RunTicks(5 * Options().election_ticks);
  ASSERT_EQ(FindLeader(), NodeId{});
  HealLinks();
  RunTicks(5 * Options().election_ticks);
  ASSERT_TRUE(CommitCommand());
  for (const NodeId node : {kA, kB, kC}) EXPECT_TRUE(GetRaft(node).log().Contains(position_));
}

TEST_F(LogExchangeTest, CompactedEntryIsNotRelayed) {
  HealLinks();
  Isolate(kC);
  RunTicks(2 * Options().heartbeat_ticks);
  CompactLog(kB);
  ASSERT_EQ(GetRaft(kB).log().compaction_point(), position_);
  CutOneWayLink(kB, kA);
  const LogPosition next = GetRaft(kA).Propose(Slice("y")).value();
  RunUntilIdle();
  HealLinks();
  Isolate(kA);
  RunExchange(kB);
  RunExchange(kC);
  EXPECT_LT(GetRaft(kC).log().GetLastPosition(), position_);
  EXPECT_FALSE(IsCommitted(next));
}

TEST_F(LogExchangeTest, SuccessorOfATransferKeepsTheCommit) {
  RunExchange(kC);
  Deliver({.kind = MessageKind::kTimeoutNow, .from = {kA}, .to = kC, .term = position_.term});
  ASSERT_EQ(FindLeader(), kC);
  EXPECT_TRUE(CommitCommand());
  EXPECT_TRUE(GetRaft(kC).log().Contains(position_));
}

// A leads B, C and the verified learner D, and then receives no further message.
class MembershipLogExchangeTest : public testing::Test, public TestGroup {
 protected:
  void SetUp() override {
    ElectFounder();
    ASSERT_TRUE(GetRaft(kA).ProposeConfiguration(MakePeers({kA, kB, kC}), MakePeers({kD})));
    RunTicks(Options().election_ticks);
    ASSERT_TRUE(GetRaft(kD).verified());
    for (const NodeId node : {kB, kC, kD}) CutOneWayLink(node, kA);
  }

  void RunExchanges(NodeId isolated) {
    RunUntilIdle();
    Isolate(isolated);
    for (const NodeId node : {kB, kC, kD}) GetRaft(node).StartLogExchange();
    RunUntilIdle();
  }
};

TEST_F(MembershipLogExchangeTest, LearnerDoesNotCount) {
  const LogPosition position = GetRaft(kA).Propose(Slice("x")).value();
  RunExchanges(/*isolated=*/kC);
  ASSERT_TRUE(GetRaft(kD).log().Contains(position));
  EXPECT_FALSE(IsCommitted(position));
}

TEST_F(MembershipLogExchangeTest, MajorityOfTheOutgoingVotersDoesNotCommit) {
  const LogPosition joint = GetRaft(kA).ProposeConfiguration(MakePeers({kA, kB, kD}), {}).value();
  RunExchanges(/*isolated=*/kD);
  ASSERT_TRUE(GetRaft(kC).log().Contains(joint));
  EXPECT_FALSE(IsCommitted(joint));
}

TEST_F(MembershipLogExchangeTest, MajorityOfTheIncomingVotersDoesNotCommit) {
  const LogPosition joint = GetRaft(kA).ProposeConfiguration(MakePeers({kA, kB, kD}), {}).value();
  RunExchanges(/*isolated=*/kC);
  ASSERT_TRUE(GetRaft(kD).log().Contains(joint));
  EXPECT_FALSE(IsCommitted(joint));
}

TEST_F(MembershipLogExchangeTest, MajorityOfBothHalvesCommitsTheReplacementOfTheLeader) {
  const LogPosition joint = GetRaft(kA).ProposeConfiguration(MakePeers({kB, kC, kD}), {}).value();
  RunExchanges(/*isolated=*/kD);
  ASSERT_TRUE(IsCommitted(joint));
  HealLinks();
  RunTicks(5 * Options().election_ticks);
  ASSERT_TRUE(CommitCommand());
  EXPECT_FALSE(GetRaft(FindLeader()).log().configuration().IsVoter(kA));
}

}  // namespace
}  // namespace rpstore::raft
