// Writes find the one working path to a leader whose other links are broken.
#include <gtest/gtest.h>

#include "protocol/frame.h"
#include "simulation/harness/route_load.h"
#include "simulation/harness/scenario_steps.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

// Returns new clients that have each written "key".
std::vector<SimClient*> AddWriters(SimCluster& cluster, std::size_t client_count) {
  std::vector<SimClient*> clients(client_count);
  for (SimClient*& client : clients) {
    client = &cluster.AddClient();
    RP_CHECK(client->Put("key", "value").ok());
  }
  return clients;
}

TEST(PartialPartitionTest, WritesReachALeaderThroughItsOnlyConnectedFollower) {
  SimCluster cluster({.node_count = 9, .settings = {{"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(2min);
  const std::vector<SimClient*> clients = AddWriters(cluster, /*client_count=*/100);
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

// The client reaches both followers, of which only one reaches the leader.
TEST(PartialPartitionTest, WriteWithoutAnImageTriesEveryNode) {
  for (const std::size_t follower : {1, 2}) {
    SimCluster cluster({.settings = {{"addressing", "broadcast"}}});
    ASSERT_TRUE(cluster.Initialize().ok());
    cluster.world().RunFor(10s);
    const std::vector<SimClient*> clients = AddWriters(cluster, /*client_count=*/20);
    const std::vector<std::size_t> nodes = cluster.FindReplicaNodes("key");
    SimulatedNetwork& network = cluster.world().network();
    const SimulatedMachine& leader = cluster.machine(nodes.at(0));
    network.CutLink(leader, cluster.machine(nodes.at(follower)));
    cluster.world().RunFor(1s);
    for (SimClient* client : clients) {
      network.CutLink(client->machine(), leader);
      EXPECT_EQ(client->Put("key", "value").ToString(), "ok");
    }
  }
}

// Only a node with a higher id sends its Raft messages over a connection that the other opened, so
// each node is blocked in turn.
TEST(PartialPartitionTest, LeaderThatNobodyCanCallIsReplaced) {
  for (std::size_t blocked = 0; blocked < 3; ++blocked) {
    SimCluster cluster({.settings = {}});
    ASSERT_TRUE(cluster.Initialize().ok());
    cluster.world().RunFor(2min);
    SimClient& client = cluster.AddClient();
    ASSERT_TRUE(client.Put("key", "old").ok());
    cluster.FindLeader("key")->replica().TransferLeadership(cluster.node_id(blocked));
    cluster.world().RunFor(200ms);
    ASSERT_EQ(cluster.FindReplicaNodes("key").at(0), blocked);
    cluster.world().network().BlockPort(cluster.machine(blocked));
    // The balancer must not return the leadership either.
    for (int count = 0; count < 300; ++count) {
      ASSERT_EQ(client.Put("key", "new").ToString(), "ok") << "node" << blocked << ", " << count;
      ASSERT_NE(cluster.FindReplicaNodes("key").at(0), blocked) << count;
      cluster.world().RunFor(200ms);
    }
  }
}

// A cluster whose leader of "key" keeps exchanging Raft messages after a fault.
class UncallableLeaderTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    ASSERT_TRUE(cluster_.AddClient().Put("key", "old").ok());
    cluster_.world().RunFor(2min);
    leader_ = cluster_.FindReplicaNodes("key").at(0);
  }

  SimCluster cluster_{{.settings = {}}};
  std::size_t leader_ = 0;
};

TEST_F(UncallableLeaderTest, IsReplacedIfItRefusesConnections) {
  cluster_.node(leader_)->context().runtime.network().StopListening();
  EXPECT_EQ(cluster_.AddClient().Put("key", "new").ToString(), "ok");
}

// Without requests, no call to the node is failing when the balancer considers it.
TEST(PartialPartitionTest, BalancerGivesNoLeadershipToANodeThatRefusesConnections) {
  for (std::size_t blocked = 0; blocked < 3; ++blocked) {
    SimCluster cluster({.settings = {}});
    ASSERT_TRUE(cluster.Initialize().ok());
    cluster.world().RunFor(2min);
    // The restart closes the connections to its port, and moves its leaderships away.
    cluster.machine(blocked).Crash();
    cluster.world().RunFor(5s);
    ASSERT_TRUE(cluster.StartNode(blocked).ok());
    const NodeContext& context = cluster.node(blocked)->context();
    context.runtime.network().StopListening();
    const auto is_leader = [&context] {
      return std::ranges::any_of(context.groups.ListReplicas(), &Replica::IsLeader);
    };
    EXPECT_FALSE(cluster.world().RunUntil(is_leader, 2min)) << "node" << blocked;
  }
}

TEST_F(UncallableLeaderTest, IsReplacedIfOnlyItsRequestsAreDropped) {
  cluster_.world().network().SetFrameFilter([this](auto& from, auto& to, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = &to == &cluster_.machine(leader_) && &from != &to && frame &&
                              frame->header.kind == FrameKind::kRequest};
  });
  const Status status = cluster_.AddClient().Put("key", "new");
  cluster_.world().network().SetFrameFilter(nullptr);
  ASSERT_TRUE(status.ok() || status.code() == StatusCode::kOutcomeUnknown) << status.ToString();
  EXPECT_KNOWN_BUG("blocked-port-keeps-leader", status.ok()) << status.ToString();
}

TEST(PartialPartitionTest, ClientKeepsTheOnlyFollowerThatReachesTheLeader) {
  SimCluster cluster({.settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimulatedWorld& world = cluster.world();
  world.RunFor(30s);
  RouteLoad load(cluster, 200, 1);
  world.RunFor(1s);
  const std::vector<std::size_t> replicas = cluster.FindReplicaNodes("R0");
  SimulatedMachine& leader = cluster.machine(replicas[0]);
  world.network().CutOneWayLink(load.client().machine(), leader);
  world.network().CutOneWayLink(leader, cluster.machine(replicas[1]));
  world.RunFor(3s);
  const std::uint64_t retry_count = world.GetProbeCount("client.write_retried");
  world.RunFor(10s);
  load.Stop();
  ASSERT_EQ(cluster.FindReplicaNodes("R0")[0], replicas[0]);
  EXPECT_EQ(load.failed_count(), 0) << load.last_error().ToString();
  EXPECT_EQ(world.GetProbeCount("client.write_retried"), retry_count);
}

// Its followers keep hearing it, so only its resignation starts an election.
TEST(PartialPartitionTest, LeaderThatReceivesNothingResignsAfterItsElectionTimeout) {
  SimCluster cluster({.settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(2min);
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Put("key", "old").ok());
  const SimulatedMachine& leader = cluster.machine(cluster.FindReplicaNodes("key").at(0));
  SimulatedWorld& world = cluster.world();
  for (std::size_t index = 0; index < world.machine_count(); ++index) {
    world.network().CutOneWayLink(world.machine(index), leader);
  }
  const TimePoint start_time = world.Now();
  EXPECT_EQ(client.Put("key", "new").ToString(), "ok");
  EXPECT_LT(world.Now() - start_time, 1200ms);
}

}  // namespace
}  // namespace rpstore
