// `rpstore init` creates exactly one first bucket, however it is repeated or interrupted.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "simulation/harness/sim_cluster.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

Result<bool> RunInit(SimCluster& cluster, std::size_t node_index,
                     const std::map<std::string, std::string>& settings = {}) {
  return AwaitResult<Result<bool>>(cluster.world(), [&](auto done) {
    cluster.node(node_index)->controller().InitializeCluster(settings, 30s, done);
  });
}

void ExpectOneClusterWithOneBucket(SimCluster& cluster) {
  cluster.world().RunFor(5s);
  std::set<ClusterId> cluster_ids;
  std::set<GroupId> owners;
  for (const Node* node : cluster.ListRunningNodes()) {
    cluster_ids.insert(node->context().membership.cluster_id());
    for (BucketGroup* group : node->context().buckets.groups()) {
      if (group->GetBucketCount() > 0) owners.insert(group->replica().group());
    }
  }
  EXPECT_EQ(cluster_ids.size(), 1);
  EXPECT_EQ(owners.size(), 1);
  EXPECT_TRUE(cluster.AddClient().Put("key", "value").ok());
}

TEST(InitTest, SecondInitChangesNothing) {
  SimCluster cluster({.node_count = 4});
  EXPECT_EQ(RunInit(cluster, 0), true);
  EXPECT_EQ(RunInit(cluster, 3, {{"placement", "scatter"}}), false);
  ExpectOneClusterWithOneBucket(cluster);
  EXPECT_EQ(cluster.node(3)->context().membership.settings().placement, PlacementPolicy::kBalanced);
}

TEST(InitTest, ClusterSurvivesTheLossOfTheInitializingNodeRightAfterInit) {
  SimCluster cluster({.node_count = 4});
  EXPECT_EQ(RunInit(cluster, 0, {{"placement", "scatter"}}), true);
  const ClusterId cluster_id = cluster.node(0)->context().membership.cluster_id();
  cluster.DestroyNode(0);
  for (std::size_t index = 1; index < cluster.node_count(); ++index) cluster.machine(index).Crash();
  ASSERT_TRUE(cluster.HealAll().ok());
  ExpectOneClusterWithOneBucket(cluster);
  EXPECT_EQ(cluster.node(1)->context().membership.cluster_id(), cluster_id);
  EXPECT_EQ(cluster.node(1)->context().membership.settings().placement, PlacementPolicy::kScatter);
}

TEST(InitTest, WaitsForThreeNodesAndRejectsInvalidSettings) {
  SimCluster cluster({.node_count = 2});
  EXPECT_EQ(RunInit(cluster, 0, {{"placement", "x"}}).error().code(), StatusCode::kInvalidArgument);
  EXPECT_THAT(RunInit(cluster, 0).error().message(), testing::HasSubstr("2 nodes are up"));
  cluster.world().ScheduleAction(10s, [&] { cluster.AddNode(); });
  EXPECT_EQ(RunInit(cluster, 0), true);
  ExpectOneClusterWithOneBucket(cluster);
}

TEST(InitTest, ExactlyOneOfConcurrentInitsCreatesTheCluster) {
  std::uint64_t lost_ballot_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    SimCluster cluster({.seed = seed, .node_count = 7});
    cluster.world().RunFor(3s);
    std::vector<Result<bool>> results;
    for (Node* node : cluster.ListRunningNodes()) {
      node->controller().InitializeCluster({}, 30s,
                                           [&](auto result) { results.push_back(result); });
    }
    ASSERT_TRUE(cluster.world().RunUntil([&] { return results.size() == 7; }));
    EXPECT_EQ(std::count(results.begin(), results.end(), true), 1);
    EXPECT_EQ(std::count(results.begin(), results.end(), false), 6);
    ExpectOneClusterWithOneBucket(cluster);
    lost_ballot_count += cluster.world().GetProbeCount("init.ballot_lost");
  }
  EXPECT_GT(lost_ballot_count, 0);
}

TEST(InitTest, MinorityOfAPartitionCannotInitialize) {
  SimCluster cluster({.node_count = 7});
  cluster.world().RunFor(3s);
  for (std::size_t left = 0; left < 4; ++left) {
    for (std::size_t right = 4; right < 7; ++right) {
      cluster.world().network().CutLink(cluster.machine(left), cluster.machine(right));
    }
  }
  EXPECT_EQ(RunInit(cluster, 0), true);
  EXPECT_THAT(RunInit(cluster, 6).error().message(), testing::HasSubstr("a majority must agree"));
  ASSERT_TRUE(cluster.HealAll().ok());
  ExpectOneClusterWithOneBucket(cluster);
}

