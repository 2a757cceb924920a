// The balancer spreads tails and merges their slots by itself, on machines with a finite CPU.
#include <gmock/gmock.h>

#include <deque>

#include <nlohmann/json.hpp>

#include "simulation/harness/route_load.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class SpreadPolicyTest : public testing::Test {
 protected:
  explicit SpreadPolicyTest(std::size_t zone_count = SimClusterOptions().zone_count)
      : cluster_({.node_count = 12,
                  .zone_count = zone_count,
                  .settings = {},
                  .configure_node = [](NodeOptions& options) {
                    options.storage = {};
                    options.group_limits = {};
                  }}) {}

  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    cluster_.world().RunFor(10s);
  }

  // By default, the route takes about all of a leader's CPU time, or 67% once it has relays.
  void LimitCpus(int cost_percent = 100) {
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      cluster_.machine(index).cpu().SetCosts(
          {.per_frame = cost_percent * 300ns, .per_byte = cost_percent * 2ns});
    }
  }

  void StartHotRoute() {
    while (loads_.size() < 10) {
      loads_.emplace_back(cluster_, 1000, /*route_count=*/1);
      cluster_.world().RunFor(10ms);  // Loads that start together write equal keys.
    }
  }

  void RunLoad(Duration duration, bool is_active) {
    for (RouteLoad& load : loads_) load.SetSuspended(!is_active);
    cluster_.world().RunFor(duration);
  }

  std::size_t CountTailGroups() const {
    std::set<const BucketGroup*> leaders;
    for (int index = 0; index < 1000; ++index) {
      leaders.insert(cluster_.FindLeader(fmt::format("R0/9{}", index)));
    }
    return leaders.size();
  }

  void ExpectEveryRecordStored() {
    std::uint64_t acknowledged_count = 0;
    for (RouteLoad& load : loads_) {
      load.Stop();
      EXPECT_EQ(load.failed_count(), 0) << load.last_error().ToString();
      acknowledged_count += load.acknowledged_count();
    }
    const Result<ScanResult> scan = cluster_.AddClient({.timeout = 1min}).Scan();
    ASSERT_TRUE(scan.has_value()) << scan.error().ToString();
    EXPECT_EQ(scan->records.size(), acknowledged_count);
    EXPECT_TRUE(cluster_.CheckHistory().ok());
  }

  SimCluster cluster_;
  std::deque<RouteLoad> loads_;
};

TEST_F(SpreadPolicyTest, TailThatOneGroupSustainsStaysWhole) {
  StartHotRoute();
  RunLoad(5s, true);
  EXPECT_EQ(CountTailGroups(), 1);
}

TEST_F(SpreadPolicyTest, SaturatingTailSpreadsAndMergesItsSlotsAfterCooling) {
  LimitCpus();
  StartHotRoute();
  RunLoad(5s, true);
  EXPECT_THAT(CountTailGroups(), testing::AllOf(testing::Ge(2), testing::Le(8)));
  for (RouteLoad& load : loads_) load.Stop();
  cluster_.world().RunFor(5min);
  EXPECT_EQ(CountTailGroups(), 1);
  ExpectEveryRecordStored();
}

class ZoneOutageSpreadTest : public SpreadPolicyTest {
 protected:
  ZoneOutageSpreadTest() : SpreadPolicyTest(/*zone_count=*/3) {}
};

TEST_F(ZoneOutageSpreadTest, SaturatingTailSpreadsWhileAZoneIsDownAndSurvivesTheLossOfAnother) {
  for (std::size_t index = 0; index < 12; index += 3) cluster_.machine(index).Crash();
  cluster_.world().RunFor(10s);
  // A leader has one follower less to serve, and at 130% it may be only 58% busy.
  LimitCpus(/*cost_percent=*/180);
  StartHotRoute();
  RunLoad(5s, true);
  EXPECT_GE(CountTailGroups(), 2);
  for (RouteLoad& load : loads_) load.Stop();
  for (std::size_t index = 0; index < 12; index += 3) ASSERT_TRUE(cluster_.StartNode(index).ok());
  ASSERT_TRUE(cluster_.WaitUntilFullyReplicated(30s).ok());
  for (std::size_t index = 1; index < 12; index += 3) cluster_.DestroyNode(index);
  ExpectEveryRecordStored();
}

