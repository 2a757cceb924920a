// `rpstore upgrade finalize`, and the cluster version in nodes and groups.

#include <absl/algorithm/container.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cluster_report/cluster_report.h"
#include "node_context/data_directory.h"
#include "placement/topology.h"
#include "simulation/harness/route_load.h"
#include "simulation/harness/scenario_steps.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

constexpr ClusterVersion kOldVersion = kPreviousClusterVersion;

bool IsGateRaised(const Node* node) {
  return node->context().membership.version_gate().IsEnabled(kLatestClusterVersion);
}

UpgradeStage GetStage(const Node* node) {
  return node->context().directory.upgrade_state().GetStage(kLatestClusterVersion);
}

std::set<ClusterVersion> ListLoggedVersions(const SimCluster& cluster) {
  std::set<ClusterVersion> versions;
  for (const Node* node : cluster.ListRunningNodes()) {
    for (const BucketGroup* group : node->context().buckets.groups()) {
      versions.insert(group->GetClusterVersion());
    }
  }
  return versions;
}

void ExpectFinalized(SimCluster& cluster) {
  EXPECT_TRUE(cluster.world().RunUntil([&] {
    return ListLoggedVersions(cluster) == std::set{kLatestClusterVersion} &&
           absl::c_all_of(cluster.ListRunningNodes(), [](const Node* node) {
             return IsGateRaised(node) && GetStage(node) == UpgradeStage::kFinalized;
           });
  }));
}

TEST(NewClusterTest, IsFinalizedWhenInitReturns) {
  SimCluster cluster({.node_count = 5});
  cluster.world().RunFor(3s);
  EXPECT_TRUE(absl::c_none_of(cluster.ListRunningNodes(), IsGateRaised));
  ASSERT_TRUE(cluster.Initialize().ok());
  EXPECT_EQ(cluster.FindLeader("key")->GetClusterVersion(), kLatestClusterVersion);
  const Node* added = cluster.node(cluster.AddNode());
  ASSERT_TRUE(cluster.world().RunUntil(
      [&] { return added->context().membership.cluster_id() != ClusterId{}; }));
  EXPECT_TRUE(IsGateRaised(added));
  ExpectFinalized(cluster);
  EXPECT_EQ(cluster.AddClient().Administer("upgrade-finalize").value()["changed"], false);
}

TEST(NewClusterTest, IsUnfinalizedIfOneNodeIsOld) {
  SimCluster cluster({.node_count = 4});
  const std::size_t old_index = cluster.AddNode(kOldVersion);
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(10s);
  EXPECT_TRUE(absl::c_none_of(cluster.ListRunningNodes(), IsGateRaised));
  EXPECT_EQ(ListLoggedVersions(cluster), std::set{kOldVersion});
  ASSERT_TRUE(cluster.RestartWithVersion(old_index, kLatestClusterVersion).ok());
  EXPECT_EQ(cluster.FinalizeUpgrade().ToString(), "ok");
}

// Five upgraded nodes of a cluster that the previous release created.
class UpgradeTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    ASSERT_TRUE(PutRecords(client_, {.record_count = 300, .value_bytes = 100}).ok());
    world_.RunFor(20s);
    ASSERT_EQ(ListLoggedVersions(cluster_), std::set{kOldVersion});
  }

  void TearDown() override {
    EXPECT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
    EXPECT_EQ(cluster_.CheckReplicasAgree().ToString(), "ok");
    EXPECT_TRUE(client_.Scan());
    EXPECT_TRUE(cluster_.CheckHistory().ok()) << cluster_.CheckHistory().ToString();
  }

  // Runs `action` once, outside every process, directly after the next hit of `probe`.
  void ScheduleAtProbe(const std::string& probe,
                       const std::function<void(SimulatedMachine&)>& action) {
    world_.SetProbeHook(
        [=, this, has_run = false](SimulatedMachine& machine, std::string_view name) mutable {
          if (name != probe || std::exchange(has_run, true)) return;
          world_.ScheduleAction(0s, [action, &machine] { action(machine); });
        });
  }

  SimCluster cluster_{
      {.node_count = 5,
       .settings = {{"bucket-capacity", "4KiB"}, {"placement", "scatter"}, {"replace-after", "5s"}},
       .starts_finalized = false}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient();
};

