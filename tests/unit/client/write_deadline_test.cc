#include "client/write/write_deadline.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/client/mock_cluster.h"

namespace rpstore::client {
namespace {

using namespace std::chrono_literals;
using Kind = Mutation::Kind;
using Script = MockCluster::WriteScript;

constexpr TimePoint kStartTime{1000s};

WritePart MakePart(Kind kind, Duration remaining_time) {
  auto batch = std::make_shared<WriteBatch>();
  batch->mutations = {{kind, "key", "value"}};
  batch->deadline = kStartTime + remaining_time;
  return {batch, batch->Prepare()};
}

wire::WriteRequest MakeRequest(std::vector<WritePart> parts, Duration sample_age) {
  wire::WriteRequest request;
  request.mutable_header()->set_timeout_ms((parts.back().batch->deadline - kStartTime) / 1ms);
  SetWriteDeadline(parts, {7, 0, kStartTime - sample_age}, kStartTime, BootTime(), request);
  return request;
}

TEST(ClockSampleTest, LeaderReachesTheDeadlineFirstAtAnyAllowedRate) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 100'000; ++round) {
    const double rate = std::uniform_real_distribution(0.9001, 1.5)(random);
    const Duration offset(random() % Duration(24h).count());
    const auto read_leader_clock_us = [&](TimePoint time) {
      return static_cast<std::uint64_t>((offset + (time - kStartTime) * rate) / 1us);
    };
    const Duration reply_delay(random() % Duration(round % 2 == 0 ? 10us : 2s).count());
    const ClockSample sample{1, read_leader_clock_us(kStartTime), kStartTime + reply_delay};
    const TimePoint deadline =
        kStartTime + Duration(random() % Duration(round % 3 * 1min + 1ms).count());
    ASSERT_LE(sample.ConvertTime(deadline), read_leader_clock_us(deadline)) << "round " << round;
  }
}

TEST(WriteDeadlineTest, RequestHasTheEarliestDeadlineOfItsParts) {
  const wire::WriteRequest request =
      MakeRequest({MakePart(Kind::kInsert, 1s), MakePart(Kind::kPut, 5s)}, 0s);
  EXPECT_EQ(request.deadline_mode(), wire::WriteRequest::DEADLINE_REQUIRED);
  EXPECT_EQ(request.deadline_us(), 900'000);
}

TEST(WriteDeadlineTest, InsertHasNoDeadlineThatCouldCostARoundTrip) {
  EXPECT_EQ(MakeRequest({MakePart(Kind::kInsert, 5s)}, 10s).clock_id(), 7);
  EXPECT_EQ(MakeRequest({MakePart(Kind::kInsert, 5s)}, 30s).clock_id(), 0);
  EXPECT_EQ(MakeRequest({MakePart(Kind::kInsert, 1s), MakePart(Kind::kInsert, 5s)}, 0s).clock_id(),
            0);
  EXPECT_EQ(MakeRequest({MakePart(Kind::kErase, 5s)}, 30s).clock_id(), 7);
}

// Returns the duration of a call whose first attempt is lost, and whose second is refused for good.
Duration TimeUnknownOutcome(Kind kind, std::chrono::milliseconds timeout) {
  MockCluster cluster(1, {.timeout = timeout});
  cluster.write_hook = [count = 0](auto&&...) mutable {
    return count++ == 0 ? Script{.drop_reply = true} : Script{.refusal = StatusCode::kDiskFull};
  };
  const TimePoint start_time = cluster.world.Now();
  std::vector<Status> statuses;
  cluster.client->Write({{kind, "key", "value"}}, [&](auto result) { statuses = result; });
  EXPECT_TRUE(cluster.world.RunUntil([&] { return !statuses.empty(); }, 10min));
  EXPECT_EQ(statuses.at(0).code(), StatusCode::kOutcomeUnknown);
  return cluster.world.Now() - start_time;
}

TEST(WriteDeadlineTest, UnknownOutcomeWaitsUntilNoAttemptCanBeAdmitted) {
  EXPECT_EQ(TimeUnknownOutcome(Kind::kPut, 5s), 5s);
  EXPECT_EQ(TimeUnknownOutcome(Kind::kErase, 5s), 5s);
  EXPECT_EQ(TimeUnknownOutcome(Kind::kInsert, 5s), 5s);
  const Duration duration = TimeUnknownOutcome(Kind::kPut, 24h);
  EXPECT_GE(duration, 2min);
  EXPECT_LT(duration, 2min + 2s);
}

TEST(WriteDeadlineTest, UnansweredRangeErasureThatFindsNoOwnerWaitsForItsDeadline) {
  MockCluster cluster;
  cluster.write_hook = [count = 0](auto&&...) mutable {
    return count++ == 0 ? Script{.drop_reply = true} : Script{.refusal = StatusCode::kMisdirected};
  };
  const TimePoint start_time = cluster.world.Now();
  const Status status = cluster.Await<Status>([&](auto done) {
    cluster.client->EraseRange({{"a", "z"}}, done);
  });
  EXPECT_EQ(status.code(), StatusCode::kOutcomeUnknown);
  EXPECT_GE(cluster.world.Now() - start_time, 5s);
}

TEST(WriteDeadlineTest, WriteWithAnEarlierCallerDeadlineJoinsNoOtherRequest) {
  MockCluster cluster;
  ASSERT_TRUE(cluster.Put("a", "0").ok());
  std::vector<int> mutation_counts;
  cluster.write_hook = [&](std::size_t /*node_index*/, const wire::WriteRequest& request) {
    mutation_counts.push_back(request.mutations_size());
    return Script{};
  };
  cluster.client->Write({{Kind::kPut, "a", "1"}}, [](auto /*statuses*/) {});
  cluster.client->Write(
      {{Kind::kPut, "b", "1"}}, [](auto /*statuses*/) {}, {},
      BootTime(cluster.world.Now().time_since_epoch() + 1s));
  ASSERT_TRUE(cluster.Put("c", "1").ok());
  EXPECT_EQ(mutation_counts, (std::vector{1, 2}));
}

}  // namespace
}  // namespace rpstore::client
