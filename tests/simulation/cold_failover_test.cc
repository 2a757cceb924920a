// A client that knows no owner yet, while the leader of its keys has just failed.

#include <gtest/gtest.h>

#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

TEST(ColdFailoverTest, WritesThatWereAllForwardedToAFailedLeaderSucceed) {
  constexpr int kWriteCount = 64;
  SimCluster cluster({.node_count = 4, .settings = {{"addressing", "broadcast"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(std::chrono::seconds(3));
  const std::vector<std::size_t> replicas = cluster.FindReplicaNodes("key");
  SimClient& client = cluster.AddClient({.seeds = {cluster.machine(replicas.at(1)).address(),
                                                   cluster.machine(replicas.at(2)).address()}});
  ASSERT_TRUE(client.Put("key", "value").ok());  // Connects, but learns no owner.
  cluster.machine(replicas.at(0)).CutPower();
  std::vector<std::string> results;
  for (int index = 0; index < kWriteCount; ++index) {
    client.StartWrite({{Mutation::Kind::kInsert, fmt::format("{}key", index), "value"}},
                      [&](const std::vector<Status>& statuses) {
                        results.push_back(statuses.front().ToString());
                      });
  }
  ASSERT_TRUE(cluster.world().RunUntil([&] { return results.size() == kWriteCount; }));
  EXPECT_EQ(std::count(results.begin(), results.end(), "ok"), kWriteCount) << results.back();
  EXPECT_TRUE(cluster.CheckHistory().ok());
}

}  // namespace
}  // namespace rpstore