TEST_F(UpgradeTest, FailsNoRequestDuringHandoffs) {
  RouteLoad load(cluster_, 2000, 4);
  world_.RunFor(2s);
  const std::uint64_t begin_count = world_.GetProbeCount("handoff.begin_proposed");
  ASSERT_TRUE(world_.RunUntil(
      [&] { return world_.GetProbeCount("handoff.begin_proposed") > begin_count; }));
  EXPECT_EQ(cluster_.FinalizeUpgrade().ToString(), "ok");
  for (const Node* node : cluster_.ListRunningNodes()) {
    EXPECT_EQ(GetStage(node), UpgradeStage::kFinalized);
  }
  world_.RunFor(2s);
  load.Stop();
  EXPECT_EQ(load.failed_count(), 0);
  ExpectFinalized(cluster_);
}

TEST_F(UpgradeTest, LoggingTheVersionAbortsAnUndecidedHandoff) {
  BucketGroup& source = *cluster_.FindLeader("key");
  const auto& routes = cluster_.node(0)->context().membership.groups();
  const GroupRoute target = absl::c_find_if(routes, [&](const auto& entry) {
                              return entry.first != source.replica().group();
                            })->second;
  ScheduleAtProbe("upgrade.finalization_requested", [&](SimulatedMachine& /*machine*/) {
    source.HandOff(source.FindBucketAt("key")->range, target, [](const Status& /*status*/) {});
  });
  EXPECT_EQ(cluster_.FinalizeUpgrade().ToString(), "ok");
  EXPECT_GT(world_.GetProbeCount("upgrade.handoff_aborted"), 0);
  EXPECT_EQ(cluster_.MoveBucket("key", target).ToString(), "ok");
}

TEST_F(UpgradeTest, NamesOldAndSilentNodesAndPreparesNone) {
  ASSERT_TRUE(cluster_.RestartWithVersion(3, kOldVersion).ok());
  cluster_.machine(4).Crash();
  const Status status = cluster_.FinalizeUpgrade();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.message(),
              testing::ContainsRegex(R"(upgrade the node\): node \w+ at node3:)"));
  EXPECT_THAT(status.message(), testing::ContainsRegex(R"(--dead\): node \w+ at node4:)"));
  EXPECT_THAT(status.message(), Not(HasSubstr("node0")));
  world_.RunFor(3s);
  for (const Node* node : cluster_.ListRunningNodes()) {
    EXPECT_EQ(GetStage(node), UpgradeStage::kReversible);
  }
}

TEST_F(UpgradeTest, RestartedNodeKeepsTheVersionOfThePreviousRelease) {
  world_.network().IsolateMachine(cluster_.machine(2));
  ASSERT_TRUE(cluster_.RestartWithVersion(2, kLatestClusterVersion).ok());
  EXPECT_EQ(cluster_.node(2)->context().membership.version_gate().version(), kOldVersion);
  ASSERT_TRUE(cluster_.HealAll().ok());
}

TEST_F(UpgradeTest, OldNodeThatReturnsAfterTheUpgradeLearnsThatItIsDead) {
  const std::size_t index = cluster_.AddNode(kOldVersion);
  world_.RunFor(5s);
  const NodeId id = cluster_.node_id(index);
  cluster_.machine(index).Crash();
  world_.RunFor(15s);
  ASSERT_TRUE(client_.Administer("node-remove", {{"nodes", {FormatHexId(id)}}, {"dead", true}}));
  ASSERT_EQ(cluster_.FinalizeUpgrade().ToString(), "ok");
  ASSERT_TRUE(world_.RunUntil(
      [&] {
        return absl::c_none_of(cluster_.ListRunningNodes(), [&](const Node* node) {
          return node->context().membership.nodes().contains(id);
        });
      },
      5min));
  ASSERT_TRUE(cluster_.StartNode(index).ok());
  const Membership& membership = cluster_.node(index)->context().membership;
  EXPECT_TRUE(world_.RunUntil([&] { return membership.GetNodeMode(id) >= NodeMode::kDead; }, 30s));
  cluster_.DestroyNode(index);
}

