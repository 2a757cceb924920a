// Two runs under one node id, of which only the one that was verified last may count.
#include <gtest/gtest.h>

#include "raft/codec.h"
#include "unit/raft/test_group.h"

namespace rpstore::raft {
namespace {

class VerificationTest : public testing::Test, public TestGroup {
 protected:
  explicit VerificationTest(const Options& options = {}) : TestGroup(1, options) {
    ElectFounder();
    RunTicks(4);
  }

  // Replaces B by a copy of its disk, until that is verified.
  void StartCopy() {
    original_disk_ = CopyDisk(kB);
    original_witness_ = GetRaft(kB).verification();
    RestartWithDisk(kB, original_disk_);
    RunTicks(4);
    ASSERT_TRUE(GetRaft(kB).verified());
  }

  void RestartOriginal() { RestartWithDisk(kB, original_disk_, original_witness_); }

  // Only A and the running copy store a write. Then the original returns, and A is cut off.
  void ExpectOriginalLosesNoWrite() {
    Isolate(kC);
    ASSERT_TRUE(CommitCommand());
    const LogPosition committed = GetRaft(kA).GetCommitPosition();
    HealLinks();
    Isolate(kA);
    RestartOriginal();
    RunTicks(100);
    EXPECT_EQ(FindLeader(), NodeId{});
    EXPECT_FALSE(GetRaft(kB).verified());

    HealLinks();
    RunTicks(40);
    EXPECT_TRUE(GetRaft(kB).verified());
    EXPECT_TRUE(GetRaft(kB).log().Contains(committed));
  }

  Verification GetRecordOfB(NodeId holder) {
    return GetRaft(holder).log().GetVerificationRecord(kB);
  }

