// A client's large or stuck write must not delay other writes.
#include <gtest/gtest.h>

#include "placement/topology.h"
#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class WriteIsolationTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster.Initialize().ok());
    cluster.world().RunFor(30s);
  }

  // A deduplication table could not hold these keys.
  std::size_t InsertLongKeys(std::size_t record_count) {
    std::vector<Mutation> mutations(record_count);
    for (Mutation& mutation : mutations) mutation.key = fmt::format("a{:.<1000}", ++key_count);
    return std::ranges::count_if(client.Write(std::move(mutations)), &Status::ok);
  }

  SimCluster cluster{{.node_count = 9,
                      .settings = {{"placement", "scatter"}, {"bucket-capacity", "256MiB"}},
                      .configure_node = UseDefaultLimits}};
  SimClient& client = cluster.AddClient();
  std::size_t key_count = 0;
};

TEST_F(WriteIsolationTest, BatchLargerThanTheDeduplicationTableDelaysNoOtherClient) {
  RouteLoad load(cluster, /*inserts_per_second=*/100, /*route_count=*/1);
  EXPECT_EQ(InsertLongKeys(40'000), 40'000);
  load.Stop();
  EXPECT_EQ(load.failed_count(), 0);
  EXPECT_LT(load.max_latency(), 250ms);
}

TEST_F(WriteIsolationTest, WriteToAnUnavailableRangeDelaysNoWriteToAHealthyOne) {
  const GroupRoute healthy = cluster.FindLeader("a")->replica().GetRoute();
  GroupRoute other;
  for (const auto& [group, route] : cluster.node(0)->context().membership.groups()) {
    const auto is_shared = [&](const Peer& member) {
      return placement::FindMember(healthy.members, member.id) != nullptr;
    };
    if (std::ranges::none_of(route.members, is_shared)) other = route;
  }
  ASSERT_TRUE(AwaitResult<Status>(cluster.world(), [&](auto done) {
                cluster.FindLeader("z")->SplitAt("z", done);
              }).ok());
  ASSERT_TRUE(cluster.MoveBucket("z", other).ok());
  ASSERT_TRUE(client.Put("z", "1").ok());
  for (const Peer& member : other.members)
    cluster.machine(*cluster.FindNodeIndex(member.id)).Pause();

  bool is_pending = true;
  client.StartWrite({{Mutation::Kind::kPut, "z", "2"}}, [&](const auto&) { is_pending = false; });
  for (int count = 0; count < 40; ++count) ASSERT_EQ(InsertLongKeys(1000), 1000);
  EXPECT_TRUE(is_pending);
}

}  // namespace
}  // namespace rpstore
