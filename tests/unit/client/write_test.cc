#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rpstore/limits.h"
#include "support/known_bug.h"
#include "unit/client/mock_cluster.h"

namespace rpstore {
namespace {

using Kind = Mutation::Kind;
using Script = MockCluster::WriteScript;
using std::chrono::milliseconds;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

std::vector<StatusCode> ListCodes(const std::vector<Status>& statuses) {
  std::vector<StatusCode> codes;
  codes.reserve(statuses.size());
  for (const Status& status : statuses) codes.push_back(status.code());
  return codes;
}

// The last script applies to all further requests.
void ScriptWrites(MockCluster& cluster, const std::vector<Script>& scripts) {
  cluster.write_hook = [scripts, index = std::size_t{0}](auto&&...) mutable {
    return scripts[std::min(index++, scripts.size() - 1)];
  };
}

Status EraseRange(MockCluster& cluster, const KeyRange& range) {
  return cluster.Await<Status>([&](auto done) { cluster.client->EraseRange({range}, done); });
}

TEST(ClientWriteTest, BatchHasOneStatusPerMutation) {
  MockCluster cluster;
  const std::vector<Status> statuses =
      cluster.Write({{Kind::kInsert, "a", "1"},
                     {Kind::kInsert, "", "1"},
                     {Kind::kInsert, "a", "2"},
                     {Kind::kPut, "b", std::string(kMaxValueBytes + 1, 'v')},
                     {Kind::kInsert, "a", "1"}});
  EXPECT_THAT(ListCodes(statuses),
              ElementsAre(StatusCode::kOk, StatusCode::kInvalidArgument, StatusCode::kAlreadyExists,
                          StatusCode::kInvalidArgument, StatusCode::kOk));
  EXPECT_THAT(cluster.Write({}), testing::IsEmpty());
}

TEST(ClientWriteTest, UnknownMutationKindErasesNoRange) {
  MockCluster cluster;
  EXPECT_THAT(ListCodes(cluster.Write({{Kind{wire::Mutation::ERASE_RANGE}, "a", "z"}})),
              testing::ElementsAre(StatusCode::kInvalidArgument));
}

TEST(ClientWriteTest, LargeBatchIsSplitByOwnerAndSize) {
  MockCluster cluster;
  cluster.AddRecords(3000, 4000);
  cluster.SpreadRecords(100);
  const auto expected = std::exchange(cluster.records, {});
  std::vector<Mutation> mutations;
  mutations.reserve(expected.size());
  for (const auto& [key, value] : expected) mutations.push_back({Kind::kInsert, key, value});
  std::shuffle(mutations.begin(), mutations.end(), cluster.world.random());
  cluster.write_hook = [](std::size_t, const wire::WriteRequest& request) {
    EXPECT_LT(request.ByteSizeLong(), 600'000);
    return Script{};
  };
  EXPECT_THAT(ListCodes(cluster.Write(mutations)), Each(StatusCode::kOk));
  EXPECT_TRUE(cluster.records == expected);

  const std::uint64_t retry_count = cluster.client->GetStats().retries;
  EXPECT_THAT(ListCodes(cluster.Write(mutations)), Each(StatusCode::kOk));
  EXPECT_EQ(cluster.client->GetStats().retries, retry_count);
}

TEST(ClientWriteTest, MutationsOfOneKeyApplyOnceAndInOrderDespiteRetries) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    MockCluster cluster(seed, {.timeout = std::chrono::seconds(50)});
    cluster.AddRecords(10);
    cluster.SpreadRecords(2);
    std::mt19937_64& random = cluster.world.random();
    cluster.write_hook = [&](auto&&...) {
      if (random() % 4 == 0) return Script{.refusal = StatusCode::kUnavailable};
      return Script{.drop_reply = random() % 8 == 0};
    };
    auto expected = cluster.records;
    std::vector<Mutation> mutations;
    for (int index = 0; index < 60; ++index) {
      mutations.push_back({Kind::kPut, MakeKey(random() % 10), std::to_string(index)});
      expected[mutations.back().key] = mutations.back().value;
    }
    EXPECT_THAT(ListCodes(cluster.Write(mutations)), Each(StatusCode::kOk));
    EXPECT_EQ(cluster.records, expected);
    EXPECT_EQ(cluster.execution_count, mutations.size());
    EXPECT_GT(cluster.client->GetStats().retries, 0);
  }
}

TEST(ClientWriteTest, LowWaterMarkWaitsForTheOldestUnfinishedWrite) {
  MockCluster cluster;
  ASSERT_TRUE(cluster.Put("a", "0").ok());
  ScriptWrites(cluster, {{.drop_reply = true}, {}});
  std::vector<Status> first;
  cluster.client->Write({{Kind::kPut, "a", "1"}}, [&](auto statuses) { first = statuses; });
  ASSERT_TRUE(cluster.Put("a", "2").ok());
  ASSERT_TRUE(cluster.world.RunUntil([&] { return !first.empty(); }));
  EXPECT_TRUE(first.front().ok());
  EXPECT_EQ(cluster.records["a"], "2");
}

class ClientRefusalTest : public testing::TestWithParam<StatusCode> {};

TEST_P(ClientRefusalTest, RefusalOfEveryAttemptIsCertain) {
  MockCluster cluster;
  ScriptWrites(cluster, {{.refusal = GetParam()}});
  const bool is_internal = GetParam() > StatusCode::kOutcomeUnknown;
  EXPECT_EQ(cluster.Put("a", "1").code(), is_internal ? StatusCode::kUnavailable : GetParam());
  EXPECT_LT(cluster.client->GetStats().messages, 60);
}

TEST_P(ClientRefusalTest, RefusalAfterACommitWithoutReplyIsOutcomeUnknown) {
  MockCluster cluster;
  ASSERT_TRUE(cluster.Put("a", "0").ok());
  ScriptWrites(cluster, {{.drop_reply = true}, {.refusal = GetParam()}});
  EXPECT_EQ(cluster.Put("a", "1").code(), StatusCode::kOutcomeUnknown);
  EXPECT_EQ(cluster.records["a"], "1");
  EXPECT_EQ(cluster.world.GetProbeCount("client.refusal_after_unanswered_attempt"), 1);
}

INSTANTIATE_TEST_SUITE_P(Codes, ClientRefusalTest,
                         testing::Values(StatusCode::kInvalidArgument, StatusCode::kUnavailable,
                                         StatusCode::kOverloaded, StatusCode::kDiskFull,
                                         StatusCode::kPermissionDenied, StatusCode::kMisdirected,
                                         StatusCode::kNotLeader),
                         [](const auto& info) {
                           return std::string(GetStatusCodeName(info.param));
                         });

TEST(ClientWriteTest, UnreachableClusterIsACertainRefusal) {
  MockCluster cluster;
  for (std::size_t index = 0; index < MockCluster::kNodeCount; ++index) {
    cluster.world.machine(index).Crash();
  }
  EXPECT_EQ(cluster.Put("a", "1").code(), StatusCode::kUnavailable);
}

// Returns the simulated time that a write takes if a new leader is elected after `election_delay`.
Duration MeasureFailover(std::uint64_t seed, Duration election_delay,
                         const std::function<void(SimulatedMachine&)>& inject_fault) {
  MockCluster cluster(seed);
  EXPECT_TRUE(cluster.Put("a", "0").ok());
  inject_fault(cluster.world.machine(0));
  cluster.world.ScheduleAction(election_delay, [&] { cluster.ElectLeader(1, 2); });
  const TimePoint start_time = cluster.world.Now();
  EXPECT_TRUE(cluster.Put("a", "1").ok());
  return cluster.world.Now() - start_time;
}

TEST(ClientWriteTest, FollowsAnElectionAfterACrashWithinTwoBackoffs) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_LT(MeasureFailover(seed, milliseconds(40), [](auto& machine) { machine.Crash(); }),
              milliseconds(70));
  }
}

