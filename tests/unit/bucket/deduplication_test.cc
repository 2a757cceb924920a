#include "unit/bucket/bucket_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;
using DeduplicationTest = BucketFixture;

TEST(DeduplicationTableTest, KeepsExactlyTheResultsAtOrAboveTheLowWaterMark) {
  std::mt19937_64 random(1);
  DeduplicationTable table;
  std::map<std::uint64_t, std::string> expected;
  for (std::uint64_t low_water_mark = 0; low_water_mark < 5000; low_water_mark += random() % 3) {
    ClientResults& client = table.UpdateClient(1, low_water_mark, 1);
    expected.erase(expected.begin(), expected.lower_bound(low_water_mark));
    const std::uint64_t added = low_water_mark + random() % 50;
    const std::string key(1 + random() % 1000, static_cast<char>(random()));
    if (expected.emplace(added, key).second) table.AddResult(client, added, key, {}, kOk);
    const std::uint64_t probed = low_water_mark - 5 + random() % 60;
    const auto results = client.FindResults(probed);
    ASSERT_EQ(results.size(), expected.count(probed));
    if (results.empty()) continue;
    ASSERT_EQ(client.GetRegion(results[0]).range.low, expected[probed]);
    ASSERT_LT(table.size_bytes(), 200'000);
  }
  table.RaiseFloor(2);
  EXPECT_EQ(table.size_bytes(), 0);
}

TEST(DeduplicationTableTest, ExportSelectsResultsByRangeAndMergeIsIdempotent) {
  DeduplicationTable source;
  ClientResults& client = source.UpdateClient(1, 1, 1);
  source.AddResult(client, 1, "a", {}, kOk);
  source.AddResult(client, 2, "n", {}, kAlreadyExists);
  source.AddResult(client, 3, "a", "n", kOk);
  const std::string exported = source.Export({{"m", "z"}});
  DeduplicationTable target;
  ASSERT_TRUE(target.Merge(exported).has_value());
  ASSERT_TRUE(target.Merge(exported).has_value());
  const ClientResults& merged = target.UpdateClient(1, 0, 0);
  EXPECT_EQ(merged.low_water_mark(), 1);
  EXPECT_EQ(merged.FindResults(1).size(), 0);
  ASSERT_EQ(merged.FindResults(2).size(), 1);
  EXPECT_EQ(merged.FindResults(2)[0].code, kAlreadyExists);
  EXPECT_EQ(merged.FindResults(3).size(), 1);
  EXPECT_EQ(target.Merge(exported.substr(0, exported.size() - 1)).error().code(), kCorruption);
}

TEST_F(DeduplicationTest, RetryAfterSplitHandoffAndRestartDoesNotRestoreTheOldValue) {
  ASSERT_EQ(Write(kSource, MakePut("z", "first")), kOk);
  const wire::WriteRequest request =
      MakeRequest({MakePut("x", "old"), MakeInsert("y", "old"), MakeInsert("z", "old")});
  const std::vector<StatusCode> codes = ListCodes(Await(StartWrite(kSource, request)));
  ASSERT_THAT(codes, testing::ElementsAre(kOk, kOk, kAlreadyExists));
  ASSERT_TRUE(SplitAt(kSource, "m").ok());
  ASSERT_TRUE(HandOff(kSource, kTarget, GetKeysFrom("m")).ok());
  ASSERT_TRUE(HandOff(kTarget, kThird, GetKeysFrom("m")).ok());
  InsertRecords(kThird, "n", 5000);  // Causes checkpoints.
  RestartAll();
  Await(StartWrite(kThird, MakeRequest({MakePut("x", "new"), MakeErase("y"), MakeErase("z")})));

  EXPECT_EQ(ListCodes(Await(StartWrite(kThird, request))), codes);
  EXPECT_TRUE(WasProbeHit("bucket.write_deduplicated"));
  EXPECT_EQ(ReadOwned(kThird, GetKeysFrom("x")), (Records{{"x", "new"}}));
}

TEST_F(DeduplicationTest, LateDuplicateOfAPrunedMutationDoesNotExecuteAtTheNewOwner) {
  const wire::WriteRequest first = MakeRequest({MakePut("x", "old")});
  wire::WriteRequest second = first;
  second.set_low_water_mark(2);
  second.mutable_mutations(0)->set_sequence(2);
  second.mutable_mutations(0)->set_key("a");
  ASSERT_EQ(Write(kSource, first), kOk);
  ASSERT_EQ(Write(kSource, second), kOk);
  ASSERT_EQ(Write(kSource, MakePut("x", "new")), kOk);
  ASSERT_TRUE(SplitAt(kSource, "m").ok());
  InsertRecords(kSource, "b", 5000);  // Causes checkpoints.
  RestartAll();
  ASSERT_TRUE(HandOff(kSource, kTarget, GetKeysFrom("m")).ok());
  ASSERT_TRUE(HandOff(kTarget, kThird, GetKeysFrom("m")).ok());

  EXPECT_EQ(Write(kThird, first), kUnavailable);
  EXPECT_TRUE(WasProbeHit("bucket.write_below_low_water_mark"));
  EXPECT_EQ(VerifyFile().at("x"), "new");
}

TEST_F(DeduplicationTest, SilentClientIsPrunedAndItsRetryRefusedByTheNextOwner) {
  const wire::WriteRequest request = MakeRequest({MakePut("x", "old")});
  ASSERT_EQ(Write(kSource, request), kOk);
  ASSERT_EQ(Write(kSource, MakeErase("x")), kOk);
  world_.RunFor(100s);
  EXPECT_EQ(Write(kSource, request), kOk);
  world_.RunFor(40s);
  EXPECT_EQ(GetLeader(kSource).state().deduplication.client_count(), 0);
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All()).ok());

  const wire::WriteReply reply = Await(StartWrite(kTarget, request));
  EXPECT_EQ(ListCodes(reply).at(0), kUnavailable);
  EXPECT_GT(reply.server_time_us(), request.first_send_time_us());
  EXPECT_TRUE(WasProbeHit("bucket.write_below_floor"));
  EXPECT_EQ(VerifyFile(), Records());
}

