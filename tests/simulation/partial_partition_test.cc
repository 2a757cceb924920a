// Writes find the one working path to a leader whose other links are broken.
#include <gtest/gtest.h>

#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

TEST(PartialPartitionTest, WritesReachALeaderThroughItsOnlyConnectedFollower) {
  SimCluster cluster({.node_count = 9, .settings = {{"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(2min);
  std::vector<SimClient*> clients(100);
  for (SimClient*& client : clients) {
    client = &cluster.AddClient();
    ASSERT_TRUE(client->Put("key", "value").ok());
  }
  const std::vector<std::size_t> nodes = cluster.FindReplicaNodes("key");
  SimulatedNetwork& network = cluster.world().network();
  const SimulatedMachine& leader = cluster.machine(nodes.at(0));
  for (std::size_t index = 0; index < cluster.node_count(); ++index) {
    if (index != nodes[0] && index != nodes.at(2)) network.CutLink(leader, cluster.machine(index));
  }
  std::vector<Status> statuses;
  for (SimClient* client : clients) {
    network.CutLink(client->machine(), leader);
    network.CutLink(client->machine(), cluster.machine(nodes[1]));
    client->StartWrite(
        {{Mutation::Kind::kPut, "key", "value"}},
        [&](const std::vector<Status>& result) { statuses.push_back(result.at(0)); });
  }
  ASSERT_TRUE(cluster.world().RunUntil([&] { return statuses.size() == clients.size(); }));
  const Status status = FindFirstError(statuses);
  EXPECT_EQ(status.ToString(), "ok");
}

}  // namespace
}  // namespace rpstore