TEST(InitTest, PowerLossAtEachStepIsCompletedByAnotherInit) {
  for (const std::string_view step :
       {"init.group_founded", "init.promised", "init.decided", "init.published"}) {
    SCOPED_TRACE(step);
    SimCluster cluster({.node_count = 5});
    cluster.world().SetProbeHook([step](SimulatedMachine& machine, std::string_view probe) {
      if (probe == step && machine.index() == 0) machine.CutPower();
    });
    cluster.node(0)->controller().InitializeCluster({}, 30s, [](auto /*result*/) {});
    ASSERT_TRUE(cluster.world().RunUntil([&] { return cluster.node(0) == nullptr; }));
    cluster.world().ScheduleAction(15s, [&] { EXPECT_TRUE(cluster.StartNode(0).ok()); });
    EXPECT_TRUE(RunInit(cluster, 1).has_value());
    cluster.world().RunFor(15s);
    ExpectOneClusterWithOneBucket(cluster);
  }
}

TEST(InitTest, WipedSeedNodesRejoinTheLiveCluster) {
  SimCluster cluster({.node_count = 9});
  ASSERT_EQ(RunInit(cluster, 5), true);
  ASSERT_TRUE(cluster.AddClient().Put("old", "value").ok());
  cluster.world().RunFor(5s);
  const ClusterId cluster_id = cluster.node(5)->context().membership.cluster_id();
  for (std::size_t index = 0; index < 3; ++index) {
    cluster.machine(index).Crash();
    cluster.machine(index).disk().Wipe();
  }
  ASSERT_TRUE(cluster.HealAll().ok());
  EXPECT_NE(RunInit(cluster, 0), true);
  EXPECT_EQ(cluster.node(0)->context().membership.cluster_id(), cluster_id);
  EXPECT_EQ(cluster.world().GetProbeCount("init.decided"), 1);
}

TEST(InitTest, NodeThatIsPausedPastTheDeadlineCreatesNoCluster) {
  for (const std::string_view step : {"init.group_founded", "init.promised"}) {
    SCOPED_TRACE(step);
    SimCluster cluster({.node_count = 3});
    cluster.world().SetProbeHook([&](SimulatedMachine& machine, std::string_view probe) {
      if (probe == step && machine.index() == 0) machine.Pause();
    });
    cluster.world().ScheduleAction(40s, [&] {
      cluster.world().SetProbeHook(nullptr);
      cluster.machine(0).Resume();
    });
    EXPECT_FALSE(RunInit(cluster, 0).has_value());
    cluster.world().RunFor(10s);
    EXPECT_EQ(cluster.world().GetProbeCount("init.published"), 0);
    EXPECT_TRUE(RunInit(cluster, 1).has_value());
    ExpectOneClusterWithOneBucket(cluster);
  }
}

// Three seeds that were removed and wiped restart while the rest of their cluster cannot reach
// them.
class IsolatedEmptySeedsTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(RunInit(cluster_, 0), true);
    cluster_id_ = cluster_.node(0)->context().membership.cluster_id();
    cluster_.world().RunFor(20s);
    const nlohmann::json removal = {{"nodes", seeds_}};
    SimClient& client = cluster_.AddClient();
    printed_seeds_ = client.Administer("init").value().value("seeds", "");
    ASSERT_EQ(printed_seeds_,
              fmt::format("{:016x}@{}", ToInteger(cluster_id_), fmt::join(seeds_, ",")));
    for (int call = 0; client.Administer("node-remove", removal).value()["done"] != true; ++call) {
      ASSERT_LT(call, 300);
      cluster_.world().RunFor(1s);
    }
    for (std::size_t seed = 0; seed < 3; ++seed) {
      cluster_.machine(seed).CutPower();
      cluster_.machine(seed).disk().Wipe();
      for (std::size_t other = 3; other < 6; ++other) {
        cluster_.world().network().CutLink(cluster_.machine(seed), cluster_.machine(other));
      }
      ASSERT_TRUE(cluster_.StartNode(seed).ok());
    }
  }

  std::map<std::string, std::vector<std::string>> join_addresses_;  // Overrides, by node address.
  SimCluster cluster_{{.node_count = 6, .configure_node = [this](NodeOptions& options) {
                         const auto entry = join_addresses_.find(options.listen_address);
                         if (entry != join_addresses_.end()) options.join_addresses = entry->second;
                       }}};
  std::string printed_seeds_;
  const std::vector<std::string> seeds_ = {"node0:7000", "node1:7000", "node2:7000"};
  ClusterId cluster_id_{};
};