TEST_F(DeduplicationTest, HandoffCarriesOnlyTheClientsThatRecentlyWroteToItsBuckets) {
  for (const char* key : {"m", "t"}) ASSERT_TRUE(SplitAt(kSource, key).ok());
  wire::WriteRequest moved_on = MakeRequest({MakePut("x", "1")});
  ASSERT_EQ(Write(kSource, moved_on), kOk);
  std::vector<wire::WriteRequest> requests;
  for (int round = 2; round < 40; ++round) {
    world_.RunFor(10s);
    ASSERT_EQ(Write(kSource, requests.emplace_back(MakeRequest({MakePut("n", "old")}))), kOk);
    moved_on.set_first_send_time_us(requests.back().first_send_time_us());
    moved_on.mutable_mutations(0)->set_sequence(round);
    moved_on.mutable_mutations(0)->set_key("a");
    ASSERT_EQ(Write(kSource, moved_on), kOk);
  }
  ASSERT_EQ(Write(kSource, MakePut("n", "new")), kOk);
  ASSERT_TRUE(MergeAt(kSource, "t").ok());
  ASSERT_TRUE(HandOff(kSource, kTarget, GetKeysFrom("m")).ok());

  EXPECT_EQ(GetLeader(kTarget).state().deduplication.client_count(),
            GetLeader(kSource).state().deduplication.client_count() - 1);
  for (const wire::WriteRequest& request : requests) Write(kTarget, request);
  EXPECT_EQ(VerifyFile().at("n"), "new");
}

TEST_F(DeduplicationTest, ClientWithAClockFarAheadSucceedsWithTheServerTime) {
  wire::WriteRequest request = MakeRequest({MakePut("x", "1")});
  request.set_first_send_time_us(request.first_send_time_us() +
                                 ToMicroseconds(std::chrono::years(201)));
  const wire::WriteReply reply = Await(StartWrite(kSource, request));
  EXPECT_EQ(ListCodes(reply).at(0), kUnavailable);
  EXPECT_EQ(ReadOwned(kSource), Records());
  request.set_first_send_time_us(reply.server_time_us());
  EXPECT_EQ(Write(kSource, request), kOk);
}

TEST_F(DeduplicationTest, ClientsAheadOfTheLeadersClockDoNotFillTheTable) {
  GetLeaderMachine(kSource).JumpWallClock(-24h);
  // Each client leaves 1 MB of results, and the table holds 16 MiB.
  for (std::uint64_t client_id = 1; client_id <= 24; ++client_id) {
    wire::WriteRequest request =
        MakeRequest(std::vector(1000, MakePut(std::string(1000, 'k'), "1")));
    request.set_client_id(client_id);
    ASSERT_EQ(ListCodes(Await(StartWrite(kSource, request))).back(), kOk) << client_id;
    world_.RunFor(20s);
  }
  EXPECT_TRUE(WasProbeHit("bucket.floor_ignored_clock"));
}

TEST_F(DeduplicationTest, LeaderWithAClockFarAheadDoesNotRaiseTheFloorAboveTheClients) {
  GetLeaderMachine(kSource).JumpWallClock(24h);
  ASSERT_EQ(Write(kSource, MakePut("x", "1")), kOk);
  world_.RunFor(140s);
  ASSERT_TRUE(WasProbeHit("bucket.floor_applied"));
  EXPECT_EQ(Write(kSource, MakePut("x", "2")), kOk);
}

TEST_F(DeduplicationTest, RangeErasureRetriedWithOtherBoundsErasesEachKeyOnce) {
  wire::WriteRequest erasure = MakeRequest({MakeEraseRange("f", "m")});
  ASSERT_EQ(Write(kSource, erasure), kOk);
  Await(
      StartWrite(kSource, MakeRequest({MakePut("b", "1"), MakePut("g", "1"), MakePut("n", "1")})));
  ASSERT_TRUE(HandOff(kSource, kTarget, KeyRange::All()).ok());
  erasure.mutable_mutations(0)->set_key("a");
  erasure.mutable_mutations(0)->set_value("z");
  EXPECT_EQ(Write(kTarget, erasure), kOk);
  EXPECT_EQ(VerifyFile(), (Records{{"g", "1"}}));
}

}  // namespace
}  // namespace rpstore::bucket
