// A leader that resumes from a memory snapshot, and writes other entries in the same term.
#include <gtest/gtest.h>

#include <random>
#include <string>

#include "raft/codec.h"
#include "unit/raft/test_group.h"

namespace rpstore::raft {
namespace {

class ForkTest : public testing::Test, public TestGroup {
 protected:
  ForkTest() {
    ElectFounder();
    RunTicks(2);
  }

  void ProposeCommands(NodeId leader, const std::string& payload, int count) {
    for (int index = 0; index < count; ++index) {
      ASSERT_TRUE(GetRaft(leader).Propose(Slice(payload)));
      RunUntilIdle();
    }
  }

  // A commits three entries with the members that it reaches, and then forgets them.
  void CommitAndRollBack() {
    const Raft memory = GetRaft(kA);
    const DurableState disk = CopyDisk(kA);
    first_index_ = memory.log().GetLastIndex() + 1;
    ASSERT_NO_FATAL_FAILURE(ProposeCommands(kA, "first", 3));
    RunTicks(2);
    RestartWithDisk(kA, disk);
    GetRaft(kA) = memory;
    SetAppliedIndex(kA, memory.commit_index());
    ForgetCommitsFrom(first_index_);
  }

  // Returns the command at `first_index_`, after checking that all logs have the same entries.
  std::string GetCommonCommand() {
    HealLinks();
    RunTicks(100);
    EXPECT_TRUE(CommitCommand());
    RunTicks(10);
    const Log& expected = GetRaft(FindLeader()).log();
    for (const NodeId node : {kA, kB, kC}) {
      const Log& log = GetRaft(node).log();
      EXPECT_EQ(log.GetLastPosition(), expected.GetLastPosition());
      for (LogIndex index = log.GetLastIndex(); index > log.compaction_point().index;
           index = index - 1) {
        EXPECT_EQ(log.GetEntry(index).payload.view(), expected.GetEntry(index).payload.view());
      }
    }
    return std::string(expected.GetEntry(first_index_).payload.view());
  }

  LogIndex first_index_{};
};

TEST_F(ForkTest, LeaderResignsInsteadOfCountingAcknowledgmentsOfForgottenEntries) {
  ASSERT_NO_FATAL_FAILURE(CommitAndRollBack());
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(GetRaft(kA).Propose(Slice("second")));
  RunUntilIdle();
  EXPECT_LT(GetRaft(kA).commit_index(), first_index_);
  EXPECT_EQ(GetCommonCommand(), "first");
}

TEST_F(ForkTest, IdleLeaderResigns) {
  ASSERT_NO_FATAL_FAILURE(CommitAndRollBack());
  RunTicks(4);
  EXPECT_FALSE(GetRaft(kA).IsLeader());
  EXPECT_EQ(GetCommonCommand(), "first");
}

TEST_F(ForkTest, FormerLeaderDoesNotKeepItsOwnEntryAfterAnElection) {
  ASSERT_NO_FATAL_FAILURE(CommitAndRollBack());
  Isolate(kA);
  ASSERT_NO_FATAL_FAILURE(ProposeCommands(kA, "second", 1));
  RunTicks(40);
  EXPECT_EQ(GetCommonCommand(), "first");
}

TEST_F(ForkTest, ReplicasAgreeAfterBothHistoriesHaveCommitted) {
  Isolate(kC);
  ASSERT_NO_FATAL_FAILURE(CommitAndRollBack());
  HealLinks();
  Isolate(kB);
  ASSERT_NO_FATAL_FAILURE(ProposeCommands(kA, "second", 5));
  RunTicks(40);
  EXPECT_EQ(GetCommonCommand(), "second");
}

// Two logs share a random prefix, and one of them restarts from a base inside it.
TEST(TermChecksumTest, FindsEveryForkAndNoOther) {
  std::mt19937_64 random(1);
  for (int count = 0; count < 500; ++count) {
    const LogBase founding_base = DurableState::ForNewGroup({}).base;
    Log log(founding_base, {});
    Log other(founding_base, {});
    const LogIndex fork_index{2 + random() % 30};
    for (LogPosition position{Term{2}, LogIndex{2}}; position.index <= LogIndex{20};
         position.index = position.index + 1) {
      if (position.index < fork_index && random() % 5 == 0) position.term = position.term + 1;
      const std::string payload(random() % 3, 'x');
      log.Append({position, EntryType::kCommand, Slice(payload)});
      other.Append(
          {position, EntryType::kCommand, Slice(position.index == fork_index ? "y" : payload)});
    }
    const LogIndex base_index{1 + random() % 20};
    const Log restarted(DecodeLogBase(EncodeLogBase(log.GetBaseAt(base_index))).value(),
                        log.CopyEntries(base_index + 1));
    const LogIndex previous{1 + random() % 20};
    Message append{.position = other.GetPosition(previous),
                   .checksum = other.GetChecksum(previous),
                   .entries = other.CopyEntries(previous + 1)};
    wire::RaftMessage encoded;
    std::vector<Slice> payloads;
    EncodeMessage(append, encoded, payloads);
    const std::string bytes = JoinSlices(payloads);
    std::string_view attachment = bytes;
    append = DecodeMessage(encoded, attachment).value();
    ASSERT_EQ(restarted.FindFork(append.position, append.checksum, append.entries).has_value(),
              fork_index <= LogIndex{20});
  }
}

TEST(TermChecksumTest, BaseOfThePreviousReleaseHasNoneUntilTheNextTerm) {
  Log log({.position = {Term{2}, LogIndex{5}}}, {});
  log.Append({{Term{2}, LogIndex{6}}, EntryType::kCommand, Slice("command")});
  log.Append({{Term{3}, LogIndex{7}}, EntryType::kNoOp});
  EXPECT_FALSE(log.FindFork({Term{2}, LogIndex{6}}, 1234));
  EXPECT_TRUE(log.FindFork({Term{3}, LogIndex{7}}, 1234));
}

}  // namespace
}  // namespace rpstore::raft
