// How a client paces its writes: credits, retry_after, deadlines and its memory budget.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>

#include "client/write/write_part.h"
#include "rpstore/limits.h"
#include "unit/client/mock_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using Script = MockCluster::WriteScript;
using testing::Each;
using testing::ElementsAre;
using testing::Le;
using testing::Property;

class WriteFlowTest : public testing::Test {
 protected:
  struct Call {
    std::vector<Status> statuses;
    Duration latency{};
  };

  WriteFlowTest() {
    RP_CHECK(cluster.Put("a", "").ok());
    cluster.write_hook = [this](std::size_t, const wire::WriteRequest& request) {
      mutation_counts.push_back(request.mutations_size());
      request_sizes.push_back(request.ByteSizeLong());
      return script;
    };
  }

  const Call& StartWrite(std::size_t record_count, std::size_t value_bytes = 8,
                         ClientCore::CallTime call_time = {}) {
    std::vector<Mutation> mutations(record_count, {.value = std::string(value_bytes, 'v')});
    for (Mutation& mutation : mutations) mutation.key = MakeKey(next_key_index_++);
    Call& call = calls.emplace_back();
    const TimePoint start_time = call_time.value_or(cluster.world.Now());
    const auto complete = [this, &call, start_time](std::vector<Status> statuses) {
      call = {std::move(statuses), cluster.world.Now() - start_time};
    };
    cluster.client->Write(std::move(mutations), complete, call_time);
    return call;
  }

  void ExpectOutcome(const Call& call, StatusCode expected) {
    ASSERT_TRUE(cluster.world.RunUntil([&] { return !call.statuses.empty(); }));
    EXPECT_THAT(call.statuses, Each(Property(&Status::code, expected)));
    EXPECT_LT(call.latency, ClientOptions().timeout + 1ms);
  }

  MockCluster cluster;
  Script script;
  std::deque<Call> calls;
  std::vector<int> mutation_counts;  // Of each request.
  std::vector<std::size_t> request_sizes;

 private:
  int next_key_index_ = 0;
};

TEST_F(WriteFlowTest, WriteIsClosedLoopOnlyIfTheClientHasReadThePreviousReplyPromptly) {
  SimulatedMachine& client_machine = cluster.world.machine(MockCluster::kNodeCount);
  std::vector<bool> closed_loop_flags;
  cluster.write_hook = [&](std::size_t, const wire::WriteRequest& request) {
    closed_loop_flags.push_back(request.is_closed_loop());
    return script;
  };
  cluster.world.RunFor(10ms);
  ExpectOutcome(StartWrite(1), StatusCode::kOk);
  StartWrite(1);
  ASSERT_TRUE(cluster.world.RunUntil([&] { return closed_loop_flags.size() == 2; }));
  client_machine.Pause();
  cluster.world.RunFor(20ms);
  client_machine.Resume();
  ExpectOutcome(calls.back(), StatusCode::kOk);
  ExpectOutcome(StartWrite(1), StatusCode::kOk);
  EXPECT_THAT(closed_loop_flags, ElementsAre(false, true, false));
}

TEST_F(WriteFlowTest, WritesWaitForRetryAfterAndThenShareOneRequest) {
  script.retry_after = 300ms;
  ExpectOutcome(StartWrite(1), StatusCode::kOk);
  for (int count = 0; count < 20; ++count) {
    StartWrite(1);
    cluster.world.RunFor(14ms);
  }
  EXPECT_THAT(mutation_counts, ElementsAre(1));
  ExpectOutcome(calls.back(), StatusCode::kOk);
  EXPECT_THAT(mutation_counts, ElementsAre(1, 20));
}

TEST_F(WriteFlowTest, LargeWriteIsCutToItsCredits) {
  constexpr std::size_t kCreditBytes = 20'000;
  std::size_t credit_count = 0;
  cluster.credit_hook = [&](const wire::CreditRequest&) {
    ++credit_count;
    return kCreditBytes;
  };
  ExpectOutcome(StartWrite(1000, 200), StatusCode::kOk);
  EXPECT_THAT(request_sizes, Each(Le(kCreditBytes + kMaxUncreditedWriteBytes)));
  EXPECT_GE(credit_count * kCreditBytes, 1000 * 200);
}

