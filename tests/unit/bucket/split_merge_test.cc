#include "unit/bucket/bucket_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;
using testing::ElementsAre;
using SplitMergeTest = BucketFixture;

TEST_F(SplitMergeTest, FullBucketsSplitInHalf) {
  SetSetting("bucket-capacity", "16KiB");
  const Records expected = InsertRecords(kSource, "key", 3000);
  world_.RunFor(2s);
  for (const BucketDescriptor& bucket :
       GetLeader(kSource).ListBuckets(KeyRange::All(), SIZE_MAX, false)) {
    const std::size_t size_bytes = ReadOwned(kSource, bucket.range).size() * 108;
    EXPECT_GT(size_bytes, 6 << 10);
    EXPECT_LE(size_bytes, 16 << 10);
  }
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(SplitMergeTest, LoweringTheCapacitySplitsIdleBucketsDownToOneRecord) {
  InsertRecords(kSource, "key", 16, 5000);
  ASSERT_EQ(GetLeader(kSource).GetBucketCount(), 1);
  SetSetting("bucket-capacity", "4KiB");
  world_.RunFor(3s);
  EXPECT_EQ(GetLeader(kSource).GetBucketCount(), 16);
}

TEST_F(SplitMergeTest, EachChangeRaisesTheEpochAndIsReported) {
  std::vector<BucketEvent> events;
  nodes_[GetLeaderIndex(kSource)]->buckets->AddListener(
      [&](const BucketEvent& event) { events.push_back(event); });
  ASSERT_TRUE(SplitAt(kSource, "g").ok());
  ASSERT_TRUE(SplitAt(kSource, "p").ok());
  EXPECT_EQ(MergeAt(kSource, "h").code(), kMisdirected);
  ASSERT_TRUE(MergeAt(kSource, "g").ok());

  const BucketDescriptor left{{"", "p"}, Epoch{4}, kSource};
  const BucketDescriptor right{GetKeysFrom("p"), Epoch{3}, kSource};
  EXPECT_THAT(GetLeader(kSource).ListBuckets(KeyRange::All(), 9, true), ElementsAre(right, left));
  EXPECT_THAT(GetLeader(kSource).ListBuckets({"a", "p"}, 9, false), ElementsAre(left));
  ASSERT_EQ(events.size(), 3);
  EXPECT_EQ(events[2].kind, BucketEvent::Kind::kMerged);
  EXPECT_THAT(events[2].buckets, ElementsAre(left));
}

TEST_F(SplitMergeTest, KeyErasedAndCompactedOnTheRightStaysErasedAfterTheMerge) {
  Records expected = InsertRecords(kSource, "key", 4000);
  ASSERT_TRUE(WasProbeHit("storage.flush_started"));
  ASSERT_TRUE(SplitAt(kSource, "key00100").ok());
  ASSERT_EQ(Write(kSource, MakeErase("key00101")), kOk);
  expected.erase("key00101");
  const std::uint64_t compaction_count = world_.GetProbeCount("storage.compaction_finished");
  // These runs overlap the shared run and the tombstone, so compaction merges them all.
  for (int round = 0; round < 20; ++round) {
    expected.merge(InsertRecords(kSource, fmt::format("key00100/{}/", round), 50, 1000));
    expected.merge(InsertRecords(kSource, fmt::format("key03999/{}/", round), 50, 1000));
  }
  world_.RunFor(10s);
  ASSERT_GT(world_.GetProbeCount("storage.compaction_finished"), compaction_count);
  ASSERT_TRUE(MergeAt(kSource, "key00100").ok());
  EXPECT_EQ(VerifyFile(), expected);
  RestartAll();
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(SplitMergeTest, RepeatedCreationDoesNotReclaimTheKeySpace) {
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All()).ok());
  EXPECT_TRUE(Await(StartCall<Status>([&](auto done) {
                GetLeader(kSource).CreateFirstBucket(done);
              })).ok());
  EXPECT_EQ(GetLeader(kSource).GetBucketCount(), 0);
}

}  // namespace
}  // namespace rpstore::bucket
