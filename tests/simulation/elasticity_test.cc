// Placement, growth, shrinking and healing of a whole cluster under load.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <numeric>
#include <random>

#include "placement/topology.h"
#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::Le;

template <typename Field>
std::vector<double> ListNodeLoads(const SimCluster& cluster, Field NodeLoad::*field) {
  std::vector<double> values;
  for (const Node* node : cluster.ListRunningNodes()) {
    values.push_back(node->context().membership.self().load.*field);
  }
  return values;
}

template <typename Getter>
std::vector<double> ListGroupFigures(const SimCluster& cluster, Getter get_figure) {
  std::vector<double> values;
  for (const Node* node : cluster.ListRunningNodes()) {
    for (BucketGroup* group : node->context().buckets.groups()) {
      if (group->replica().IsLeader()) values.push_back(std::invoke(get_figure, group));
    }
  }
  return values;
}

std::vector<GroupRoute> ListLedRoutes(const SimCluster& cluster) {
  std::vector<GroupRoute> routes;
  for (const Node* node : cluster.ListRunningNodes()) {
    for (const Replica* replica : node->context().groups.ListReplicas()) {
      if (replica->IsLeader()) routes.push_back(replica->GetRoute());
    }
  }
  return routes;
}

double ComputeSum(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

double ComputeMaxOverMean(const std::vector<double>& values) {
  return *std::max_element(values.begin(), values.end()) * values.size() / ComputeSum(values);
}

double SumCounter(const SimCluster& cluster, std::uint64_t GroupCounters::*field) {
  return ComputeSum(ListGroupFigures(
      cluster, [field](const BucketGroup* group) { return group->GetCounters().*field; }));
}

void ExpectEveryRecordStored(SimCluster& cluster, RouteLoad& load) {
  load.Stop();
  const Result<ScanResult> scan = cluster.AddClient().Scan();
  ASSERT_TRUE(scan.has_value()) << scan.error().ToString();
  EXPECT_GE(scan->records.size(), load.acknowledged_count());
  EXPECT_TRUE(cluster.CheckHistory().ok());
}

void ExpectThreeZonesPerGroup(const Membership& membership) {
  for (const auto& [group, route] : membership.groups()) {
    std::set<std::string> zones;
    for (const Peer& member : route.members) zones.insert(membership.nodes().at(member.id).zone);
    EXPECT_EQ(zones.size(), 3);
  }
}

TEST(ElasticityTest, NodesFoundTwoGroupsEachAcrossZones) {
  SimCluster cluster({.node_count = 30, .zone_count = 3});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(3s);
  EXPECT_THAT(ListNodeLoads(cluster, &NodeLoad::leader_count), Each(2));
  EXPECT_THAT(ListNodeLoads(cluster, &NodeLoad::group_count), Each(6));
  ExpectThreeZonesPerGroup(cluster.node(0)->context().membership);
}

TEST(ElasticityTest, LoadSpreadsFromOneBucketAndThenStaysInPlace) {
  SimCluster cluster({.node_count = 9, .settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 1500, 2000);
  cluster.world().RunFor(30s);
  EXPECT_LT(ComputeMaxOverMean(ListNodeLoads(cluster, &NodeLoad::writes_per_second)), 1.6);
  EXPECT_GT(cluster.world().GetProbeCount("placement.load_split"), 0);

  cluster.world().RunFor(20s);
  const double handoff_count = SumCounter(cluster, &GroupCounters::handoffs);
  cluster.world().RunFor(40s);
  EXPECT_LE(SumCounter(cluster, &GroupCounters::handoffs) - handoff_count, 3);
  EXPECT_EQ(load.failed_count(), 0);
  ExpectEveryRecordStored(cluster, load);
}

TEST(ElasticityTest, DivisionTakesOneHandoffPerGroupAndSurvivesAPause) {
  constexpr int kGroupCount = 48;  // More than one level of the tree reaches.
  SimCluster cluster({.node_count = kGroupCount / 2, .settings = {}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(3s);
  RouteLoad load(cluster, 4000, 5000);
  cluster.world().RunFor(6s);
  load.Stop();
  EXPECT_THAT(cluster.world().GetProbeCount("placement.moved.divide"),
              AllOf(Ge(36), Le(kGroupCount)));
  cluster.world().RunFor(10s);
  const double handoff_count = SumCounter(cluster, &GroupCounters::handoffs);
  cluster.world().RunFor(100s);
  EXPECT_EQ(SumCounter(cluster, &GroupCounters::handoffs), handoff_count);
  ExpectEveryRecordStored(cluster, load);
}

TEST(ElasticityTest, HotTailRotatesToBalanceData) {
  SimCluster cluster({.node_count = 9, .settings = {{"bucket-capacity", "32KiB"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 600, 1);
  cluster.world().RunFor(180s);
  EXPECT_GT(cluster.world().GetProbeCount("placement.moved.rotate"), 3);
  EXPECT_LT(ComputeMaxOverMean(ListNodeLoads(cluster, &NodeLoad::data_bytes)), 1.5);
  EXPECT_LT(SumCounter(cluster, &GroupCounters::moved_bytes),
            0.1 * SumCounter(cluster, &GroupCounters::ingested_bytes));
  ExpectEveryRecordStored(cluster, load);
}

TEST(ElasticityTest, SmallDiskGetsLessDataLongBeforeItIsFull) {
  constexpr std::uint64_t kCapacityBytes = 8 << 20;  // The final mean is 5 MiB per node.
  SimCluster cluster({.node_count = 9, .settings = {{"bucket-capacity", "64KiB"}}});
  cluster.machine(4).disk().SetCapacity(kCapacityBytes);
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  std::mt19937_64& random = client.machine().runtime().random();
  std::string value(8 << 10, '\0');
  for (int index = 0; index < 1900; ++index) {
    std::generate(value.begin(), value.end(), std::ref(random));
    ASSERT_TRUE(client.Put(std::to_string(random()), value).ok());
    cluster.world().RunFor(200ms);
  }
  const std::vector<double> data_bytes = ListNodeLoads(cluster, &NodeLoad::data_bytes);
  EXPECT_LT(data_bytes[4], 0.75 * ComputeSum(data_bytes) / data_bytes.size());
  EXPECT_EQ(cluster.world().GetProbeCount("lifecycle.replacement_started"), 0);
}

TEST(ElasticityTest, ScatterHandsOffAHalfAtEverySplit) {
  SimCluster cluster(
      {.node_count = 6, .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 300, 3);
  cluster.world().RunFor(20s);
  ExpectEveryRecordStored(cluster, load);
  EXPECT_GT(SumCounter(cluster, &GroupCounters::handoffs),
            0.9 * SumCounter(cluster, &GroupCounters::splits));
  EXPECT_THAT(ListGroupFigures(cluster, &BucketGroup::GetBucketCount), Each(Ge(5)));
}

TEST(ElasticityTest, ScatterMovesTheHistoryOfAHotTailInsteadOfTheTail) {
  SimCluster cluster(
      {.node_count = 6, .settings = {{"bucket-capacity", "512KiB"}, {"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(3s);
  RouteLoad load(cluster, 5000, 1);
  cluster.world().RunFor(3s);
  const BucketGroup* tail_leader = cluster.FindLeader("S");
  const double handoff_count = SumCounter(cluster, &GroupCounters::handoffs);
  cluster.world().RunFor(12s);
  EXPECT_EQ(cluster.FindLeader("S"), tail_leader);
  EXPECT_GT(SumCounter(cluster, &GroupCounters::handoffs) - handoff_count, 15);
  ExpectEveryRecordStored(cluster, load);
}

TEST(ElasticityTest, EmptiedBucketsMergeAcrossOwners) {
  SimCluster cluster(
      {.node_count = 5, .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 300, 3);
  cluster.world().RunFor(10s);
  load.Stop();
  ASSERT_GT(ComputeSum(ListGroupFigures(cluster, &BucketGroup::GetBucketCount)), 100);
  ASSERT_TRUE(load.client().EraseRange({"A", "Z"}).ok());
  cluster.world().RunFor(10min);
  EXPECT_EQ(ComputeSum(ListGroupFigures(cluster, &BucketGroup::GetBucketCount)), 1);
  EXPECT_TRUE(load.client().Scan().value().records.empty());
}

TEST(ElasticityTest, NewNodesTakeMembershipsLoadAndOldData) {
  SimCluster cluster({.node_count = 3});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad old_load(cluster, 1000, 100);
  cluster.world().RunFor(30s);
  old_load.Stop();
  RouteLoad load(cluster, 10, 100);
  while (cluster.node_count() < 18) cluster.AddNode();
  cluster.world().RunFor(120s);
  EXPECT_THAT(ListNodeLoads(cluster, &NodeLoad::group_count), Each(AllOf(Ge(5), Le(7))));
  EXPECT_LT(ComputeMaxOverMean(ListNodeLoads(cluster, &NodeLoad::data_bytes)), 1.3);
  EXPECT_GT(cluster.world().GetProbeCount("placement.moved.rebalance"), 0);
  EXPECT_EQ(load.failed_count(), 0);
  ExpectEveryRecordStored(cluster, load);
}

TEST(ElasticityTest, NodesAddedOneAtATimeLeaveNoNodeOverloaded) {
  SimCluster cluster({.node_count = 3});
  ASSERT_TRUE(cluster.Initialize().ok());
  while (cluster.node_count() < 12) {
    cluster.AddNode();
    cluster.world().RunFor(20s);
  }
  cluster.world().RunFor(30s);
  EXPECT_THAT(ListNodeLoads(cluster, &NodeLoad::group_count), Each(6));
  EXPECT_GT(cluster.world().GetProbeCount("lifecycle.leave_requested"), 0);
}

TEST(ElasticityTest, ShrinkingUnderLoadRetiresSurplusGroups) {
  SimCluster cluster({.node_count = 20});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 300, 100);
  cluster.world().RunFor(20s);
  Membership& membership = cluster.node(0)->context().membership;
  for (std::size_t index = 3; index < 20; ++index) {
    membership.PublishNodeMode(cluster.node_id(index), NodeMode::kDraining);
  }
  cluster.world().RunFor(60s);
  for (std::size_t index = 3; index < 20; ++index) {
    EXPECT_TRUE(cluster.node(index)->context().groups.ListReplicas().empty()) << index;
    cluster.DestroyNode(index);
  }
  EXPECT_EQ(membership.groups().size(), 8);
  EXPECT_EQ(load.failed_count(), 0);
  ExpectEveryRecordStored(cluster, load);
}

TEST(ElasticityTest, SurplusGroupsLeaveRoomForTheRetainedOnesInAMassDrain) {
  constexpr std::size_t kNodeCount = 60;
  SimCluster cluster({.node_count = kNodeCount,
                      .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 1000, 100);
  cluster.world().RunFor(10s);
  load.Stop();
  Membership& membership = cluster.node(0)->context().membership;
  for (std::size_t index = 3; index < kNodeCount; ++index) {
    membership.PublishNodeMode(cluster.node_id(index), NodeMode::kDraining);
  }
  ASSERT_TRUE(cluster.world().RunUntil([&] { return membership.groups().size() == 8; }, 2min));
  ExpectEveryRecordStored(cluster, load);
}

TEST(ElasticityTest, LostNodeIsReplacedInItsZoneAfterReplaceAfter) {
  SimCluster cluster({.node_count = 9, .zone_count = 3, .settings = {{"replace-after", "20s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 300, 100);
  cluster.world().RunFor(10s);
  cluster.DestroyNode(0);
  cluster.world().RunFor(19s);
  EXPECT_EQ(cluster.world().GetProbeCount("lifecycle.replacement_started"), 0);
  EXPECT_TRUE(cluster.WaitUntilFullyReplicated(10s).ok());
  ExpectThreeZonesPerGroup(cluster.node(1)->context().membership);
  EXPECT_EQ(load.failed_count(), 0);
  ExpectEveryRecordStored(cluster, load);
}

TEST(ElasticityTest, ZoneThatReturnsAfterBeingReplacedGetsItsReplicasBack) {
  SimCluster cluster({.node_count = 9, .zone_count = 3, .settings = {{"replace-after", "5s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 100, 100);
  cluster.world().RunFor(10s);
  for (const std::size_t index : {0, 3, 6}) cluster.machine(index).CutPower();
  ASSERT_TRUE(cluster.WaitUntilFullyReplicated().ok());
  ASSERT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(90s);
  ExpectThreeZonesPerGroup(cluster.node(1)->context().membership);
  EXPECT_EQ(load.failed_count(), 0);
  ExpectEveryRecordStored(cluster, load);
}

TEST(ElasticityTest, WipedNodeIsReplacedWithoutWaiting) {
  SimCluster cluster({.node_count = 3, .settings = {{"replace-after", "1h"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 100, 10);
  cluster.world().RunFor(5s);
  cluster.machine(1).CutPower();
  cluster.machine(1).disk().Wipe();
  ASSERT_TRUE(cluster.StartNode(1).ok());
  EXPECT_TRUE(cluster.WaitUntilFullyReplicated(15s).ok());
  ExpectEveryRecordStored(cluster, load);
}

TEST(ElasticityTest, NodeWithAFullDiskDoesNotReplaceALostOne) {
  SimCluster cluster({.node_count = 4, .settings = {{"replace-after", "5s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimulatedMachine& machine = cluster.machine(3);
  machine.disk().SetCapacity(16 << 20);
  ASSERT_TRUE(
      WriteCheckedFile(machine.runtime().file_system(), "/filler", 1, std::string(14 << 20, 'x'))
          .ok());
  cluster.world().RunFor(60s);
  const NodeContext& context = cluster.node(3)->context();
  ASSERT_EQ(context.membership.self().load.disk_pressure, DiskPressure::kFull);
  ASSERT_TRUE(context.groups.ListReplicas().empty());

  cluster.DestroyNode(2);
  cluster.world().RunFor(60s);
  EXPECT_EQ(cluster.AddClient().Put("key", "value").ToString(), "ok");
}

TEST(ElasticityTest, RollingRestartHandsLeadershipsOverAndBack) {
  SimCluster cluster({.node_count = 5});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 200, 100);
  for (std::size_t index = 0; index < 5; ++index) {
    cluster.world().RunFor(5s);
    bool released = false;
    cluster.node(index)->controller().PrepareShutdown([&released] { released = true; });
    ASSERT_TRUE(cluster.world().RunUntil([&released] { return released; }, 200ms));
    for (const Replica* replica : cluster.node(index)->context().groups.ListReplicas()) {
      EXPECT_FALSE(replica->IsLeader());
    }
    cluster.machine(index).Crash();
    ASSERT_TRUE(cluster.StartNode(index).ok());
  }
  cluster.world().RunFor(40s);
  EXPECT_THAT(ListNodeLoads(cluster, &NodeLoad::leader_count), Each(AllOf(Ge(1), Le(3))));
  EXPECT_EQ(cluster.node(0)->context().membership.groups().size(), 10);
  EXPECT_EQ(load.failed_count(), 0);
}

TEST(ElasticityTest, LeadershipsSettleAfterANodeIsLost) {
  SimCluster cluster({.node_count = 9, .settings = {{"replace-after", "1h"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 450, 500);
  cluster.world().RunFor(30s);
  EXPECT_EQ(cluster.world().GetProbeCount("lifecycle.leader_transfer"), 0);
  cluster.DestroyNode(cluster.FindReplicaNodes("R0/9").at(0));
  cluster.world().RunFor(70s);
  const std::uint64_t transfer_count = cluster.world().GetProbeCount("lifecycle.leader_transfer");
  cluster.world().RunFor(600s);
  EXPECT_EQ(cluster.world().GetProbeCount("lifecycle.leader_transfer"), transfer_count);
}

TEST(ElasticityTest, NodesThatFailTogetherWithTheirGossipNeighborsAreSoonDown) {
  SimCluster cluster({.node_count = 100});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(20s);
  // Of nodes with consecutive ids, only the first has a running predecessor.
  const placement::NodeMap nodes = cluster.node(0)->context().membership.nodes();
  const placement::NodeMap failed_nodes(nodes.begin(), std::next(nodes.begin(), 50));
  const std::vector<GroupRoute> routes = ListLedRoutes(cluster);
  for (const auto& [id, node] : failed_nodes) cluster.DestroyNode(*cluster.FindNodeIndex(id));
  cluster.world().RunFor(11s);
  const Membership& membership = cluster.ListRunningNodes().front()->context().membership;
  const auto has_failed = [&](const Peer& peer) { return failed_nodes.contains(peer.id); };
  std::set<NodeId> checked_failed_nodes;
  for (const GroupRoute& route : routes) {
    // A group without a quorum has no leader to suspect its members.
    if (std::ranges::count_if(route.members, has_failed) > 1) continue;
    for (const Peer& peer : route.members) {
      EXPECT_NE(membership.nodes().at(peer.id).up, has_failed(peer)) << peer.address;
      if (has_failed(peer)) checked_failed_nodes.insert(peer.id);
    }
  }
  EXPECT_GT(checked_failed_nodes.size(), failed_nodes.size() / 2);
}

TEST(ElasticityTest, NodeWithAHungDiskIsNotSuspected) {
  SimCluster cluster({.node_count = 3});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, 20, 1);
  cluster.world().RunFor(10s);
  cluster.machine(cluster.FindReplicaNodes("R0/9").at(0)).disk().SetHung(true);
  Duration max_silence{};
  for (int second = 0; second < 120; ++second) {
    cluster.world().RunFor(1s);
    for (Node* node : cluster.ListRunningNodes()) {
      for (const Replica* replica : node->context().groups.ListReplicas()) {
        if (!replica->IsLeader()) continue;
        for (const MemberStatus& member : replica->GetStatus().members) {
          if (!member.learner) max_silence = std::max(max_silence, member.silence);
        }
      }
    }
  }
  EXPECT_GT(max_silence, 6s);
  EXPECT_EQ(cluster.world().GetProbeCount("membership.refuted"), 0);
}

// Slows all CPUs alike, until the current load keeps the busiest one 80% busy. Frames and bytes
// both have a cost, so batching cannot remove it.
void CalibrateCpus(SimCluster& cluster) {
  constexpr double kUtilization = 0.8;
  double nanoseconds_per_byte = 100;
  double max_utilization = kUtilization;
  constexpr double kTolerance = 0.1;
  for (int round = 0; round < 12; ++round) {
    // The balancer may unload the busiest node during a round, which then needs another.
    if (round >= 6 && std::abs(max_utilization - kUtilization) <= kTolerance) break;
    // The utilization varies by a tenth between short intervals, so the later ones are long.
    const Duration interval = round < 4 ? 1s : 6s;
    nanoseconds_per_byte *= kUtilization / max_utilization;
    const Duration per_byte(std::lround(nanoseconds_per_byte));
    std::vector<Duration> busy_times;
    for (std::size_t index = 0; index < cluster.node_count(); ++index) {
      cluster.machine(index).cpu().SetCosts({.per_frame = 200 * per_byte, .per_byte = per_byte});
      busy_times.push_back(-cluster.machine(index).cpu().busy_time());
    }
    cluster.world().RunFor(interval);
    for (std::size_t index = 0; index < cluster.node_count(); ++index) {
      busy_times[index] += cluster.machine(index).cpu().busy_time();
    }
    max_utilization = 1.0 * *std::max_element(busy_times.begin(), busy_times.end()) / interval;
  }
  EXPECT_NEAR(max_utilization, kUtilization, kTolerance);
}

// The parameter says whether the CPUs are 80% busy, or infinitely fast.
using MassFailureTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(, MassFailureTest, testing::Bool());

TEST_P(MassFailureTest, ThroughputReturnsAfterAThirdOfTheClusterWasCutOff) {
  constexpr int kInsertRate = 600;
  SimCluster cluster({.node_count = 12, .settings = {{"replace-after", "15s"}}});
  ASSERT_TRUE(cluster.Initialize().ok());
  RouteLoad load(cluster, kInsertRate, 500);
  const auto count_frames = [&cluster](Duration duration) {
    const std::uint64_t frames_before = cluster.world().network().sent_frame_count();
    cluster.world().RunFor(duration);
    return cluster.world().network().sent_frame_count() - frames_before;
  };
  cluster.world().RunFor(15s);
  if (GetParam()) CalibrateCpus(cluster);
  const std::uint64_t healthy_frame_count = count_frames(10s);

  for (std::size_t inside = 0; inside < 4; ++inside) {
    for (std::size_t outside = 4; outside < cluster.world().machine_count(); ++outside) {
      cluster.world().network().CutLink(cluster.machine(inside), cluster.world().machine(outside));
    }
  }
  EXPECT_LT(count_frames(30s) / 3, 3 * healthy_frame_count);
  // In a mass failure, replace-after is extended.
  EXPECT_EQ(cluster.world().GetProbeCount("lifecycle.replacement_started"), 0);

  ASSERT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(6s);
  const std::uint64_t acknowledged_before = load.acknowledged_count();
  const std::uint64_t failed_before = load.failed_count();
  EXPECT_GT(failed_before, 0);
  EXPECT_LT(count_frames(10s), 1.25 * healthy_frame_count);
  EXPECT_GE(load.acknowledged_count() - acknowledged_before, 0.99 * 10 * kInsertRate);
  EXPECT_EQ(load.failed_count(), failed_before) << load.last_error().ToString();
  ExpectEveryRecordStored(cluster, load);
}

}  // namespace
}  // namespace rpstore