  DurableState original_disk_;
  Verification original_witness_;
};

TEST_F(VerificationTest, OriginalDoesNotCountAfterItsCopyWasVerified) {
  StartCopy();
  ExpectOriginalLosesNoWrite();
}

TEST_F(VerificationTest, DelayedRequestOfAnEndedRunDoesNotSupersedeItsSuccessor) {
  Restart(kB, /*witness_survives=*/false);
  GetRaft(kA).SendHeartbeats();
  ProcessEffects(kA);
  while (!messages().empty()) DeliverMessage(0);
  ProcessEffects(kB);
  const Message delayed_reply = messages().back();
  ASSERT_TRUE(delayed_reply.needs_verification);
  messages().clear();
  Restart(kB, /*witness_survives=*/true);
  RunTicks(10);
  ASSERT_TRUE(GetRaft(kB).verified());
  Isolate(kC);
  GetRaft(kA).Step(delayed_reply);
  RunTicks(10);
  EXPECT_TRUE(GetRaft(kB).verified());
  EXPECT_TRUE(CommitCommand());
}

TEST_F(VerificationTest, RecordSurvivesACheckpoint) {
  StartCopy();
  const Raft& raft = GetRaft(kC);
  RestartWithDisk(kC, raft.GetDurableState(raft.log().GetBaseAt(raft.commit_index())),
                  Verification(raft.verification()));
  ASSERT_TRUE(CopyDisk(kC).entries.empty());
  ExpectOriginalLosesNoWrite();
}

TEST_F(VerificationTest, RecordCountsBeforeItsHolderKnowsThatItIsCommitted) {
  StartCopy();
  Restart(kC, /*witness_survives=*/true);
  ASSERT_LT(GetRaft(kC).GetCommitPosition(), GetRaft(kB).verification().position);
  ExpectOriginalLosesNoWrite();
}

TEST_F(VerificationTest, TruncatedRecordSupersedesNothing) {
  const Verification original = GetRaft(kB).verification();
  Isolate(kA);
  GetRaft(kA).Step({.kind = MessageKind::kAppendReply,
                    .from = {kB, Incarnation{1}},
                    .to = kA,
                    .term = GetRaft(kA).term(),
                    .position = GetRaft(kA).log().GetLastPosition(),
                    .needs_verification = true});
  ASSERT_TRUE(original.IsSupersededBy(GetRecordOfB(kA)));
  RunTicks(20);
  ASSERT_NE(FindLeader(), NodeId{});
  // A would drop the appends of B.
  ASSERT_TRUE(FindLeader() == kC || GetRaft(kB).TransferLeadership(kC).ok());
  RunUntilIdle();
  HealLinks();
  RunTicks(10);
  EXPECT_EQ(GetRecordOfB(kA), original);
  EXPECT_EQ(GetRaft(kB).verification(), original);
}

TEST_F(VerificationTest, ReplicaThatAppendsAnotherRunsRecordIsUnverifiedBeforeItAcknowledges) {
  const LogPosition last = GetRaft(kB).log().GetLastPosition();
  const Slice payload = EncodeVerificationEntry({{kB, Incarnation{1}}, /*is_recorded=*/true});
  GetRaft(kB).Step({.from = {kA, GetRaft(kA).incarnation()},
                    .to = kB,
                    .term = last.term,
                    .verified = true,
                    .verification = GetRaft(kA).verification(),
                    .position = last,
                    .entries = {{{last.term, last.index + 1}, EntryType::kVerification, payload}}});
  EXPECT_FALSE(GetRaft(kB).verified());
  EXPECT_TRUE(GetRaft(kB).TakeEffects().superseded);
}

TEST_F(VerificationTest, DelayedNoticeDoesNotRevokeALaterVerification) {
  StartCopy();
  ASSERT_FALSE(GetRaft(kC).AdmitSender(kB, original_witness_, /*is_verified=*/true));
  RunUntilIdle();
  EXPECT_TRUE(GetRaft(kB).verified());
}

TEST_F(VerificationTest, RepeatedEntryOfOneIncarnationDoesNotRaiseTheRecord) {
  Log log = GetRaft(kA).log();
  const auto append_entry = [&log](Incarnation incarnation) {
    log.Append({{Term{9}, log.GetLastIndex() + 1},
                EntryType::kVerification,
                EncodeVerificationEntry({{kB, incarnation}, /*is_recorded=*/true})});
    return Verification{log.GetLastPosition(), incarnation};
  };
  const Verification first = append_entry(Incarnation{1});
  append_entry(Incarnation{1});
  EXPECT_EQ(log.GetVerificationRecord(kB), first);
  const Verification second = append_entry(Incarnation{2});
  EXPECT_EQ(log.GetVerificationRecord(kB), second);
}

TEST_F(VerificationTest, BaseHasNoRecordOfAFormerMember) {
  ASSERT_TRUE(GetRaft(kA).ProposeConfiguration(MakePeers({kA, kC, kD}), {}));
  RunTicks(20);
  const LogBase base = GetRaft(kA).log().GetBaseAt(GetRaft(kA).commit_index());
  ASSERT_EQ(base.configuration.FindMember(kB), nullptr);
  EXPECT_FALSE(base.verification_records.contains(kB));
  EXPECT_EQ(base.verification_records.size(), 3);
}

// B's witness matches its old disk, as after a memory snapshot, so no record supersedes it.
TEST_F(VerificationTest, ReplicaReportsThatALeaderCommittedAnotherEntryThanItDid) {
  original_disk_ = CopyDisk(kB);
  original_witness_ = GetRaft(kB).verification();
  Isolate(kC);
  ASSERT_TRUE(CommitCommand());
  ForgetCommitsFrom(GetRaft(kA).commit_index());
  HealLinks();
  Isolate(kA);
  RestartOriginal();
  RunTicks(20);
  const Raft& leader = GetRaft(FindLeader());
  Message heartbeat{.from = {FindLeader(), leader.incarnation()},
                    .to = kA,
                    .term = leader.term(),
                    .position = leader.log().GetPosition(GetRaft(kA).commit_index())};
  GetRaft(kA).Step(heartbeat);
  EXPECT_FALSE(GetRaft(kA).TakeEffects().diverged);  // A deposed leader could have sent that.
  heartbeat.commit = leader.GetCommitPosition();
  GetRaft(kA).Step(heartbeat);
  EXPECT_TRUE(GetRaft(kA).TakeEffects().diverged);
}

class UnfinalizedVerificationTest : public VerificationTest {
 protected:
  UnfinalizedVerificationTest() : VerificationTest({.records_verifications = false}) {}
};

TEST_F(UnfinalizedVerificationTest, EntryHasThePayloadOfThePreviousRelease) {
  StartCopy();
  const Log& log = GetRaft(kA).log();
  wire::RaftReplicaId expected;
  expected.set_node(ToInteger(kB));
  expected.set_incarnation(ToInteger(GetRaft(kB).incarnation()));
  EXPECT_EQ(log.GetEntry(log.GetLastIndex()).payload.view(), expected.SerializeAsString());
  EXPECT_FALSE(log.HasVerificationRecords());
}

TEST_F(UnfinalizedVerificationTest, FinalizingRecordsTheCopyThatRunsThen) {
  StartCopy();
  GetRaft(kA).EnableVerificationRecords();
  RunTicks(4);
  for (const NodeId node : {kA, kB, kC}) {
    EXPECT_TRUE(GetRaft(node).verified());
    EXPECT_EQ(GetRaft(kC).log().GetVerificationRecord(node), GetRaft(node).verification());
  }
  ExpectOriginalLosesNoWrite();
}

TEST_F(UnfinalizedVerificationTest, LeaderThatHasOnlySeenARecordCreatesRecordsToo) {
  GetRaft(kA).EnableVerificationRecords();
  RunTicks(4);
  ASSERT_TRUE(GetRaft(kA).TransferLeadership(kC).ok());
  RunUntilIdle();
  ASSERT_EQ(FindLeader(), kC);
  StartCopy();
  EXPECT_TRUE(original_witness_.IsSupersededBy(GetRecordOfB(kA)));
}

}  // namespace
}  // namespace rpstore::raft
