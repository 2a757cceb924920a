#include "unit/bucket/bucket_fixture.h"

namespace rpstore::bucket {
namespace {

using enum StatusCode;
using DeduplicationTest = BucketFixture;

// Unlike the result of a put, that of this mutation includes its 2 KB of bounds.
MutationView MakeLongRangeErasure() {
  static const std::string low(1000, 'k');
  static const std::string high(1000, 'l');
  return MakeEraseRange(low, high);
}

TEST(DeduplicationTableTest, KeepsExactlyTheResultsAtOrAboveTheLowWaterMark) {
  std::mt19937_64 random(1);
  DeduplicationTable table;
  std::map<std::uint64_t, std::string> expected;
  for (std::uint64_t low_water_mark = 0; low_water_mark < 5000; low_water_mark += random() % 3) {
    ClientResults& client = table.UpdateClient(1, low_water_mark, 1);
    expected.erase(expected.begin(), expected.lower_bound(low_water_mark));
    const std::uint64_t added = low_water_mark + random() % 50;
    const std::string key(1 + random() % 1000, static_cast<char>(random()));
    if (expected.emplace(added, key).second) table.AddResult(client, added, key, key + "z", kOk);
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

TEST(DeduplicationTableTest, KeepsAndExportsExactlyTheUnfinishedPointResults) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    DeduplicationTable table;
    DeduplicationTable copy;
    std::map<std::uint64_t, StatusCode> executed;
    for (int step = 0; step < 5; ++step) {
      const IntervalLengths lengths = {random() % 200, random() % 140};
      ClientResults& client = table.UpdateClient(1, random() % 130, 1, lengths);
      for (int count = 0; count < 100; ++count) {
        const std::uint64_t sequence = random() % 500;
        const StatusCode code = random() % 2 == 0 ? kOk : kAlreadyExists;
        if (!client.finished().Contains(sequence) && executed.emplace(sequence, code).second)
          table.AddResult(client, sequence, "key", {}, code);
      }
      ASSERT_TRUE(copy.Merge(table.Export({KeyRange::All()})).has_value());
    }
    ASSERT_EQ(copy.ComputeHash(), table.ComputeHash());
    const ClientResults& client = *copy.FindClient(1);
    for (std::uint64_t sequence = 0; sequence < 600; ++sequence) {
      const bool has_result = executed.contains(sequence) && !client.finished().Contains(sequence);
      ASSERT_EQ(client.point_results().FindResult(sequence),
                has_result ? std::optional(executed[sequence]) : std::nullopt);
    }
  }
}

TEST(DeduplicationTableTest, MergesPointResultsThatEarlierVersionsExportedWithTheirKeys) {
  // The floor, the client id, its low-water mark and its newest first-send time.
  std::string exported = {0, 1, 5, 1};
  exported += {static_cast<char>(kOk), 5, 1, 'a', 0};
  exported += {static_cast<char>(kAlreadyExists), 70, 1, 'b', 0, '\xFF'};
  DeduplicationTable table;
  ASSERT_TRUE(table.Merge(exported).has_value());
  const PointResults& results = table.FindClient(1)->point_results();
  EXPECT_EQ(results.FindResult(5), kOk);
  EXPECT_EQ(results.FindResult(6), std::nullopt);
  EXPECT_EQ(results.FindResult(70), kAlreadyExists);
}

TEST(DeduplicationTableTest, ExportSelectsErasuresByRangeAndMergeIsIdempotent) {
  DeduplicationTable source;
  ClientResults& client = source.UpdateClient(1, 1, 1);
  source.AddResult(client, 1, "a", "b", kOk);
  source.AddResult(client, 2, "n", {}, kAlreadyExists);
  source.AddResult(client, 3, "a", "n", kOk);
  const std::string exported = source.Export({{"m", "z"}});
  DeduplicationTable target;
  ASSERT_TRUE(target.Merge(exported).has_value());
  ASSERT_TRUE(target.Merge(exported).has_value());
  const ClientResults& merged = target.UpdateClient(1, 0, 0);
  EXPECT_EQ(merged.finished().low_water_mark(), 1);
  EXPECT_EQ(merged.FindResults(1).size(), 0);
  EXPECT_EQ(merged.point_results().FindResult(2), kAlreadyExists);
  EXPECT_EQ(merged.FindResults(3).size(), 1);
  EXPECT_EQ(target.Merge(exported.substr(0, exported.size() - 1)).error().code(), kCorruption);
}

TEST(FinishedSequencesTest, EqualsTheUnionOfWhatWasAdded) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    FinishedSequences finished;
    std::set<std::uint64_t> expected;
    for (int step = 0; step < 5; ++step) {
      const std::uint64_t low_water_mark = random() % 20;
      IntervalLengths lengths(random() % 8);
      std::uint64_t sequence = 0;
      while (sequence < low_water_mark) expected.insert(sequence++);
      for (std::size_t index = 0; index < lengths.size(); ++index) {
        lengths[index] = random() % 10;
        for (std::uint64_t count = 0; count < lengths[index]; ++count, ++sequence) {
          if (index % 2 == 1) expected.insert(sequence);
        }
      }
      finished.Add(low_water_mark, lengths);
    }
    FinishedSequences copy;
    copy.Add(finished.low_water_mark(), finished.ListIntervalLengths());
    for (std::uint64_t sequence = 0; sequence < 100; ++sequence) {
      ASSERT_EQ(finished.Contains(sequence), expected.contains(sequence));
      ASSERT_EQ(copy.Contains(sequence), expected.contains(sequence));
    }
  }
}

