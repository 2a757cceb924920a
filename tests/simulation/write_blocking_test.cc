// Writes that cannot succeed must not hold up those that can.

#include <gtest/gtest.h>

#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class WriteBlockingTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(10s);
  }

  SimCluster cluster_{{.settings = {}, .configure_node = UseDefaultLimits}};
  SimulatedWorld& world_ = cluster_.world();
};

TEST_F(WriteBlockingTest, WriteThatIsTooOldToRetryEndsAsOutcomeUnknown) {
  RouteLoad load(cluster_, /*inserts_per_second=*/2, /*route_count=*/1);
  SimClient& client = cluster_.AddClient({.timeout = 1h});
  ASSERT_TRUE(client.Insert("first", "value").ok());
  world_.network().IsolateMachine(client.machine());
  std::optional<StatusCode> code;
  client.StartWrite({{Mutation::Kind::kInsert, "old", "value"}},
                    [&](const std::vector<Status>& statuses) { code = statuses.front().code(); });
  world_.RunFor(150s);
  world_.network().HealAllLinks();
  world_.RunFor(30s);
  ASSERT_EQ(code, StatusCode::kOutcomeUnknown);
  EXPECT_TRUE(client.Insert("new", "value").ok());
}

TEST_F(WriteBlockingTest, ClientThatHasNotReachedItsClusterBoundsItsPendingWrites) {
  SimClient& client = cluster_.AddClient();
  world_.network().IsolateMachine(client.machine());
  int refused_count = 0;
  for (int index = 0; index < 70; ++index) {
    client.core().Write({{Mutation::Kind::kPut, "key", std::string(1 << 20, 'v')}},
                        [&](const std::vector<Status>& statuses) {
                          if (statuses.front().code() == StatusCode::kOverloaded) ++refused_count;
                        });
  }
  world_.RunFor(100ms);
  EXPECT_EQ(refused_count, 6);
}

TEST_F(WriteBlockingTest, SmallCallsKeepAReserveBesideLargeOnesThatFillTheBound) {
  SimClient& client = cluster_.AddClient();
  world_.network().IsolateMachine(client.machine());
  int refused_count = 0;
  const auto count_refusals = [&](int call_count, std::size_t value_bytes) {
    refused_count = 0;
    for (int index = 0; index < call_count; ++index) {
      client.core().Write({{Mutation::Kind::kPut, "key", std::string(value_bytes, 'v')}},
                          [&](const std::vector<Status>& /*statuses*/) { ++refused_count; });
    }
    world_.RunFor(1ms);
    return refused_count;
  };
  ASSERT_EQ(count_refusals(65, 1 << 20), 1);
  EXPECT_EQ(count_refusals(4000, 3500), 0);
  EXPECT_GT(count_refusals(100, 3500), 0);
}

TEST_F(WriteBlockingTest, ForbiddenBatchReleasesItsCredits) {
  SimClient& client = cluster_.AddClient();
  world_.network().SetRole(client.machine(), Role::kInserter);
  ASSERT_TRUE(client.Insert("first", "value").ok());
  std::vector<Mutation> batch;
  batch.reserve(20'000);
  for (int index = 0; index < 20'000; ++index) {
    batch.push_back({Mutation::Kind::kPut, std::to_string(index), std::string(200, 'v')});
  }
  const TimePoint start_time = world_.Now();
  for (const Status& status : client.Write(std::move(batch))) {
    ASSERT_EQ(status.code(), StatusCode::kPermissionDenied);
  }
  EXPECT_LT(world_.Now() - start_time, 1s);
}

}  // namespace
}  // namespace rpstore