TEST_F(IsolatedEmptySeedsTest, InitCreatesNoSecondCluster) {
  EXPECT_KNOWN_BUG("k9-second-init-on-wiped-seeds", !RunInit(cluster_, 0).value_or(false));
}

TEST_F(IsolatedEmptySeedsTest, InitWithThePrintedSeedsCreatesNoSecondCluster) {
  EXPECT_FALSE(cluster_.AddClient({.seeds = {printed_seeds_}}).Administer("init"));
  ASSERT_TRUE(cluster_.HealAll().ok());
  ExpectOneClusterWithOneBucket(cluster_);
}

TEST_F(IsolatedEmptySeedsTest, OneNodeThatJoinsThroughThePrintedSeedsPreventsASecondCluster) {
  join_addresses_["node1:7000"] = {printed_seeds_};
  cluster_.machine(1).Crash();
  ASSERT_TRUE(cluster_.StartNode(1).ok());
  for (const std::size_t seed : {0, 1, 2}) {
    const Result<bool> created = RunInit(cluster_, seed);
    ASSERT_FALSE(created);
    EXPECT_THAT(created.error().message(), testing::HasSubstr("which its --join names"));
  }
  ASSERT_TRUE(cluster_.HealAll().ok());
  ExpectOneClusterWithOneBucket(cluster_);
}

TEST_F(IsolatedEmptySeedsTest, NodeDoesNotStartOnTheDirectoryOfAnotherClusterThanItsJoinNames) {
  cluster_.machine(3).Crash();
  join_addresses_["node3:7000"] = {"00000000000000ab@node0:7000"};
  EXPECT_THAT(cluster_.StartNode(3).message(),
              testing::HasSubstr("names cluster 00000000000000ab"));
  join_addresses_["node3:7000"] = {printed_seeds_};
  EXPECT_TRUE(cluster_.StartNode(3).ok());
}

TEST_F(IsolatedEmptySeedsTest, InitWithAPinnedClusterIdCreatesNoSecondCluster) {
  SimClient& client = cluster_.AddClient(
      {.seeds = seeds_, .cluster_id = fmt::format("{:016x}", ToInteger(cluster_id_))});
  EXPECT_FALSE(client.Administer("init"));
  ASSERT_TRUE(cluster_.HealAll().ok());
  ExpectOneClusterWithOneBucket(cluster_);
}

TEST_F(IsolatedEmptySeedsTest, StatusNamesTheSeedsOfASecondCluster) {
  ASSERT_EQ(RunInit(cluster_, 0), true);
  ASSERT_TRUE(cluster_.HealAll().ok());
  cluster_.world().RunFor(20s);
  const nlohmann::json status =
      cluster_.AddClient({.seeds = {"node3:7000"}}).Administer("status").value();
  EXPECT_EQ(status.value("foreign_addresses", nlohmann::json()), seeds_);
  EXPECT_THAT(status["problems"].dump(), testing::HasSubstr("foreign_cluster"));
}

TEST(InitTest, NodeWithoutSeedsRecoversADamagedViewFromItsReplicaPeers) {
  const auto remove_first_node_seeds = [](NodeOptions& options) {
    if (options.listen_address == "node0:7000") options.join_addresses.clear();
  };
  SimCluster cluster({.node_count = 3, .configure_node = remove_first_node_seeds});
  ASSERT_EQ(RunInit(cluster, 0), true);
  cluster.world().RunFor(10s);
  cluster.machine(0).Crash();
  cluster.machine(0).disk().FlipBit("/data/membership", 20);
  ASSERT_TRUE(cluster.StartNode(0).ok());
  ExpectOneClusterWithOneBucket(cluster);
}

}  // namespace
}  // namespace rpstore
