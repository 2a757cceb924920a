#include "unit/bucket/bucket_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;
using testing::Each;
using testing::ElementsAre;

class BucketWriteTest : public BucketFixture {
 protected:
  wire::WriteRequest MakeInserts(const Records& records) {
    std::vector<MutationView> inserts;
    for (const auto& [key, value] : records) inserts.push_back(MakeInsert(key, value));
    return MakeRequest(inserts);
  }
};

TEST_F(BucketWriteTest, MutationsOfOneRequestApplyInOrder) {
  const wire::WriteReply reply = Await(StartWrite(
      kSource, MakeRequest({MakeInsert("a", "1"), MakeInsert("a", "1"), MakeInsert("a", "2"),
                            MakePut("b", "1"), MakePut("b", "2"), MakePut("c", "1"), MakeErase("c"),
                            MakePut("d", "1"), MakeEraseRange("d", "e"), MakeInsert("d", "2")})));
  EXPECT_THAT(ListCodes(reply),
              ElementsAre(kOk, kOk, kAlreadyExists, kOk, kOk, kOk, kOk, kOk, kOk, kOk));
  EXPECT_EQ(reply.message(), "the key exists with another value");
  EXPECT_EQ(VerifyFile(), (Records{{"a", "1"}, {"b", "2"}, {"d", "2"}}));
}

TEST_F(BucketWriteTest, RequestsOfOneLoopIterationShareALogEntry) {
  const LogIndex index_before = GetLeader(kSource).replica().GetStatus().applied.index;
  const auto first = StartWrite(kSource, MakeRequest({MakeInsert("a", "1")}));
  const auto second = StartWrite(kSource, MakeRequest({MakeInsert("a", "2")}));
  EXPECT_EQ(AwaitCode(first), kOk);
  EXPECT_EQ(AwaitCode(second), kAlreadyExists);
  EXPECT_EQ(GetLeader(kSource).replica().GetStatus().applied.index, index_before + 1);
}

TEST_F(BucketWriteTest, InsertSeesTheUnappliedWritesBeforeIt) {
  std::vector<Future<wire::WriteReply>> replies;
  for (int index = 0; index < 600; ++index) {
    const std::string key = std::to_string(index / 30);
    const std::string value = std::to_string(index);
    replies.push_back(StartWrite(
        kSource, MakeRequest({index % 60 == 0 ? MakePut(key, value) : MakeInsert(key, value)})));
    world_.RunFor(100us);
  }
  for (int index = 0; index < 600; ++index) {
    EXPECT_EQ(AwaitCode(replies[index]), index % 30 == 0 ? kOk : kAlreadyExists) << index;
  }
}

TEST_F(BucketWriteTest, OnlyOwnedKeysAreWritten) {
  ASSERT_TRUE(SplitAt(kSource, "m").ok());
  ASSERT_TRUE(HandOff(kSource, kTarget, GetKeysFrom("m")).ok());
  const wire::WriteRequest request = MakeRequest(
      {MakePut("x", "1"), MakePut("a", "1"), MakePut("m", "1"), MakeEraseRange("a", "n")});
  EXPECT_THAT(ListCodes(Await(StartWrite(kSource, request))),
              ElementsAre(kMisdirected, kOk, kMisdirected, kMisdirected));
  EXPECT_EQ(VerifyFile(), (Records{{"a", "1"}}));
}

TEST_F(BucketWriteTest, InsertsWaitForTheDiskToCompareWithFlushedRecords) {
  const Records expected = InsertRecords(kSource, "key", 5000);
  RestartAll();
  Records changed = expected;
  for (auto& [key, value] : changed) value.back() ^= 1;
  EXPECT_THAT(ListCodes(Await(StartWrite(kSource, MakeInserts(changed)))), Each(kAlreadyExists));
  EXPECT_THAT(ListCodes(Await(StartWrite(kSource, MakeInserts(expected)))), Each(kOk));
  EXPECT_TRUE(WasProbeHit("bucket.insert_suspended"));
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(BucketWriteTest, DeposedLeaderReportsAppendedWritesAsUnknown) {
  const std::size_t leader_index = GetLeaderIndex(kSource);
  world_.network().IsolateMachine(world_.machine(leader_index));
  EXPECT_EQ(Write(kSource, MakePut("a", "1")), kOutcomeUnknown);
  EXPECT_EQ(AwaitCode(StartCall<wire::WriteReply>([&](auto done) {
              FindReplica(leader_index, kSource)->Write(MakeRequest({MakePut("a", "1")}), done);
            })),
            kNotLeader);
}

TEST_F(BucketWriteTest, WritesBeyondTheQueueLimitAreRefusedAndNotStored) {
  const std::string value(1 << 20, 'v');
  std::map<std::string, Future<wire::WriteReply>> replies;
  for (int index = 0; index < 40; ++index) {
    const std::string key = std::to_string(index);
    replies[key] = StartWrite(kSource, MakeRequest({MakePut(key, value)}));
  }
  for (const auto& [key, reply] : replies) Await(reply);
  const Records stored = ReadOwned(kSource);
  for (const auto& [key, reply] : replies) {
    EXPECT_EQ(AwaitCode(reply), stored.contains(key) ? kOk : kOverloaded);
  }
  EXPECT_GT(stored.size(), 0);
  EXPECT_LT(stored.size(), replies.size());
}

}  // namespace
}  // namespace rpstore::bucket