// No node knows the command, so its refusal shows which release was the last to get it.
TEST_F(UpgradeTest, CommandThatAnOldNodeDoesNotKnowIsRepeatedOnAnUpgradedOne) {
  for (const std::size_t index : {0, 1, 2}) {
    ASSERT_TRUE(cluster_.RestartWithVersion(index, kOldVersion).ok());
    ASSERT_TRUE(cluster_.WaitUntilFullyReplicated().ok());
  }
  ClientOptions options{.seeds = {"node0:7000", "node1:7000", "node2:7000"}};
  const Status status = cluster_.AddClient(options).Administer("later-command").error();
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
  EXPECT_THAT(status.message(), testing::ContainsRegex("node[012]:7000 runs the previous release"));
  options.seeds.emplace_back("node3:7000");
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(cluster_.AddClient(options).Administer("later-command").error().code(),
              StatusCode::kInvalidArgument);
  }
}

TEST_F(UpgradeTest, NewNodeCanGoBack) {
  const std::size_t index = cluster_.AddNode();
  world_.RunFor(20s);
  EXPECT_FALSE(cluster_.node(index)->context().buckets.groups().empty());
  EXPECT_FALSE(IsGateRaised(cluster_.node(index)));
  EXPECT_EQ(cluster_.RestartWithVersion(index, kOldVersion).ToString(), "ok");
}

TEST_F(UpgradeTest, PublishesNothingWhileOneDiskIsFull) {
  cluster_.machine(2).disk().SetFull(true);
  const Status status = cluster_.FinalizeUpgrade();
  EXPECT_THAT(status.message(), testing::ContainsRegex("not saved on node \\w+ at node2:7000 \\("));
  EXPECT_TRUE(absl::c_none_of(cluster_.ListRunningNodes(), IsGateRaised));
  EXPECT_THAT(client_.Administer("status").value()["problems"].dump(),
              HasSubstr("upgrade_interrupted"));
  EXPECT_EQ(cluster_.RestartWithVersion(1, kOldVersion).code(), StatusCode::kInvalidArgument);
  ASSERT_TRUE(cluster_.RestartWithVersion(1, kLatestClusterVersion).ok());
  cluster_.machine(2).disk().SetFull(false);
  EXPECT_EQ(cluster_.FinalizeUpgrade().ToString(), "ok");
  ExpectFinalized(cluster_);
}

TEST_F(UpgradeTest, OldNodeThatJoinsDuringThePreparationStopsTheCommand) {
  cluster_.machine(2).disk().SetLatency(500ms, 500ms);
  ScheduleAtProbe("upgrade.preparation_requested",
                  [this](SimulatedMachine& /*machine*/) { cluster_.AddNode(kOldVersion); });
  EXPECT_THAT(cluster_.FinalizeUpgrade().message(), HasSubstr("node5"));
  EXPECT_TRUE(absl::c_none_of(cluster_.ListRunningNodes(), IsGateRaised));
  ASSERT_TRUE(cluster_.HealAll().ok());
}

TEST_F(UpgradeTest, OldNodeCannotJoinOnceEveryNodeIsPrepared) {
  for (Node* node : cluster_.ListRunningNodes()) {
    node->context().directory.RaiseUpgradeStage(kLatestClusterVersion, UpgradeStage::kPrepared);
  }
  world_.RunFor(2s);
  const std::size_t index = cluster_.AddNode(kOldVersion);
  world_.RunFor(10s);
  EXPECT_FALSE(cluster_.node(0)->context().membership.nodes().contains(cluster_.node_id(index)));
  EXPECT_EQ(cluster_.FinalizeUpgrade().ToString(), "ok");
  ASSERT_TRUE(cluster_.RestartWithVersion(index, kLatestClusterVersion).ok());
  ExpectFinalized(cluster_);
}