TEST(ClientWriteTest, FollowsAnElectionAfterAPauseWithinOnePollInterval) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const Duration election_delay = milliseconds(300 + 7 * seed);
    EXPECT_LT(MeasureFailover(seed, election_delay, [](auto& machine) { machine.Pause(); }),
              election_delay + milliseconds(60));
  }
}

TEST(ClientWriteTest, RefusalsDuringAnElectionDoNotLeadBackToThePausedLeader) {
  MockCluster cluster;
  ASSERT_TRUE(cluster.Put("a", "0").ok());
  cluster.world.machine(0).Pause();
  cluster.ElectLeader(1, 2);
  const Script refusal{.refusal = StatusCode::kNotLeader};
  ScriptWrites(cluster, {refusal, refusal, refusal, refusal, {}});
  EXPECT_TRUE(cluster.Put("a", "1").ok());
  EXPECT_EQ(cluster.world.GetProbeCount("client.resent_to_new_leader"), 1);
}

TEST(ClientWriteTest, PastSlowAnswersDoNotDelayTheFirstPoll) {
  MockCluster cluster;
  ScriptWrites(cluster, {{.delay = milliseconds(240)}});
  for (int index = 0; index < 5; ++index) ASSERT_TRUE(cluster.Put("a", "0").ok());
  cluster.world.RunFor(std::chrono::seconds(3));
  ScriptWrites(cluster, {{}});
  for (int index = 0; index < 6; ++index) ASSERT_TRUE(cluster.Put("a", "0").ok());
  cluster.world.machine(0).Pause();
  cluster.ElectLeader(1, 2);
  const TimePoint start_time = cluster.world.Now();
  EXPECT_TRUE(cluster.Put("a", "1").ok());
  EXPECT_LT(cluster.world.Now() - start_time, milliseconds(310));
}

