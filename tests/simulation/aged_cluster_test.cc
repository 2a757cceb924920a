// Clusters that have lost, drained or removed machines, and whose operator follows the manual.
#include <absl/algorithm/container.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "lease/membership_lease.h"
#include "protocol/frame.h"
#include "simulation/harness/scenario_steps.h"
#include "simulation/permanent_group_setup.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using NodeIndexes = std::vector<std::size_t>;

constexpr char kKey[] = "key";

class AgedClusterTest : public testing::Test {
 protected:
  explicit AgedClusterTest(std::size_t node_count = 4, std::uint64_t seed = 1)
      : cluster_({.seed = seed,
                  .node_count = node_count,
                  .settings = {{"replace-after", "5s"}},
                  .configure_node = [this](NodeOptions& options) {
                    options.has_ephemeral_directory = starts_without_volume_;
                  }}) {}

  void SetUp() override { StoreKeyInPermanentGroup(cluster_, cluster_.AddClient(), kKey); }

  SimClient& AddClient() {
    ClientOptions options{.timeout = 30s};
    for (const Node* node : cluster_.ListRunningNodes()) {
      options.seeds.push_back(node->context().membership.self().peer.address);
    }
    return cluster_.AddClient(options);
  }

  // Repeats `command` until `field` of its result is true.
  void RepeatCommand(const std::string& command, const NodeIndexes& nodes, const char* field) {
    json arguments;
    for (const std::size_t node : nodes) arguments["nodes"] += cluster_.machine(node).address();
    SimClient& client = AddClient();
    for (const TimePoint deadline = world_.Now() + 3min;; world_.RunFor(50ms)) {
      const Result<json> result = client.Administer(command, arguments);
      if (result && result->at(field) == true) return;
      ASSERT_LT(world_.Now(), deadline) << (result ? result->dump() : result.error().ToString());
    }
  }

  // Returns once the replicas of `node` are rebuilt, and no lease counts it.
  void LoseNode(std::size_t node) {
    const HostId host = cluster_.node(node)->context().membership.self().host;
    cluster_.DestroyNode(node);
    const auto counts_host = [host](const Node* other) {
      return other->context().lease.ListCountedHosts().contains(host);
    };
    ASSERT_TRUE(world_.RunUntil(
        [&] { return absl::c_none_of(cluster_.ListRunningNodes(), counts_host); }, 2min));
  }

  void ExpectHealthyCluster() {
    SimClient& client = AddClient();
    EXPECT_EQ(client.Get(kKey).value_or("failed"), "old");
    const json status = client.Administer("status").value();
    EXPECT_EQ(status["groups_unavailable"], 0) << status["problems"];
    const Result<json> setting = client.Administer("config-set", {{"replace-after", "6s"}});
    EXPECT_TRUE(setting) << setting.error().ToString();
    EXPECT_EQ(client.Administer("verify").value()["ok"], true);
  }

  bool starts_without_volume_ = false;
  SimCluster cluster_;
  SimulatedWorld& world_ = cluster_.world();
};

TEST_F(AgedClusterTest, PowerLossHealsAfterEveryMachineWasReplaced) {
  for (const std::size_t node : {0, 1, 2, 3}) {
    cluster_.AddNode();
    world_.RunFor(5s);
    ASSERT_NO_FATAL_FAILURE(LoseNode(node));
  }
  world_.RunFor(2s);
  ExpectHealthyCluster();
  for (const std::size_t node : {4, 5, 6, 7}) cluster_.machine(node).CutPower();
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(15s);
  ExpectHealthyCluster();
}

TEST_F(AgedClusterTest, DrainOfAStoppedNodeIsCancelledAtTheAddressOfARemovedOne) {
  ASSERT_NO_FATAL_FAILURE(RepeatCommand("node-remove", {3}, "done"));
  cluster_.machine(3).CutPower();
  cluster_.machine(3).disk().Wipe();
  ASSERT_TRUE(cluster_.StartNode(3).ok());
  world_.RunFor(2s);
  ASSERT_NO_FATAL_FAILURE(RepeatCommand("node-drain", {3}, "done"));
  cluster_.machine(3).Crash();
  const Result<json> result = AddClient().Administer(
      "node-drain", {{"nodes", {cluster_.machine(3).address()}}, {"cancel", true}});
  EXPECT_TRUE(result) << result.error().ToString();
}