TEST_F(WriteFlowTest, LargeBatchIsSortedOnAWorkerAndSentInBoundedRequests) {
  ExpectOutcome(StartWrite(40'000, 0), StatusCode::kOk);
  EXPECT_EQ(cluster.world.GetProbeCount("client.batch_sorted_on_worker"), 1);
  for (int count = 0; count < 40; ++count) StartWrite(500, 0);
  for (const Call& call : calls) ExpectOutcome(call, StatusCode::kOk);
  EXPECT_THAT(mutation_counts, Each(Le(client::kMaxRequestMutations)));
  EXPECT_EQ(std::reduce(mutation_counts.begin(), mutation_counts.end()), 60'000);
}

TEST_F(WriteFlowTest, LargeWriteWithoutACreditIsRefusedUnsent) {
  cluster.credit_hook = [](const wire::CreditRequest&) { return 0; };
  ExpectOutcome(StartWrite(1000, 200), StatusCode::kOverloaded);
  EXPECT_THAT(request_sizes, testing::IsEmpty());
}

TEST_F(WriteFlowTest, SmallWriteDoesNotWaitForTheCreditOfALargeOne) {
  cluster.credit_hook = [](const wire::CreditRequest&) { return 0; };
  StartWrite(1000, 200);
  cluster.world.RunFor(10ms);
  ExpectOutcome(StartWrite(1), StatusCode::kOk);
  EXPECT_LT(calls.back().latency, 5ms);
}

TEST_F(WriteFlowTest, LargeWriteFollowsAnElectionWhileItAwaitsACredit) {
  cluster.world.machine(0).Pause();
  cluster.world.ScheduleAction(300ms, [this] { cluster.ElectLeader(1, 2); });
  ExpectOutcome(StartWrite(1000, 200), StatusCode::kOk);
  EXPECT_LT(calls.back().latency, 400ms);
}

TEST_F(WriteFlowTest, NewClientResolvesTheOwnerOfALargeWrite) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    MockCluster unused_cluster(seed);
    ASSERT_TRUE(unused_cluster.Put("a", std::string(kMaxValueBytes, 'v')).ok());
    EXPECT_EQ(unused_cluster.client->GetStats().forwards, 0);
    EXPECT_EQ(unused_cluster.client->GetStats().retries, 0);
  }
}

TEST_F(WriteFlowTest, EachWriteOfASharedRequestKeepsItsOwnDeadline) {
  script.delay = 700ms;
  const Call& early = StartWrite(2, 8, cluster.world.Now() - 4500ms);
  cluster.records[MakeKey(2)] = "another value";
  const Call& conflicting = StartWrite(1);
  const Call& late = StartWrite(1);
  ExpectOutcome(early, StatusCode::kOutcomeUnknown);
  ExpectOutcome(conflicting, StatusCode::kAlreadyExists);
  ExpectOutcome(late, StatusCode::kOk);
  EXPECT_THAT(mutation_counts, ElementsAre(4));
}

TEST_F(WriteFlowTest, LateReplyToAnAbandonedRequestCompletesItsCall) {
  script.delay = 1s;
  const Call& call = StartWrite(3);
  cluster.world.RunFor(100ms);
  script = {.drop_reply = true};
  ExpectOutcome(call, StatusCode::kOk);
  EXPECT_THAT(mutation_counts, ElementsAre(3, 3));

  // The resend is not repeated, and neither reports a second result nor overwrites a later value.
  cluster.records[MakeKey(0)] = "later";
  cluster.world.RunFor(10s);
  EXPECT_THAT(mutation_counts, ElementsAre(3, 3));
  EXPECT_LT(call.latency, 1100ms);
  EXPECT_EQ(cluster.records[MakeKey(0)], "later");
}

TEST_F(WriteFlowTest, LateRefusalOfAnAbandonedRequestIsNoResult) {
  script = {.refusal = StatusCode::kDiskFull, .delay = 1s};
  const Call& call = StartWrite(1);
  cluster.world.RunFor(100ms);
  script = {.drop_reply = true};
  ExpectOutcome(call, StatusCode::kOutcomeUnknown);
}

TEST_F(WriteFlowTest, DeniedWriteDoesNotFailTheOtherWritesOfItsRequest) {
  // Like a node whose client has the role inserter.
  cluster.write_hook = [](std::size_t, const wire::WriteRequest& request) {
    for (const wire::Mutation& mutation : request.mutations()) {
      if (mutation.kind() != wire::Mutation::INSERT) return Script{StatusCode::kPermissionDenied};
    }
    return Script{};
  };
  std::map<std::string, StatusCode> codes;
  for (const Mutation& mutation : {Mutation{Mutation::Kind::kInsert, "insert", "1"},
                                   Mutation{Mutation::Kind::kPut, "put", "2"}}) {
    cluster.client->Write({mutation}, [&codes, key = mutation.key](const auto& statuses) {
      codes[key] = statuses.front().code();
    });
  }
  ASSERT_TRUE(cluster.world.RunUntil([&] { return codes.size() == 2; }));
  EXPECT_EQ(codes["insert"], StatusCode::kOk);
  EXPECT_EQ(codes["put"], StatusCode::kPermissionDenied);
}

TEST_F(WriteFlowTest, WriteThatExpiredBeforeItReachedTheLoopIsNotSent) {
  const Call& call = StartWrite(1, 8, cluster.world.Now() - ClientOptions().timeout);
  ExpectOutcome(call, StatusCode::kOverloaded);
  EXPECT_THAT(request_sizes, testing::IsEmpty());
}

TEST_F(WriteFlowTest, SilentClusterReceivesFewerMessagesThanAHealthyOne) {
  constexpr std::size_t kWriteCount = 1000;
  for (std::size_t index = 0; index < MockCluster::kNodeCount; ++index) {
    cluster.world.machine(index).Pause();
  }
  while (calls.size() < kWriteCount) {
    StartWrite(1);
    cluster.world.RunFor(20ms);
  }
  cluster.world.RunFor(5s);
  EXPECT_LT(cluster.client->GetStats().messages, kWriteCount / 10);
  for (const Call& call : calls) {
    ASSERT_EQ(call.statuses.size(), 1);
    EXPECT_LT(call.latency, 5001ms);
  }
}

TEST_F(WriteFlowTest, BacklogIsGoneSoonAfterALastingOverload) {
  script = {.refusal = StatusCode::kOverloaded, .retry_after = 100ms};
  while (calls.size() < 800) {
    StartWrite(1);
    cluster.world.RunFor(10ms);
  }
  const auto is_pending = [](const Call& call) { return call.statuses.empty(); };
  EXPECT_LE(std::ranges::count_if(calls, is_pending), 101);
}

TEST_F(WriteFlowTest, WriteThatBeginsAfterAnOverloadOutlastsItsLastPause) {
  script = {.refusal = StatusCode::kOverloaded, .retry_after = 1900ms};
  std::size_t request_count = 0;
  while (calls.size() < 80 || mutation_counts.size() == request_count) {
    request_count = mutation_counts.size();
    StartWrite(1);
    cluster.world.RunFor(100ms);
  }
  script = {};
  const Call& call = StartWrite(1);
  while (call.statuses.empty()) {
    StartWrite(1);
    cluster.world.RunFor(100ms);
  }
  ExpectOutcome(call, StatusCode::kOk);
}

TEST_F(WriteFlowTest, WritesBeyondTheMemoryBudgetAreRefusedAtOnce) {
  const Call& large = StartWrite(64, kMaxValueBytes);
  ExpectOutcome(StartWrite(1, kMaxUncreditedWriteBytes), StatusCode::kOverloaded);
  EXPECT_LT(calls.back().latency, 1ms);
  ExpectOutcome(StartWrite(1), StatusCode::kOk);
  ExpectOutcome(large, StatusCode::kOk);
  ExpectOutcome(StartWrite(1, kMaxUncreditedWriteBytes), StatusCode::kOk);
}

// Each look-up returns the entry that the group has just refused.
TEST_F(WriteFlowTest, WritesWithAnOutdatedOwnerMakeRoomForAnotherGroup) {
  cluster.AssignRange({"x", GetEndKey()}, 4);
  for (const char* key : {"z", "a"}) ASSERT_TRUE(cluster.Put(key, "").ok());
  cluster.write_hook = [](std::size_t, const wire::WriteRequest& request) {
    if (request.mutations(0).key() == "z") return Script{};
    return Script{.refusal = StatusCode::kMisdirected, .delay = 200ms};
  };
  for (int count = 0; count < 150; ++count) {
    StartWrite(1, kMaxValueBytes);
    cluster.world.RunFor(20ms);
    ASSERT_EQ(cluster.Put("z", "value").ToString(), "ok");
  }
}

TEST_F(WriteFlowTest, SlowRepliesOfThePastLeaveTimeForAResend) {
  for (script.delay = 300ms; script.delay < 3s; script.delay += 30ms)
    ExpectOutcome(StartWrite(1), StatusCode::kOk);
  cluster.world.RunFor(10s);
  script = {.drop_reply = true};
  const Call& call = StartWrite(1);
  cluster.world.RunFor(100ms);
  script = {};
  ExpectOutcome(call, StatusCode::kOk);
}

TEST_F(WriteFlowTest, TimeoutsOfForwardsDoNotDelayAResend) {
  const auto write_with_resend = [this](const Script& first_attempt) {
    script = first_attempt;
    const Call& call = StartWrite(1);
    cluster.world.RunFor(100ms);
    script = {};
    ExpectOutcome(call, StatusCode::kOk);
    return call.latency;
  };
  // The replies to these first attempts all arrive after the last resend.
  for (Duration delay = 5s; delay > 2s; delay -= 700ms)
    write_with_resend(
        {.refusal = StatusCode::kOutcomeUnknown, .delay = delay, .is_forwarded = true});
  cluster.world.RunFor(3s);
  EXPECT_LT(write_with_resend({.drop_reply = true}), 1s);
}

TEST_F(WriteFlowTest, BusyGroupDoesNotTakeTheRouteChecksOfAnother) {
  cluster.AssignRange({"x", GetEndKey()}, 4);
  for (const char* key : {"z", "a", "z"}) ASSERT_TRUE(cluster.Put(key, "").ok());
  int check_count = 0;
  cluster.write_hook = [&](std::size_t, const wire::WriteRequest& request) {
    if (request.mutations(0).key() == "z" && request.members_digest() != 0) ++check_count;
    return Script{};
  };
  for (int count = 0; count < 5; ++count) {
    cluster.world.RunFor(5s);
    for (const char* key : {"a", "z"}) ASSERT_TRUE(cluster.Put(key, "").ok());
  }
  EXPECT_EQ(check_count, 5);
}

// Group 1 owns the keys of StartWrite, and group 4, which shares no node with it, the key "z".
class BlockedWriteTest : public WriteFlowTest {
 protected:
  BlockedWriteTest() {
    cluster.AssignRange({"x", GetEndKey()}, 4);
    for (const char* key : {"z", "a"}) RP_CHECK(cluster.Put(key, "").ok());
    for (std::size_t index = 0; index < 3; ++index) cluster.world.machine(index).Pause();
  }
};

TEST_F(BlockedWriteTest, UnsentWritesOfASilentGroupMakeRoomForAnotherGroup) {
  for (int count = 0; count < 64; ++count) StartWrite(1, kMaxValueBytes);
  cluster.world.RunFor(300ms);
  EXPECT_EQ(cluster.Put("z", "value").ToString(), "ok");
  ExpectOutcome(calls.back(), StatusCode::kOverloaded);
  EXPECT_TRUE(calls.at(62).statuses.empty());
}

TEST_F(BlockedWriteTest, FinishedMutationsOfABlockedBatchTakeNoRoom) {
  std::vector<Mutation> batch = {{Mutation::Kind::kPut, "a", ""}};
  for (int index = 0; index < 64; ++index) {
    batch.push_back(
        {Mutation::Kind::kPut, fmt::format("z{}", index), std::string(kMaxValueBytes, 'v')});
  }
  cluster.client->Write(std::move(batch), [](const auto&) {});
  cluster.world.RunFor(2s);
  EXPECT_EQ(cluster.Put("z", "value").ToString(), "ok");
}

}  // namespace
}  // namespace rpstore