TEST(ClientWriteTest, LeaderThatCompletesOtherSlowWritesIsNotPolled) {
  MockCluster cluster;
  ScriptWrites(cluster, {{.delay = milliseconds(130)}});
  ASSERT_TRUE(cluster.Put("a", "0").ok());
  ScriptWrites(cluster, {{.delay = milliseconds(1000)}, {.delay = milliseconds(130)}});
  const std::uint64_t poll_count = cluster.world.GetProbeCount("client.leader_polled");
  bool is_done = false;
  cluster.client->Write({{.key = "late"}}, [&](const std::vector<Status>&) { is_done = true; });
  cluster.world.RunFor(milliseconds(1));
  while (!is_done) ASSERT_TRUE(cluster.Put("a", "1").ok());
  EXPECT_EQ(cluster.world.GetProbeCount("client.leader_polled"), poll_count);
}

TEST(ClientWriteTest, SlowLeaderReceivesNoDuplicate) {
  MockCluster cluster;
  ASSERT_TRUE(cluster.Put("a", "0").ok());
  int request_count = 0;
  cluster.write_hook = [&](auto&&...) {
    ++request_count;
    return Script{.delay = milliseconds(700)};
  };
  EXPECT_TRUE(cluster.Put("a", "1").ok());
  EXPECT_EQ(request_count, 1);
}

TEST(ClientWriteTest, WriteIsResentWithinHalfOfItsTimeoutOnlyIfNoPollFindsTheLeaderActive) {
  for (const bool is_leader_active : {true, false}) {
    MockCluster cluster;
    ASSERT_TRUE(cluster.Put("a", "0").ok());
    cluster.is_leader_active = is_leader_active;
    int request_count = 0;
    cluster.write_hook = [&](auto&&...) {
      ++request_count;
      return Script{.delay = milliseconds(2000)};
    };
    EXPECT_TRUE(cluster.Put("a", "1").ok());
    EXPECT_EQ(request_count == 1, is_leader_active) << request_count;
  }
}

TEST(ClientWriteTest, LongTimeoutDoesNotDelayTheResendToAnActiveLeaderWhoseReplyIsLost) {
  MockCluster cluster(/*seed=*/1, {.timeout = std::chrono::seconds(30)});
  ASSERT_TRUE(cluster.Put("a", "0").ok());
  cluster.is_leader_active = true;
  ScriptWrites(cluster, {{.drop_reply = true}, {}});
  const TimePoint start_time = cluster.world.Now();
  EXPECT_TRUE(cluster.Put("a", "1").ok());
  EXPECT_LT(cluster.world.Now() - start_time, milliseconds(3000));
}

TEST(ClientWriteTest, RetryBudgetBoundsTheLoadOnAnOverloadedLeader) {
  constexpr std::size_t kWriteCount = 2000;
  MockCluster cluster;
  ScriptWrites(cluster, {{.refusal = StatusCode::kOverloaded}});
  std::vector<Status> statuses;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    cluster.client->Write(
        {{Kind::kPut, MakeKey(index), ""}},
        [&](const std::vector<Status>& result) { statuses.push_back(result[0]); });
  }
  ASSERT_TRUE(cluster.world.RunUntil([&] { return statuses.size() == kWriteCount; }));
  EXPECT_THAT(ListCodes(statuses), Each(StatusCode::kOverloaded));
  EXPECT_LT(cluster.client->GetStats().messages, kWriteCount * 11 / 10);
}

