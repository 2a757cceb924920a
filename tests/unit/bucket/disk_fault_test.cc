#include "unit/bucket/handoff_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;

class BucketDiskFaultTest : public HandoffFixture {
 protected:
  BucketDiskFaultTest() { expected_.merge(InsertRecords(kSource, "t", 6000)); }

  // Damages a block in the middle of each segment file of the source's leader, whose cache is cold.
  void DamageLeaderBlocks() {
    RestartAll();
    world_.RunFor(10s);
    SimulatedDisk& disk = GetLeaderMachine(kSource).disk();
    for (const std::string& path : disk.ListFiles(".seg")) {
      disk.FlipBit(path, disk.OpenFile(path, OpenMode::kExisting).value()->size() / 2);
    }
  }
};

TEST_F(BucketDiskFaultTest, CorruptBlockAbortsTheHandoffAndIsRepaired) {
  DamageLeaderBlocks();
  EXPECT_FALSE(Await(StartHandoff(kSource, kTarget, right_)).ok());
  EXPECT_TRUE(WasProbeHit("handoff.corrupt_block"));
  world_.RunFor(20s);
  EXPECT_TRUE(HandOff(kSource, kTarget, right_).ok());
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(BucketDiskFaultTest, InsertDoesNotTakeACorruptBlockForAnAbsentKey) {
  DamageLeaderBlocks();
  std::vector<MutationView> inserts;
  for (const auto& [key, value] : expected_) inserts.push_back(MakeInsert(key, "other"));
  const wire::WriteRequest request = MakeRequest(inserts);
  EXPECT_THAT(ListCodes(Await(StartWrite(kSource, request))),
              testing::Each(testing::AnyOf(kNotLeader, kUnavailable)));
  EXPECT_TRUE(WasProbeHit("bucket.unreadable_insert_refused"));
  EXPECT_FALSE(WasProbeHit("bucket.insert_suspended"));
  world_.RunFor(20s);
  EXPECT_THAT(ListCodes(Await(StartWrite(kSource, request))), testing::Each(kAlreadyExists));
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(BucketDiskFaultTest, ReopenedLeaderDoesNotOverwriteAnUnappliedInsert) {
  const std::size_t leader = GetLeaderIndex(kSource);
  const auto set_followers_hung = [&](bool is_hung) {
    for (const std::size_t index : ListMembers(kSource)) {
      if (index != leader) world_.machine(index).disk().SetHung(is_hung);
    }
  };
  const wire::WriteRequest first = MakeRequest({MakeInsert("new", "first")});
  const wire::WriteRequest second = MakeRequest({MakeInsert("new", "second")});
  const Term term = GetLeader(kSource).replica().GetRoute().term;
  set_followers_hung(true);
  StartWrite(kSource, first);
  world_.RunFor(50ms);
  GetLeader(kSource).replica().ReportCorruption({kUnavailable, "too many open files"});
  world_.RunFor(1200ms);
  BucketStateMachine* reopened = FindReplica(leader, kSource);
  ASSERT_NE(reopened, nullptr);
  ASSERT_EQ(reopened->replica().GetRoute().term, term);
  reopened->Write(second, [](wire::WriteReply& /*reply*/) {});
  world_.RunFor(50ms);
  set_followers_hung(false);
  world_.RunFor(5s);

  EXPECT_EQ(Write(kSource, first), kOk);
  EXPECT_EQ(Write(kSource, second), kAlreadyExists);
  expected_["new"] = "first";
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(BucketDiskFaultTest, FullGroupRefusesRecordsButErasesHandsOffAndRestarts) {
  world_.RunFor(20s);
  for (const std::size_t index : ListMembers(kSource)) {
    SimulatedDisk& disk = world_.machine(index).disk();
    disk.SetCapacity(disk.GetUsedBytes() * 6 / 5);
  }
  world_.RunFor(2s);
  EXPECT_EQ(Write(kSource, MakePut("b", "refused")), kDiskFull);
  EXPECT_EQ(ReadOwned(kSource), expected_);
  ASSERT_TRUE(HandOff(kSource, kTarget, {"", "m"}).ok());
  EXPECT_EQ(HandOff(kTarget, kSource, {"", "m"}).code(), kDiskFull);

  RestartAll();
  EXPECT_EQ(Write(kSource, MakeEraseRange("t", "u")), kOk);
  expected_.erase(expected_.find("t00000"), expected_.end());
  world_.RunFor(30s);
  expected_.merge(InsertRecords(kSource, "s", 10));
  EXPECT_EQ(VerifyFile(), expected_);
}

}  // namespace
}  // namespace rpstore::bucket
