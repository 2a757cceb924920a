#include "unit/bucket/handoff_fixture.h"

namespace rpstore::bucket {
namespace {

class HandoffCommitTimeTest : public HandoffFixture {
 protected:
  using CommitTimes = std::map<std::string, CommitTime>;

  HandoffCommitTimeTest() {
    wire::BucketCommand command;
    command.set_cluster_version(ToInteger(ClusterVersion::kRelease07));
    for (const GroupId group : {kSource, kTarget}) Propose(group, command);
    for (const auto& [key, value] : expected_) {
      if (right_.Contains(key)) expected_times_[key] = 0;
    }
  }

  void Propose(GroupId group, const wire::BucketCommand& command) {
    EXPECT_TRUE(Await(StartCall<Status>([&](auto done) {
                  GetLeader(group).leader()->proposer().Propose(command, done);
                })).ok());
  }

  CommitTime AdvanceClock(GroupId group) {
    wire::BucketCommand command;
    command.set_commit_time(last_time_ += 1000);
    Propose(group, command);
    return last_time_;
  }

  void InsertAtNewTime(const std::string& prefix, int count) {
    const CommitTime time = AdvanceClock(kSource);
    for (const auto& [key, value] : InsertRecords(kSource, prefix, count, 1000)) {
      expected_[key] = value;
      expected_times_[key] = time;
    }
  }

  void AddCommitTimes(GroupId group, CommitTimes& times) {
    const std::vector<PinnedInterval> intervals = Await(StartPin(group, right_)).value();
    for (const PinnedInterval& interval : intervals) {
      for (KeyRange unread = interval.range; !unread.empty();) {
        const ReadResult read =
            Await(StartCall<Result<ReadResult>>([&](auto done) {
              interval.snapshot->Read(unread, {.includes_commit_times = true}, done);
            })).value();
        const DecodedEntries decoded = DecodeRuns(read.runs, read.covered).value();
        for (const Entry& entry : decoded.entries)
          times[std::string(entry.key)] = entry.commit_time;
        unread.low = read.covered.high;
      }
    }
  }

  void ExpectSourceTimes() {
    CommitTimes times;
    for (const GroupId group : {kSource, kTarget, kThird}) AddCommitTimes(group, times);
    EXPECT_EQ(times, expected_times_);
    EXPECT_EQ(VerifyFile(), expected_);
  }

  CommitTimes expected_times_;
  CommitTime last_time_ = 0;
};

TEST_F(HandoffCommitTimeTest, SnapshotAndDeltaKeepTheTimesOfTheSource) {
  InsertAtNewTime("t", 500);
  AdvanceClock(kTarget);
  is_dropped_ = [](const auto& command) { return command.chunk().index() == 1; };
  const Future<Status> handoff = StartHandoff(kSource, kTarget, right_);
  WaitForProbe("handoff.offer_applied");
  InsertAtNewTime("u", 10);
  InsertAtNewTime("v", 10);
  is_dropped_ = nullptr;
  ASSERT_EQ(Await(handoff).ToString(), "ok");
  WaitUntilHandoffsSettle();
  ExpectSourceTimes();
  RestartAll();
  ExpectSourceTimes();
}

TEST_F(HandoffCommitTimeTest, SpreadAndGatherKeepTheTimes) {
  InsertAtNewTime("t", 300);
  InsertAtNewTime("u", 300);
  const SlotMask slots(0xFFFF'FFFF);
  ASSERT_TRUE(HandOff(kSource, kTarget, right_, slots).ok());
  ExpectSourceTimes();
  AdvanceClock(kSource);
  ASSERT_TRUE(HandOff(kTarget, kSource, right_, slots).ok());
  ExpectSourceTimes();
}

TEST_F(HandoffCommitTimeTest, ReplicaWithAnotherTimeHasAnotherHash) {
  InsertAtNewTime("t", 1);
  world_.RunFor(1s);
  const std::vector<std::size_t> members = ListMembers(kSource);
  RecordStore& store = *FindReplica(members[0], kSource)->state().store;
  store.SetCommitTime(1);
  store.Put("t00000", expected_.at("t00000"));
  ASSERT_TRUE(
      Await(StartCall<Status>([&](auto done) { GetLeader(kSource).StartHash(77, done); })).ok());
  world_.RunFor(1s);
  const auto get_hash = [&](std::size_t index) {
    return FindReplica(members[index], kSource)->GetHash(77).value().value();
  };
  EXPECT_NE(get_hash(0), get_hash(1));
  EXPECT_EQ(get_hash(1), get_hash(2));
}

}  // namespace
}  // namespace rpstore::bucket