TEST_F(SpreadPolicyTest, OtherMovesDoNotPostponeTheSlotMerge) {
  ASSERT_TRUE(cluster_.AddClient().Administer("config-set", {{"bucket-capacity", "64KiB"}}));
  LimitCpus();
  StartHotRoute();
  RunLoad(5s, true);
  ASSERT_GT(CountTailGroups(), 1);
  for (RouteLoad& load : loads_) load.Stop();
  loads_.emplace_back(cluster_, 300, /*route_count=*/1);
  cluster_.world().RunFor(150s);
  EXPECT_EQ(CountTailGroups(), 1);
}

TEST_F(SpreadPolicyTest, ChangesOfLeaderDoNotPostponeTheSlotMerge) {
  LimitCpus();
  StartHotRoute();
  RunLoad(5s, true);
  ASSERT_GT(CountTailGroups(), 1);
  RunLoad(90s, false);
  std::vector<Replica*> leaders;
  for (const Node* node : cluster_.ListRunningNodes()) {
    for (Replica* replica : node->context().groups.ListReplicas()) {
      if (replica->IsLeader()) leaders.push_back(replica);
    }
  }
  for (Replica* leader : leaders) leader->TransferLeadership(NodeId{});
  RunLoad(60s, false);
  EXPECT_EQ(CountTailGroups(), 1);
}

TEST_F(SpreadPolicyTest, PopularityThatChangesEvery20SecondsCausesNoOscillation) {
  LimitCpus();
  StartHotRoute();
  for (int period = 0; period < 7; ++period) {
    RunLoad(6s, true);
    RunLoad(20s, false);
  }
  EXPECT_EQ(cluster_.world().GetProbeCount("placement.moved.gather"), 0);
  EXPECT_THAT(cluster_.world().GetProbeCount("placement.moved.spread"),
              testing::AllOf(testing::Ge(1), testing::Le(7)));
  ExpectEveryRecordStored();
}

TEST_F(SpreadPolicyTest, HotRouteThatChangesEvery20SecondsIsSpreadOnlyOnItsFirstTurn) {
  constexpr int kRouteCount = 2;
  // The second route can start in a group that has relays, and must exceed kMaxUtilization there.
  LimitCpus(/*cost_percent=*/115);
  StartHotRoute();
  const auto run_cycle = [this] {
    for (int route = 0; route < kRouteCount; ++route) {
      for (RouteLoad& load : loads_) load.SetFirstRouteIndex(route);
      RunLoad(20s, true);
    }
  };
  const auto get_count = [this](const char* probe) {
    return cluster_.world().GetProbeCount(probe);
  };
  run_cycle();
  const std::uint64_t spread_count = get_count("placement.moved.spread");
  const std::uint64_t load_transfer_count = get_count("placement.moved.relieve");
  const std::uint64_t transfer_count = get_count("lifecycle.leader_transfer");
  EXPECT_GE(spread_count, kRouteCount);
  for (int cycle = 0; cycle < 3; ++cycle) run_cycle();
  EXPECT_EQ(get_count("placement.moved.gather"), 0);
  EXPECT_EQ(get_count("placement.moved.spread"), spread_count);
  EXPECT_EQ(get_count("lifecycle.leader_transfer"), transfer_count);
  for (const RouteLoad& load : loads_) EXPECT_EQ(load.failed_count(), 0);
  EXPECT_EQ(get_count("placement.moved.relieve"), load_transfer_count);
}

}  // namespace
}  // namespace rpstore
