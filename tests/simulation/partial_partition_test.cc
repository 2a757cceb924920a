// Writes find the one working path to a leader whose other links are broken.
#include <gtest/gtest.h>

#include "protocol/frame.h"
#include "simulation/harness/scenario_steps.h"
#include "support/known_bug.h"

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

// As behind an inbound firewall rule, the leader exchanges Raft messages but receives no request.
TEST(PartialPartitionTest, LeaderThatNobodyCanCallIsReplaced) {
  SimCluster cluster({.settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(2min);
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Put("key", "old").ok());
  const std::size_t leader = cluster.FindReplicaNodes("key").at(0);
  cluster.world().network().SetFrameFilter([&](auto& from, auto& to, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = &to == &cluster.machine(leader) && &from != &to && frame &&
                              frame->header.kind == FrameKind::kRequest};
  });
  const Status status = client.Put("key", "new");
  cluster.world().network().SetFrameFilter(nullptr);
  EXPECT_KNOWN_BUG("blocked-port-keeps-leader", status.ok()) << status.ToString();
}

}  // namespace
}  // namespace rpstore