TEST_F(AgedClusterTest, LeaderChangeDuringALosslessRemovalIsNoLoss) {
  const NodeIndexes removed_nodes = {cluster_.AddNode(), cluster_.AddNode()};
  world_.RunFor(5s);
  ASSERT_NO_FATAL_FAILURE(RepeatCommand("node-remove", removed_nodes, "done"));
  for (const std::size_t node : removed_nodes) cluster_.DestroyNode(node);
  world_.RunFor(10s);
  std::size_t lost_node = 0;
  while (absl::c_linear_search(cluster_.FindReplicaNodes(kKey), lost_node)) ++lost_node;
  cluster_.DestroyNode(lost_node);
  world_.ScheduleAction(500ms,
                        [this] { cluster_.FindLeader(kKey)->replica().TransferLeadership({}); });
  const Result<json> result = AddClient().Administer(
      "node-remove", {{"nodes", {cluster_.machine(lost_node).address()}}, {"dead", true}});
  EXPECT_TRUE(result) << result.error().ToString();
}

TEST_F(AgedClusterTest, NodeThatMissedTheDrainOfItsPeersGetsALease) {
  cluster_.machine(3).Crash();
  for (int count = 0; count < 2; ++count) cluster_.AddNode();
  world_.RunFor(30s);
  ASSERT_NO_FATAL_FAILURE(RepeatCommand("node-drain", {0, 1}, "done"));
  for (const std::size_t node : {0, 1}) cluster_.DestroyNode(node);
  ASSERT_TRUE(cluster_.StartNode(3).ok());
  world_.RunFor(40s);
  EXPECT_TRUE(cluster_.node(3)->context().lease.IsHeld());
}

TEST_F(AgedClusterTest, SurvivorKnowsThatAPairHasStoppedNeedingALease) {
  cluster_.DestroyNode(3);
  const auto needs_lease = [this](std::size_t node) {
    return cluster_.node(node)->context().lease.IsRequired();
  };
  ASSERT_TRUE(world_.RunUntil([&] { return !needs_lease(0) || !needs_lease(1); }, 2min));
  const NodeId id = cluster_.node_id(needs_lease(0) ? 1 : 0);
  cluster_.machine(2).CutPower();
  for (const std::size_t node : {0, 1}) cluster_.DestroyNode(node);
  ASSERT_TRUE(cluster_.StartNode(2).ok());
  EXPECT_EQ(cluster_.node(2)->context().membership.nodes().at(id).lease_quorum.grant_count, 0);
}

TEST_F(AgedClusterTest, NodeCommandSavesARetirementThatGossipHasNotSpread) {
  world_.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    return FrameFault{.drop = DecodeFrame(bytes)->header.type == MessageType::kGossip};
  });
  const GroupRoute route = cluster_.node(0)->context().membership.groups().rbegin()->second;
  BucketGroup& group = *cluster_.node(cluster_.FindNodeIndex(route.leader).value_or(0))
                            ->context()
                            .buckets.FindGroup(route.group);
  group.Retire([](const Status& /*status*/) {});
  ASSERT_TRUE(world_.RunUntil([&] { return group.IsRetired(); }));
  ASSERT_TRUE(AddClient().Administer("node-drain", {{"nodes", {"node0:7000"}}, {"cancel", true}}));
  for (const std::size_t node : {0, 1, 2, 3}) {
    cluster_.machine(node).CutPower();
    ASSERT_TRUE(cluster_.StartNode(node).ok());
    EXPECT_TRUE(cluster_.node(node)->context().membership.IsGroupRetired(route.group)) << node;
  }
}