// Puts `key` once per millisecond, `count` times, and returns the final codes.
std::vector<StatusCode> PutRepeatedly(MockCluster& cluster, const std::string& key,
                                      std::size_t count) {
  std::vector<StatusCode> codes;
  for (std::size_t index = 0; index < count; ++index) {
    cluster.world.ScheduleAction(milliseconds(index), [&] {
      cluster.client->Write({{Kind::kPut, key, ""}}, [&](const std::vector<Status>& result) {
        codes.push_back(result[0].code());
      });
    });
  }
  EXPECT_TRUE(cluster.world.RunUntil([&] { return codes.size() == count; }));
  return codes;
}

TEST(ClientWriteTest, TenTimesTheCapacityKeepsGoodputAndEndsAsOverloaded) {
  constexpr std::size_t kWriteCount = 20'000;
  constexpr Duration kServiceTime = milliseconds(10);
  MockCluster cluster;
  ASSERT_TRUE(cluster.Put("a", "").ok());
  // A refusal takes as long as a write, so a client that sends everything gets no answer in time.
  TimePoint idle_time;
  cluster.write_hook = [&](auto&&...) {
    idle_time = std::max(idle_time, cluster.world.Now()) + kServiceTime;
    Script script{.delay = idle_time - cluster.world.Now()};
    if (script.delay > milliseconds(400)) script.refusal = StatusCode::kOverloaded;
    return script;
  };
  const std::vector<StatusCode> codes = PutRepeatedly(cluster, "a", kWriteCount);
  EXPECT_THAT(codes, Each(testing::AnyOf(StatusCode::kOk, StatusCode::kOverloaded)));
  const auto stored_count = std::count(codes.begin(), codes.end(), StatusCode::kOk);
  EXPECT_GT(stored_count, kWriteCount / 10 * 8 / 10);
  EXPECT_EQ(cluster.execution_count, stored_count + 1);

  ScriptWrites(cluster, {{}});
  EXPECT_THAT(PutRepeatedly(cluster, "a", 1000), Each(StatusCode::kOk));
}

