// Inserts whose leader must read from its disk before it proposes them.
#include "unit/bucket/handoff_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;

class InsertReadTest : public HandoffFixture {
 protected:
  InsertReadTest() {
    stored_ = InsertRecords(kSource, "t", 6000);
    expected_.insert(stored_.begin(), stored_.end());
    world_.RunFor(70s);  // A checkpoint moves the records into segment files.
    RestartAll();
    world_.RunFor(10s);
    leader_disk_ = &GetLeaderMachine(kSource).disk();
  }

  // Returns `mutations`, followed by repeated inserts of keys in so many blocks that some need a
  // disk read.
  wire::WriteRequest MakeColdRequest(std::vector<MutationView> mutations) {
    for (const auto& [key, value] : stored_) {
      if (key.ends_with("00")) mutations.push_back(MakeInsert(key, value));
    }
    return MakeRequest(mutations);
  }

  // Starts `request`, and keeps its entry sealed until the leader's disk is healed.
  Future<wire::WriteReply> StartSealedWrite(const wire::WriteRequest& request) {
    leader_disk_->SetHung(true);
    auto reply = StartWrite(kSource, request);
    WaitForProbe("bucket.entry_sealed");
    return reply;
  }

  LogPosition GetLastPosition() { return GetLeader(kSource).replica().GetStatus().last_entry; }

  Records stored_;
  SimulatedDisk* leader_disk_ = nullptr;
};

TEST_F(InsertReadTest, LaterEntriesWaitAndKeepTheirOrder) {
  const LogPosition position = GetLastPosition();
  const auto first = StartSealedWrite(MakeColdRequest({MakeInsert("new", "first")}));
  const auto second = StartWrite(kSource, MakeRequest({MakeInsert("new", "second")}));
  world_.RunFor(50ms);
  const auto third = StartWrite(kSource, MakeRequest({MakePut("t00100", "third")}));
  world_.RunFor(50ms);
  EXPECT_EQ(GetLastPosition(), position);
  leader_disk_->SetHung(false);
  EXPECT_THAT(ListCodes(Await(first)), testing::Each(kOk));
  EXPECT_EQ(AwaitCode(second), kAlreadyExists);
  EXPECT_EQ(AwaitCode(third), kOk);
  expected_["new"] = "first";
  expected_["t00100"] = "third";
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(InsertReadTest, SealedInsertSeesAWriteThatWasAppliedDuringItsWait) {
  leader_disk_->SetHung(true);  // The followers commit the put, and the leader applies it.
  const auto put = StartWrite(kSource, MakeRequest({MakePut("new", "put")}));
  const LogPosition position = GetLastPosition();
  ASSERT_TRUE(world_.RunUntil([&] { return GetLastPosition() > position; }));
  const auto insert = StartSealedWrite(MakeColdRequest({MakeInsert("new", "insert")}));
  world_.RunFor(50ms);
  leader_disk_->SetHung(false);
  EXPECT_EQ(AwaitCode(put), kOk);
  EXPECT_EQ(AwaitCode(insert), kAlreadyExists);
  expected_["new"] = "put";
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(InsertReadTest, LeaderWhoseReadHangsHandsOverWithoutLoggingTheInsert) {
  const std::size_t leader_index = GetLeaderIndex(kSource);
  const auto reply = StartSealedWrite(MakeColdRequest({MakeInsert("new", "value")}));
  world_.RunFor(2500ms);
  EXPECT_THAT(FindReplica(leader_index, kSource)->CheckDisk().message(),
              testing::HasSubstr("a read for an insert"));
  EXPECT_THAT(ListCodes(Await(reply)), testing::Each(kNotLeader));
  leader_disk_->SetHung(false);
  EXPECT_EQ(VerifyFile(), expected_);
}

TEST_F(InsertReadTest, SealedWriteIsRefusedOnceItsBucketHasLeft) {
  const std::size_t leader_index = GetLeaderIndex(kSource);
  const auto handoff = StartHandoff(kSource, kTarget, right_);
  WaitForProbe("handoff.prepare_proposed");
  const auto reply =
      StartSealedWrite(MakeColdRequest({MakePut("a", "stays"), MakePut("x", "late")}));
  ASSERT_TRUE(Await(handoff).ok());
  ASSERT_FALSE(reply->has_value());
  ASSERT_EQ(GetLeaderIndex(kSource), leader_index);
  leader_disk_->SetHung(false);
  const std::vector<StatusCode> codes = ListCodes(Await(reply));
  EXPECT_EQ(codes.at(0), kOk);
  EXPECT_THAT(std::vector(codes.begin() + 1, codes.end()), testing::Each(kMisdirected));
  EXPECT_TRUE(WasProbeHit("bucket.sealed_write_misdirected"));
  expected_["a"] = "stays";
  EXPECT_EQ(VerifyFile(), expected_);
}

}  // namespace
}  // namespace rpstore::bucket