// The version is published past the command's check.
TEST_F(UpgradeTest, GroupLogsTheVersionOnlyOnceItsOldMemberIsReplaced) {
  const std::size_t old_index = cluster_.FindReplicaNodes("key").back();
  ASSERT_TRUE(cluster_.RestartWithVersion(old_index, kOldVersion).ok());
  ASSERT_TRUE(cluster_.WaitUntilFullyReplicated().ok());
  world_.RunFor(2s);
  for (Node* node : cluster_.ListRunningNodes()) {
    node->context().membership.PublishClusterVersion(kLatestClusterVersion);
  }
  world_.RunFor(3s);
  EXPECT_EQ(cluster_.FindLeader("key")->GetClusterVersion(), kOldVersion);
  EXPECT_TRUE(client_.Put("key", "value").ok());
  ASSERT_TRUE(world_.RunUntil([&] {
    const BucketGroup* leader = cluster_.FindLeader("key");
    return leader != nullptr && leader->GetClusterVersion() == kLatestClusterVersion;
  }));
  EXPECT_THAT(cluster_.FindReplicaNodes("key"), Not(testing::Contains(old_index)));
  ASSERT_TRUE(cluster_.RestartWithVersion(old_index, kLatestClusterVersion).ok());
  ExpectFinalized(cluster_);
}

TEST_F(UpgradeTest, VersionSurvivesCheckpointsAndPowerLoss) {
  ASSERT_EQ(cluster_.FinalizeUpgrade().ToString(), "ok");
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(PutRecords(client_, {.record_count = 300, .value_bytes = 100}).ok());
  }
  world_.RunFor(10s);
  const GroupId group = cluster_.FindLeader("key")->replica().group();
  const std::size_t index = cluster_.FindReplicaNodes("key").front();
  ASSERT_GT(cluster_.FindLeader("key")->replica().GetStatus().compacted_index, LogIndex{10});
  world_.network().IsolateMachine(cluster_.machine(index));
  cluster_.machine(index).CutPower();
  ASSERT_TRUE(cluster_.StartNode(index).ok());
  EXPECT_TRUE(IsGateRaised(cluster_.node(index)));
  BucketHost& buckets = cluster_.node(index)->context().buckets;
  ASSERT_TRUE(world_.RunUntil([&] { return buckets.FindGroup(group) != nullptr; }));
  EXPECT_EQ(buckets.FindGroup(group)->GetClusterVersion(), kLatestClusterVersion);
  ASSERT_TRUE(cluster_.HealAll().ok());
}

TEST_F(UpgradeTest, ForcedRecoveryFromAReplicaWithoutTheVersionLogsItAgain) {
  const GroupId group = cluster_.FindLeader("key")->replica().group();
  const std::vector<std::size_t> members = cluster_.FindReplicaNodes("key");
  const std::size_t survivor = members.back();
  for (int count = 0; count < 2; ++count) cluster_.AddNode();
  ScheduleAtProbe("upgrade.finalization_requested",
                  [&](SimulatedMachine& /*machine*/) { cluster_.machine(survivor).Crash(); });
  std::ignore = cluster_.FinalizeUpgrade();
  ASSERT_TRUE(world_.RunUntil([&] {
    const BucketGroup* leader = cluster_.FindLeader("key");
    return leader != nullptr && leader->GetClusterVersion() == kLatestClusterVersion;
  }));
  cluster_.DestroyNode(members[0]);
  cluster_.DestroyNode(members[1]);
  ASSERT_TRUE(cluster_.StartNode(survivor).ok());
  world_.RunFor(15s);  // A node that has just started refuses a forced recovery.
  BucketHost& buckets = cluster_.node(survivor)->context().buckets;
  ASSERT_EQ(buckets.FindGroup(group)->GetClusterVersion(), kOldVersion);
  const Result<nlohmann::json> removal =
      cluster_.AddClient({.timeout = 2min})
          .Administer(
              "node-remove",
              {{"nodes",
                {cluster_.machine(members[0]).address(), cluster_.machine(members[1]).address()}},
               {"dead", true},
               {"accept_data_loss", true},
               {"powered_off", true}});
  ASSERT_TRUE(removal) << removal.error().ToString();
  ExpectFinalized(cluster_);
  EXPECT_GT(world_.GetProbeCount("recovery.buckets_withheld"), 0);
}