TEST(ClientWriteTest, QueueDelayAloneLimitsThePendingWrites) {
  MockCluster cluster;
  ASSERT_TRUE(cluster.Put("a", "").ok());
  TimePoint idle_time;
  Duration max_delay{};
  cluster.write_hook = [&](auto&&...) {
    idle_time = std::max(idle_time, cluster.world.Now()) + milliseconds(40);
    max_delay = std::max(max_delay, idle_time - cluster.world.Now());
    return Script{.delay = idle_time - cluster.world.Now()};
  };
  const std::vector<StatusCode> codes = PutRepeatedly(cluster, "a", 20'000);
  EXPECT_THAT(codes, Each(testing::AnyOf(StatusCode::kOk, StatusCode::kOverloaded)));
  EXPECT_GE(std::count(codes.begin(), codes.end(), StatusCode::kOk), 500);
  EXPECT_LT(max_delay, milliseconds(600));
  EXPECT_EQ(cluster.client->GetStats().retries, 0);
}

TEST(ClientWriteTest, FastRefusalsDoNotRaiseTheRequestRate) {
  MockCluster cluster;
  ASSERT_TRUE(cluster.Put("a", "").ok());
  ScriptWrites(cluster, {{.refusal = StatusCode::kOverloaded}});
  EXPECT_THAT(PutRepeatedly(cluster, "a", 5000), Each(StatusCode::kOverloaded));
  EXPECT_LT(cluster.client->GetStats().messages, 200);
}

TEST(ClientWriteTest, BacklogOfAnOutageIsNotShed) {
  for (const Script& last_fault :
       {Script{.delay = milliseconds(400)}, Script{.refusal = StatusCode::kOverloaded}}) {
    MockCluster cluster;
    ASSERT_TRUE(cluster.Put("a", "").ok());
    // Two rounds of timeouts shrink the window to one, and the queue is then 1.75 s old.
    std::vector<Script> scripts(8, {.drop_reply = true});
    scripts.insert(scripts.end(), 4, last_fault);
    scripts.emplace_back();
    ScriptWrites(cluster, scripts);
    EXPECT_THAT(PutRepeatedly(cluster, "a", 100), Each(StatusCode::kOk));
  }
}

TEST(ClientWriteTest, WrongClockIsCorrectedOnce) {
  for (const int offset_hours : {-30, 30}) {
    MockCluster cluster;
    cluster.world.machine(MockCluster::kNodeCount).JumpWallClock(std::chrono::hours(offset_hours));
    EXPECT_TRUE(cluster.Put("a", "1").ok());
    EXPECT_TRUE(cluster.Put("a", "2").ok());
    EXPECT_EQ(cluster.world.GetProbeCount("client.clock_corrected"), 1);
  }
}

TEST(ClientWriteTest, UnansweredWriteKeepsItsFirstSendTime) {
  MockCluster cluster;
  cluster.world.machine(MockCluster::kNodeCount).JumpWallClock(-std::chrono::hours(1));
  ScriptWrites(cluster, {{.drop_reply = true}, {}});
  EXPECT_EQ(cluster.Put("a", "1").code(), StatusCode::kOutcomeUnknown);
  EXPECT_EQ(cluster.execution_count, 0);
}

TEST(ClientEraseRangeTest, ErasesAcrossOwnersWithAStaleImage) {
  MockCluster cluster;
  cluster.AddRecords(100);
  ASSERT_TRUE(cluster.Scan());
  cluster.SpreadRecords(7);
  ASSERT_TRUE(EraseRange(cluster, {MakeKey(1), MakeKey(99)}).ok());
  EXPECT_THAT(cluster.records, ElementsAre(testing::Key(MakeKey(0)), testing::Key(MakeKey(99))));
  ASSERT_TRUE(EraseRange(cluster, KeyRange::All()).ok());
  EXPECT_THAT(cluster.records, testing::IsEmpty());
}

TEST(ClientEraseRangeTest, OneRequestErasesABoundedNumberOfBuckets) {
  MockCluster cluster;
  cluster.AddRecords(600);
  for (int index = 1; index < 600; ++index) cluster.AssignRange({MakeKey(index), GetEndKey()}, 1);
  for (int index = 0; index < 600; ++index) ASSERT_TRUE(cluster.Put(MakeKey(index), "").ok());
  ASSERT_TRUE(cluster.Scan());
  int request_count = 0;
  cluster.write_hook = [&](auto&&...) {
    ++request_count;
    return Script{};
  };
  ASSERT_TRUE(EraseRange(cluster, KeyRange::All()).ok());
  EXPECT_THAT(cluster.records, testing::IsEmpty());
  EXPECT_EQ(request_count, 3);
}

TEST(ClientEraseRangeTest, PartialErasureIsOutcomeUnknownAndNamesTheRest) {
  MockCluster cluster;
  cluster.AddRecords(20);
  cluster.SpreadRecords(10);
  ScriptWrites(cluster, {{}, {.refusal = StatusCode::kUnavailable}});
  const Status status = EraseRange(cluster, KeyRange::All());
  EXPECT_EQ(status.code(), StatusCode::kOutcomeUnknown);
  EXPECT_THAT(status.message(), HasSubstr(R"(["key000010", end))"));
  EXPECT_EQ(cluster.records.size(), 10);
}

TEST(LongWriteTimeoutTest, UnansweredWriteIsRepeatedUntilItsTimeout) {
  MockCluster cluster(1, {.timeout = std::chrono::minutes(10)});
  const TimePoint recovery_time = cluster.world.Now() + std::chrono::minutes(3);
  cluster.write_hook = [&](std::size_t, const wire::WriteRequest&) {
    return Script{.drop_reply = cluster.world.Now() < recovery_time};
  };
  std::vector<Status> statuses;
  cluster.client->Write({{Mutation::Kind::kPut, "a", "1"}},
                        [&](std::vector<Status> result) { statuses = std::move(result); });
  ASSERT_TRUE(cluster.world.RunUntil([&] { return !statuses.empty(); }, std::chrono::minutes(11)));
  ASSERT_EQ(cluster.execution_count, 1);
  EXPECT_KNOWN_BUG("b6-retries-end-before-timeout", statuses.front().ok());
}

}  // namespace
}  // namespace rpstore
