#include <gmock/gmock.h>

#include "unit/placement/test_cluster.h"

namespace rpstore::placement {
namespace {

TEST(MemberSelectionTest, SimultaneousFoundingIsEvenAndSpansZones) {
  for (const std::uint64_t zone_count : {1, 3}) {
    TestCluster cluster(60, zone_count);
    cluster.FoundGroupsAtOnce();
    EXPECT_THAT(cluster.GetTopology().membership_counts,
                testing::Each(testing::Pair(testing::_, kMembershipsPerNode)));
    for (const auto& [group, route] : cluster.groups) {
      std::set<std::string> zones;
      for (const Peer& member : route.members) zones.insert(cluster.nodes.at(member.id).zone);
      EXPECT_EQ(zones.size(), zone_count);
    }
  }
}

TEST(MemberSelectionTest, FoundingNeedsThreeHosts) {
  TestCluster cluster(8);
  for (auto& [id, node] : cluster.nodes) node.host = HostId{1 + ToInteger(id) % 2};
  EXPECT_TRUE(SelectFoundingMembers(cluster.nodes, cluster.GetTopology(), NodeId{1}, 0).empty());
}

TEST(MemberSelectionTest, ReplacementIsEligibleAndPrefersTheMissingZone) {
  TestCluster cluster(9, 3);
  const std::vector<Peer> members = cluster.ListPeers({1, 2, 3});
  const auto select_replacement = [&] {
    return SelectReplacement(cluster.nodes, cluster.GetTopology(), members, NodeId{3},
                             cluster.random);
  };
  cluster.GetNode(6).up = false;
  EXPECT_EQ(select_replacement(), cluster.GetNode(9).peer);
  for (const std::uint64_t id : {7, 8, 9}) cluster.GetNode(id).mode = NodeMode::kDraining;
  cluster.GetNode(4).host = HostId{1};
  EXPECT_EQ(select_replacement(), cluster.GetNode(5).peer);
  cluster.GetNode(5).up = false;
  EXPECT_EQ(select_replacement(), std::nullopt);
}

TEST(MemberSelectionTest, NodeThatHasFailedIsChosenOnlyIfNoOtherHasSpace) {
  TestCluster cluster(6);
  const auto select_replacement = [&] {
    return SelectReplacement(cluster.nodes, cluster.GetTopology(), cluster.ListPeers({1, 2, 3}),
                             NodeId{3}, cluster.random, kMaxMembershipsPerNode, {NodeId{5}});
  };
  cluster.GetNode(4).load.has_disk_fault = true;
  for (int count = 0; count < 10; ++count) cluster.AddGroup(cluster.ListPeers({1, 2, 6}));
  EXPECT_EQ(select_replacement(), cluster.GetNode(6).peer);
  cluster.GetNode(6).load.disk_pressure = DiskPressure::kFull;
  EXPECT_EQ(select_replacement(), cluster.GetNode(5).peer);
  cluster.GetNode(5).up = false;
  EXPECT_EQ(select_replacement(), cluster.GetNode(4).peer);
}

TEST(MemberSelectionTest, SlowNodeIsChosenOnlyIfNoOtherIsBetter) {
  TestCluster cluster(5);
  const std::vector<Peer> members = cluster.ListPeers({1, 2, 3});
  for (int count = 0; count < 12; ++count) cluster.AddGroup(cluster.ListPeers({1, 3, 4}));
  const Topology topology = cluster.GetTopology();
  const Peer slow_peer = cluster.GetNode(5).peer;
  const auto select_replacement = [&](const std::set<NodeId>& stalled_nodes) {
    return SelectReplacement(cluster.nodes, topology, members, NodeId{3}, cluster.random,
                             kMaxMembershipsPerNode, stalled_nodes);
  };
  const auto select_for_balance = [&] {
    return SelectBalancingReplacement(cluster.nodes, topology, members, NodeId{3}, cluster.random);
  };
  cluster.GetNode(5).load.has_slow_syncs = true;
  EXPECT_EQ(select_replacement({}), cluster.GetNode(4).peer);
  EXPECT_EQ(select_replacement({NodeId{4}}), slow_peer);
  EXPECT_EQ(select_replacement({NodeId{4}, NodeId{5}}), slow_peer);
  EXPECT_THAT(SelectFoundingMembers(cluster.nodes, topology, NodeId{1}, 0),
              testing::Not(testing::Contains(slow_peer)));
  EXPECT_TRUE(HasGroupOfFastHosts(cluster.nodes));
  cluster.GetNode(4).up = false;
  EXPECT_EQ(select_replacement({}), slow_peer);
  EXPECT_EQ(select_for_balance(), std::nullopt);
  cluster.GetNode(3).load.has_slow_syncs = true;
  EXPECT_EQ(select_for_balance(), slow_peer);
  EXPECT_FALSE(HasGroupOfFastHosts(cluster.nodes));
}

TEST(MemberSelectionTest, BalancingConvergesToEqualCounts) {
  TestCluster cluster(6);
  for (int count = 0; count < 12; ++count) cluster.AddGroup(cluster.ListPeers({1, 2, 3}));
  int move_count = 0;
  for (int round = 0; round < 5; ++round) {
    for (auto& [group, route] : cluster.groups) {
      for (Peer& member : route.members) {
        const std::optional<Peer> replacement = SelectBalancingReplacement(
            cluster.nodes, cluster.GetTopology(), route.members, member.id, cluster.random);
        move_count += replacement.has_value();
        member = replacement.value_or(member);
      }
    }
  }
  EXPECT_THAT(cluster.GetTopology().membership_counts, testing::Each(testing::Pair(testing::_, 6)));
  EXPECT_EQ(move_count, 18);
}

TEST(TopologyTest, LossOfOneProcessWithSeveralEventLoopsIsNoMassFailure) {
  TestCluster cluster(8);
  for (auto& [id, node] : cluster.nodes) node.host = HostId{(ToInteger(id) + 1) / 2};
  cluster.FoundGroupsAtOnce();
  for (const std::uint64_t id : {1, 2}) cluster.GetNode(id).up = false;
  EXPECT_FALSE(cluster.GetTopology().is_mass_failure);
  for (const std::uint64_t id : {3, 4}) cluster.GetNode(id).up = false;
  EXPECT_TRUE(cluster.GetTopology().is_mass_failure);
}

TEST(MemberSelectionTest, GroupTakesAtMostOneUnconfirmedNode) {
  TestCluster cluster(4);
  Topology topology = cluster.GetTopology();
  topology.unconfirmed_nodes = {NodeId{1}, NodeId{4}};
  const std::vector<Peer> members = cluster.ListPeers({1, 2, 3});
  EXPECT_THAT(SelectFoundingMembers(cluster.nodes, topology, NodeId{1}, 0),
              testing::UnorderedElementsAreArray(members));
  EXPECT_FALSE(SelectReplacement(cluster.nodes, topology, members, NodeId{2}, cluster.random));
  EXPECT_EQ(SelectReplacement(cluster.nodes, topology, members, NodeId{1}, cluster.random),
            cluster.GetNode(4).peer);
}

TEST(TopologyTest, OutageMakesNoGroupSurplusButDrainingDoes) {
  TestCluster cluster(12);
  cluster.FoundGroupsAtOnce();
  cluster.GetNode(1).up = false;
  EXPECT_FALSE(cluster.GetTopology().is_mass_failure);
  for (const std::uint64_t id : {2, 3, 4}) cluster.GetNode(id).up = false;
  EXPECT_TRUE(cluster.GetTopology().is_mass_failure);
  EXPECT_TRUE(cluster.GetTopology().surplus_groups.empty());
  for (const std::uint64_t id : {1, 2, 3, 4}) cluster.GetNode(id).mode = NodeMode::kDraining;
  EXPECT_EQ(cluster.GetTopology().surplus_groups.size(), 5);
}

}  // namespace
}  // namespace rpstore::placement