// After the power loss no gossiped route names the node, so gossip forgets it. A log still names
// it.
TEST_F(UpgradeTest, ForgottenDeadVoterDoesNotCount) {
  const std::size_t lost_index = cluster_.AddNode();
  const NodeId lost_id = cluster_.node_id(lost_index);
  const auto has_replica_with_lost_node = [&](const Node* node) {
    return node != cluster_.node(lost_index) &&
           absl::c_any_of(node->context().groups.ListReplicas(), [&](const Replica* replica) {
             return placement::FindMember(replica->GetRoute().members, lost_id) != nullptr;
           });
  };
  ASSERT_TRUE(world_.RunUntil(
      [&] { return absl::c_any_of(cluster_.ListRunningNodes(), has_replica_with_lost_node); }));
  for (std::size_t index = 0; index < cluster_.node_count(); ++index)
    cluster_.machine(index).CutPower();
  cluster_.machine(lost_index).disk().Wipe();
  ASSERT_TRUE(cluster_.HealAll().ok());
  ASSERT_TRUE(world_.RunUntil([&] {
    return absl::c_none_of(cluster_.ListRunningNodes(), [&](const Node* node) {
      return node->context().membership.nodes().contains(lost_id);
    });
  }));
  ASSERT_THAT(cluster_.FinalizeUpgrade().message(), HasSubstr("replaced by another node"));
  for (Node* node : cluster_.ListRunningNodes()) {
    node->context().membership.PublishNodeMode(lost_id, NodeMode::kDead);
  }
  EXPECT_EQ(cluster_.FinalizeUpgrade().ToString(), "ok");

  // The rebooted members of that group wait for the operator.
  world_.RunFor(15s);
  const Result<nlohmann::json> removal =
      cluster_.AddClient({.timeout = 2min})
          .Administer("node-remove", {{"nodes", {FormatHexId(lost_id)}},
                                      {"dead", true},
                                      {"accept_data_loss", true},
                                      {"powered_off", true}});
  EXPECT_TRUE(removal) << removal.error().ToString();
}

// The parameters are a probe, and whether all nodes lose power there or only the one that hits it.
class InterruptedUpgradeTest : public UpgradeTest,
                               public testing::WithParamInterface<std::tuple<const char*, bool>> {};

TEST_P(InterruptedUpgradeTest, IsCompletedByARepetition) {
  const auto [probe, cuts_all_power] = GetParam();
  RouteLoad load(cluster_, 200, 4);
  ScheduleAtProbe(probe, [this, cuts_all_power = cuts_all_power](SimulatedMachine& machine) {
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      if (cuts_all_power || &cluster_.machine(index) == &machine)
        cluster_.machine(index).CutPower();
    }
  });
  std::ignore = cluster_.FinalizeUpgrade();
  ASSERT_TRUE(world_.RunUntil([&] { return cluster_.HasStoppedNode(); }));
  ASSERT_TRUE(cluster_.HealAll().ok());
  ASSERT_TRUE(cluster_.WaitUntilFullyReplicated().ok());
  // No node uses a new format while another could go back.
  const std::vector<Node*> nodes = cluster_.ListRunningNodes();
  if (absl::c_any_of(nodes, IsGateRaised) ||
      ListLoggedVersions(cluster_) != std::set{kOldVersion}) {
    for (const Node* node : nodes) EXPECT_GE(GetStage(node), UpgradeStage::kPrepared);
  }
  EXPECT_EQ(cluster_.FinalizeUpgrade().ToString(), "ok");
  load.Stop();
  ExpectFinalized(cluster_);
}

INSTANTIATE_TEST_SUITE_P(
    EachStep, InterruptedUpgradeTest,
    testing::Combine(testing::Values("upgrade.preparation_requested", "upgrade.preparation_saved",
                                     "upgrade.finalization_requested", "upgrade.gate_raised",
                                     "upgrade.finalization_saved", "upgrade.version_proposed",
                                     "upgrade.version_applied"),
                     testing::Bool()));

}  // namespace
}  // namespace rpstore