TEST(DeduplicationTableTest, OneUnfinishedMutationDoesNotRetainLaterResults) {
  DeduplicationTable table;
  for (std::uint64_t sequence = 1; sequence < 100'000; ++sequence) {
    const IntervalLengths lengths = {1, std::max<std::uint64_t>(sequence, 2) - 2};
    table.AddResult(table.UpdateClient(1, 1, 1, lengths), sequence, std::to_string(sequence), {},
                    kOk);
    ASSERT_LT(table.size_bytes(), 1000);
  }
  EXPECT_EQ(table.FindClient(1)->point_results().FindResult(1), kOk);
}

TEST_F(DeduplicationTest, FinishedSetsOfSourceAndTargetMergeByUnion) {
  ASSERT_TRUE(SplitAt(kSource, "m").ok());
  ASSERT_TRUE(HandOff(kSource, kTarget, GetKeysFrom("m")).ok());
  wire::WriteRequest request = MakeRequest({MakePut("", "")});
  request.set_low_water_mark(1);
  // The client has finished `finished_sequence`, but not sequence number 1.
  const auto put = [&](GroupId group, const char* key, int sequence, int finished_sequence) {
    request.clear_sequence_interval_lengths();
    for (const int length : {finished_sequence - 1, 1})
      request.add_sequence_interval_lengths(length);
    request.mutable_mutations(0)->set_key(key);
    request.mutable_mutations(0)->set_value(std::to_string(sequence));
    request.mutable_mutations(0)->set_sequence(sequence);
    return Write(group, request);
  };
  ASSERT_EQ(put(kSource, "a", 10, 2), kOk);
  ASSERT_EQ(put(kSource, "a", 11, 10), kOk);
  ASSERT_EQ(put(kTarget, "x", 20, 2), kOk);
  ASSERT_EQ(put(kTarget, "x", 21, 20), kOk);
  ASSERT_TRUE(HandOff(kSource, kTarget, {"", "m"}).ok());
  Records expected = InsertRecords(kTarget, "n", 5000);  // Causes checkpoints.
  RestartAll();

  EXPECT_EQ(put(kTarget, "a", 10, 2), kUnavailable);
  EXPECT_EQ(put(kTarget, "x", 20, 2), kUnavailable);
  EXPECT_EQ(put(kTarget, "b", 1, 2), kOk);
  expected.insert({{"a", "11"}, {"b", "1"}, {"x", "21"}});
  EXPECT_EQ(VerifyFile(), expected);
}

TEST_F(DeduplicationTest, ClientThatFinishesNothingDoesNotFillTheTableForOthers) {
  wire::WriteRequest request = MakeRequest(std::vector(50, MakeLongRangeErasure()));
  const wire::WriteRequest first_request = request;
  int request_count = 0;
  for (; Write(kSource, request) == kOk; ++request_count) {
    for (wire::Mutation& mutation : *request.mutable_mutations()) {
      mutation.set_sequence(mutation.sequence() + 100);
    }
    ASSERT_LT(request_count, 200);
  }
  EXPECT_GT(request_count, 50);
  EXPECT_EQ(Write(kSource, request), kOverloaded);
  EXPECT_EQ(Write(kSource, MakePut("other client", "1")), kOk);
  EXPECT_EQ(Write(kSource, first_request), kOk);
}

TEST_F(DeduplicationTest, LargeTableIsSentBeforeTheFreezeAndItsLaterChangesAfter) {
  std::vector<wire::WriteRequest> requests;
  for (int index = 0; index < 1100; ++index) {
    StartWrite(kSource, requests.emplace_back(MakeRequest({MakePut("x", "old")})));
  }
  world_.RunFor(1s);
  const Future<Status> handoff = StartHandoff(kSource, kTarget, KeyRange::All());
  WaitForProbe("handoff.deduplication_sent");
  requests.emplace_back(requests.front()).mutable_mutations(0)->set_sequence(2);
  ASSERT_EQ(Write(kSource, requests.back()), kOk);
  ASSERT_TRUE(Await(handoff).ok());
  WaitUntilHandoffsSettle();
  ASSERT_TRUE(HandOff(kTarget, kThird, KeyRange::All()).ok());

  ASSERT_EQ(Write(kThird, MakePut("x", "new")), kOk);
  for (const wire::WriteRequest& request : requests) ASSERT_EQ(Write(kThird, request), kOk);
  EXPECT_EQ(VerifyFile().at("x"), "new");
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
    wire::WriteRequest request = MakeRequest(std::vector(500, MakeLongRangeErasure()));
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