// A container that restarts without its volume is a new node at a new address.
class ReturningVolumesTest : public AgedClusterTest {
 protected:
  // Returns the value that the volumes serve in place of the empty nodes, which stored "new".
  Result<std::string> ReplaceAndRestoreVolumes(bool uses_writable_layer) {
    NodeIndexes empty_nodes;
    starts_without_volume_ = uses_writable_layer;
    for (const std::size_t node : cluster_.FindReplicaNodes(kKey)) {
      empty_nodes.push_back(cluster_.AddNode());
      cluster_.machine(node).Crash();
      world_.RunFor(40s);
    }
    EXPECT_TRUE(AddClient().Put(kKey, "new").ok());
    const std::string problems = AddClient().Administer("status").value()["problems"].dump();
    EXPECT_EQ(problems.find("node_without_volume") != std::string::npos, uses_writable_layer);
    for (const std::size_t node : empty_nodes) cluster_.DestroyNode(node);
    starts_without_volume_ = false;
    EXPECT_TRUE(cluster_.HealAll().ok());
    world_.RunFor(20s);
    return AddClient().Get(kKey);
  }
};

TEST_F(ReturningVolumesTest, NodesInWritableLayersLoseNoWrite) {
  EXPECT_EQ(ReplaceAndRestoreVolumes(/*uses_writable_layer=*/true), "new");
}

TEST_F(ReturningVolumesTest, NodesOnOtherEmptyVolumesLoseNoWrite) {
  const Result<std::string> value = ReplaceAndRestoreVolumes(/*uses_writable_layer=*/false);
  ASSERT_TRUE(value ? *value == "new" : value.error().code() == StatusCode::kUnavailable);
  EXPECT_KNOWN_BUG("empty-nodes-at-new-addresses-lose-writes", value.has_value());
}

class GradualLossTest : public AgedClusterTest {
 protected:
  GradualLossTest() : AgedClusterTest(6) {}
};

// The checkpoints of the restarted replicas still name the lost hosts.
TEST_F(GradualLossTest, RestartDoesNotCountRebuiltHostsAgain) {
  for (const std::size_t node : {5, 4, 3}) ASSERT_NO_FATAL_FAILURE(LoseNode(node));
  world_.RunFor(2s);
  for (const std::size_t node : {0, 1, 2}) {
    ASSERT_NO_FATAL_FAILURE(RepeatCommand("node-safe-to-stop", {node}, "safe"));
    cluster_.machine(node).Crash();
    ASSERT_TRUE(cluster_.StartNode(node).ok());
    world_.RunFor(2s);
    EXPECT_THAT(cluster_.node(node)->context().lease.ListCountedHosts(), testing::SizeIs(2));
  }
  world_.RunFor(40s);
  ExpectHealthyCluster();
}

using EmptyNodesTest = GradualLossTest;

TEST_F(EmptyNodesTest, HalfOfTheNodesAreRemovedWhileTheOthersHaveNoLease) {
  const NodeIndexes empty_nodes = {3, 4, 5};
  for (const std::size_t node : empty_nodes) {
    cluster_.machine(node).CutPower();
    cluster_.machine(node).disk().Wipe();
  }
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(40s);
  ASSERT_FALSE(cluster_.node(0)->context().lease.IsHeld());
  RepeatCommand("node-remove", empty_nodes, "done");
}

class ShrinkTest : public AgedClusterTest,
                   public testing::WithParamInterface<std::tuple<const char*, std::uint64_t>> {
 protected:
  ShrinkTest() : AgedClusterTest(9, std::get<1>(GetParam())) {}
};

TEST_P(ShrinkTest, NodesStopAndTheOthersRestartWhenTheCommandReturns) {
  const NodeIndexes leaving_nodes = {3, 4, 5, 6, 7, 8};
  ASSERT_NO_FATAL_FAILURE(RepeatCommand(std::get<0>(GetParam()), leaving_nodes, "done"));
  for (const std::size_t node : leaving_nodes) cluster_.DestroyNode(node);
  cluster_.machine(0).Crash();
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(40s);
  ExpectHealthyCluster();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ShrinkTest,
                         testing::Combine(testing::Values("node-drain", "node-remove"),
                                          testing::Range<std::uint64_t>(1, 4)));

}  // namespace
}  // namespace rpstore
