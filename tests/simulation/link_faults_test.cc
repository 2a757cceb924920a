// Partial partitions of a three-node cluster, as its clients see them.
#include <gtest/gtest.h>

#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class LinkFaultTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(cluster.Initialize().ok()); }
  void TearDown() override { EXPECT_TRUE(cluster.CheckHistory().ok()); }

  void HealLinks() {
    network.HealAllLinks();
    cluster.world().RunFor(3s);
    ASSERT_TRUE(cluster.WaitUntilFullyReplicated().ok());
  }

  void ExpectAvailability(bool is_available, const std::string& value) {
    const Status status = client.Put("key", value);
    EXPECT_EQ(status.ok(), is_available) << value << ": " << status.ToString();
    EXPECT_EQ(client.Get("key").value_or("error"), is_available ? value : "error") << value;
  }

  SimCluster cluster{{.seed = 1}};
  SimulatedNetwork& network = cluster.world().network();
  SimClient& client = cluster.AddClient();
};

TEST_F(LinkFaultTest, All64OneWayStatesServeExactlyWhenTwoNodesReachEachOther) {
  for (unsigned cut_mask = 0; cut_mask < 64; ++cut_mask) {
    HealLinks();
    std::set<std::size_t> broken_pairs;
    for (std::size_t link = 0; link < 6; ++link) {
      if ((cut_mask >> link & 1U) == 0) continue;
      const std::size_t pair = link / 2;
      network.CutOneWayLink(cluster.machine((pair + link % 2) % 3),
                            cluster.machine((pair + 1 - link % 2) % 3));
      broken_pairs.insert(pair);
    }
    ExpectAvailability(broken_pairs.size() < 3, fmt::format("cut mask {}", cut_mask));
  }
}

TEST_F(LinkFaultTest, ClientIsServedWhileItReachesAnyOneNode) {
  for (unsigned cut_mask = 0; cut_mask < 8; ++cut_mask) {
    HealLinks();
    for (std::size_t index = 0; index < 3; ++index) {
      if ((cut_mask >> index & 1U) != 0) network.CutLink(client.machine(), cluster.machine(index));
    }
    ExpectAvailability(cut_mask != 7, fmt::format("cut mask {}", cut_mask));
  }
}

TEST_F(LinkFaultTest, ClientThatCannotReachTheLeaderWaitsForOnlyOneTimeout) {
  cluster.world().RunFor(10s);
  RouteLoad load(cluster, /*inserts_per_second=*/5, /*route_count=*/1);
  cluster.world().RunFor(1s);
  network.CutOneWayLink(load.client().machine(),
                        cluster.machine(cluster.FindReplicaNodes("R0/9").at(0)));
  cluster.world().RunFor(2s);
  ASSERT_GT(load.max_latency(), 250ms);
  load.ResetMaxLatency();
  cluster.world().RunFor(10s);
  EXPECT_LT(load.max_latency(), 100ms);
  EXPECT_GT(cluster.world().GetProbeCount("client.unreachable_leader_probed"), 0);

  HealLinks();
  const std::uint64_t forward_count = load.client().core().GetStats().forwards;
  cluster.world().RunFor(1s);
  load.Stop();
  EXPECT_EQ(load.client().core().GetStats().forwards, forward_count);
  EXPECT_EQ(load.failed_count(), 0);
}

TEST_F(LinkFaultTest, BacklogOfACutOffLeaderIsNoOverload) {
  cluster.world().RunFor(10s);
  ASSERT_TRUE(client.Put("key", "old").ok());
  const std::vector<std::size_t> members = cluster.FindReplicaNodes("key");
  network.CutLink(cluster.machine(members.at(0)), cluster.machine(members.at(1)));
  network.CutLink(cluster.machine(members.at(0)), cluster.machine(members.at(2)));
  // The client cannot learn of the election, and so hears only the old leader's refusals.
  network.CutLink(client.machine(), cluster.machine(members.at(1)));
  network.CutLink(client.machine(), cluster.machine(members.at(2)));
  std::vector<std::string> statuses;
  for (const char* key : {"first", "second"}) {
    client.StartWrite({{.key = key}},
                      [&](const auto& result) { statuses.push_back(result[0].ToString()); });
    cluster.world().RunFor(420ms);
  }
  HealLinks();
  EXPECT_EQ(statuses, std::vector<std::string>(2, "ok"));
}

TEST(HandoffLinkTest, RangeIsServedWhileTheTwoLeadersAreDisconnected) {
  SimCluster cluster({.node_count = 9, .settings = {}});
  SimulatedWorld& world = cluster.world();
  ASSERT_TRUE(cluster.Initialize().ok());
  world.RunFor(30s);
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Put("key", "old").ok());
  const GroupRoute source = cluster.FindLeader("key")->replica().GetRoute();
  GroupRoute target;
  for (const auto& [group, route] : cluster.node(0)->context().membership.groups()) {
    if (route.leader != source.leader) target = route;
  }
  world.SetProbeHook([&](SimulatedMachine& machine, std::string_view name) {
    if (name != "handoff.commit_proposed") return;
    world.network().CutLink(machine, cluster.machine(*cluster.FindNodeIndex(target.leader)));
  });
  const auto handoff = AwaitResult<Status>(
      world, [&](auto done) { cluster.FindLeader("key")->HandOff(KeyRange::All(), target, done); });
  ASSERT_EQ(handoff.ToString(), "ok");

  EXPECT_EQ(client.Get("key"), "old");
  EXPECT_EQ(client.Put("key", "new").ToString(), "ok");
  EXPECT_GT(world.GetProbeCount("handoff.decision_forwarded"), 0);
}

TEST(HandoffLinkTest, RangeIsServedWhileTheSourceLeaderReachesOnlyOneFollower) {
  SimCluster cluster({.node_count = 9, .settings = {}});
  SimulatedWorld& world = cluster.world();
  ASSERT_TRUE(cluster.Initialize().ok());
  world.RunFor(30s);
  SimClient& client = cluster.AddClient();
  ASSERT_TRUE(client.Put("key", "old").ok());
  const std::vector<std::size_t> source_nodes = cluster.FindReplicaNodes("key");
  const auto is_cut_off = [&](const Peer& member) {
    return member.id != cluster.node_id(source_nodes[0]) &&
           member.id != cluster.node_id(source_nodes[1]);
  };
  GroupRoute target;
  for (const auto& [group, route] : cluster.node(0)->context().membership.groups()) {
    if (std::ranges::all_of(route.members, is_cut_off)) target = route;
  }
  ASSERT_FALSE(target.members.empty());
  world.SetProbeHook([&](SimulatedMachine& machine, std::string_view name) {
    for (std::size_t index = 0; index < cluster.node_count(); ++index) {
      if (name == "handoff.commit_proposed" && is_cut_off({cluster.node_id(index)})) {
        world.network().CutLink(machine, cluster.machine(index));
      }
    }
  });
  const auto handoff = AwaitResult<Status>(
      world, [&](auto done) { cluster.FindLeader("key")->HandOff(KeyRange::All(), target, done); });
  ASSERT_EQ(handoff.ToString(), "ok");

  EXPECT_EQ(client.Get("key"), "old");
  EXPECT_EQ(client.Put("key", "new").ToString(), "ok");
}

}  // namespace
}  // namespace rpstore
