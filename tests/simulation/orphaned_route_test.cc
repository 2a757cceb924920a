// Gossiped routes that outlive every replica of their group.
#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cluster_report/cluster_report.h"
#include "lease/lease_grantor.h"
#include "raft/generation.h"
#include "simulation/harness/sim_cluster.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

class OrphanedRouteTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.Initialize().ok());
    world_.RunFor(30s);
    ASSERT_TRUE(client_.Put("key", "value").ok());
  }

  // Adds a node, and cuts its power when it has won the first election of a new group. The route
  // reaches gossip, and the leader's first entry reaches no disk. Returns the node's index.
  std::size_t InterruptFounding() {
    const std::size_t founder = cluster_.AddNode();
    world_.SetProbeHook([&](SimulatedMachine& machine, std::string_view name) {
      if (&machine != &cluster_.machine(founder) || name != "group.leader_elected") return;
      for (const Replica* replica : cluster_.node(founder)->context().groups.ListReplicas()) {
        if (replica->GetRoute().leader == cluster_.node_id(founder)) route_ = replica->GetRoute();
      }
      world_.network().IsolateMachine(machine);
      machine.CutPower();
    });
    EXPECT_TRUE(world_.RunUntil([&] { return cluster_.node(founder) == nullptr; }));
    world_.SetProbeHook(nullptr);
    cluster_.node(0)->context().membership.PublishGroup(route_);
    // The other two would elect one of themselves.
    std::vector<SimulatedMachine*> followers;
    for (const Peer& member : route_.members) {
      const std::size_t index = cluster_.FindNodeIndex(member.id).value_or(founder);
      if (index != founder) followers.push_back(&cluster_.machine(index));
    }
    world_.network().CutLink(*followers.at(0), *followers.at(1));
    EXPECT_TRUE(
        world_.RunUntil([&] { return world_.GetProbeCount("group.never_started") == 2; }, 60s));
    world_.network().HealLink(*followers[0], *followers[1]);
    return founder;
  }

  void AbortHandoffToGroupThatNeverStarted() {
    cluster_.machine(InterruptFounding()).disk().Wipe();
    cluster_.FindLeader("key")->HandOff(KeyRange::All(), route_, [](const Status& /*status*/) {});
    ASSERT_TRUE(cluster_.HealAll().ok());
    ASSERT_TRUE(world_.RunUntil([&] { return CountNodesWithRoute() == 0; }, 2min));
    world_.RunFor(10s);
    ASSERT_GT(world_.GetProbeCount("handoff.abort_applied"), 0);
    ASSERT_NE(cluster_.FindLeader("key"), nullptr);
  }

  std::size_t CountNodesWithRoute() const {
    return absl::c_count_if(cluster_.ListRunningNodes(), [this](const Node* node) {
      return node->context().membership.groups().contains(route_.group);
    });
  }

  void DestroyAndRemoveNodes(const std::vector<std::size_t>& node_indexes) {
    for (const std::size_t index : node_indexes) cluster_.DestroyNode(index);
    RemoveNodes(node_indexes);
  }

  void RemoveNodes(const std::vector<std::size_t>& node_indexes) {
    json names = json::array();
    for (const std::size_t index : node_indexes) {
      names.push_back(cluster_.machine(index).address());
    }
    for (const NodeId wiped : cluster_.former_node_ids()) {
      names.push_back(fmt::format("{:016x}", ToInteger(wiped)));
    }
    const json arguments = {
        {"nodes", names}, {"dead", true}, {"accept_data_loss", true}, {"powered_off", true}};
    Result<json> removal = client_.Administer("node-remove", arguments);
    // As in the runbook: a node that has just started may not have answered, or be known, yet.
    if (removal ? removal->contains("recovery_waits_for")
                : removal.error().code() == StatusCode::kUnavailable) {
      world_.RunFor(5s);
      removal = client_.Administer("node-remove", arguments);
    }
    ASSERT_TRUE(removal) << removal.error().ToString();
  }

  void ExpectHealthyCluster() {
    ASSERT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
    EXPECT_EQ(CountNodesWithRoute(), 0);
    EXPECT_EQ(client_.Administer("verify").value()["problems"], json::array());
  }

  SimCluster cluster_{{.seed = GetParam(), .node_count = 7, .settings = {}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  GroupRoute route_;
};

TEST_P(OrphanedRouteTest, ForcedRecoveryFinishesAfterAFounderWasWiped) {
  cluster_.machine(InterruptFounding()).disk().Wipe();
  ASSERT_TRUE(cluster_.HealAll().ok());
  std::vector<std::size_t> lost_nodes = cluster_.FindReplicaNodes("key");
  lost_nodes.resize(2);
  DestroyAndRemoveNodes(lost_nodes);
  world_.RunFor(kGrantLifetime);
  EXPECT_EQ(client_.Get("key"), "value");
  world_.RunFor(30s);
  EXPECT_EQ(client_.Administer("repair", {{"accept_data_loss", true}}).value()["error"], "");
  ExpectHealthyCluster();
}

TEST_P(OrphanedRouteTest, RouteOfAWipedFounderIsWithdrawnWithNoOperator) {
  cluster_.machine(InterruptFounding()).disk().Wipe();
  ASSERT_TRUE(cluster_.HealAll().ok());
  ExpectHealthyCluster();
  EXPECT_GT(world_.GetProbeCount("lifecycle.route_withdrawn"), 0);
}

TEST_P(OrphanedRouteTest, AbortedHandoffToAGroupThatNeverStartedLosesNothing) {
  ASSERT_NO_FATAL_FAILURE(AbortHandoffToGroupThatNeverStarted());
  ASSERT_EQ(cluster_.FindLeader("key")->ListOpenHandoffs().size(), 1);
  EXPECT_EQ(client_.Get("key"), "value");
  EXPECT_TRUE(client_.Put("key", "new").ok());
  EXPECT_EQ(client_.Administer("repair", {{"accept_data_loss", true}}).value()["error"], "");
  EXPECT_TRUE(cluster_.FindLeader("key")->ListOpenHandoffs().empty());
  EXPECT_EQ(client_.Get("key"), "new");
  ExpectHealthyCluster();
}

TEST_P(OrphanedRouteTest, AbortedHandoffToAGroupThatNeverStartedEndsWithNoOperator) {
  ASSERT_NO_FATAL_FAILURE(AbortHandoffToGroupThatNeverStarted());
  world_.RunFor(70s);
  EXPECT_TRUE(cluster_.FindLeader("key")->ListOpenHandoffs().empty());
  EXPECT_EQ(client_.Get("key"), "value");
  ExpectHealthyCluster();
}

TEST_P(OrphanedRouteTest, AbortedHandoffStaysOpenWhileSilentNodesMayHoldItsTarget) {
  ASSERT_NO_FATAL_FAILURE(AbortHandoffToGroupThatNeverStarted());
  const std::vector<std::size_t> replicas = cluster_.FindReplicaNodes("key");
  std::size_t crashed_count = 0;
  for (std::size_t index = 0; crashed_count < 3; ++index) {
    if (absl::c_linear_search(replicas, index)) continue;
    cluster_.machine(index).Crash();
    ++crashed_count;
  }
  world_.RunFor(70s);
  EXPECT_EQ(cluster_.FindLeader("key")->ListOpenHandoffs().size(), 1);
}

TEST_P(OrphanedRouteTest, RouteStaysWhileTheFounderMayReturn) {
  InterruptFounding();
  world_.RunFor(60s);
  EXPECT_EQ(CountNodesWithRoute(), 7);
  ASSERT_TRUE(cluster_.HealAll().ok());
  ExpectHealthyCluster();
  EXPECT_EQ(world_.GetProbeCount("group.never_started"), 3);
}

TEST_P(OrphanedRouteTest, GroupWithAReplicaPublishesItsWithdrawnRouteAgain) {
  route_ = cluster_.FindLeader("key")->replica().GetRoute();
  for (int round = 0; round < 3; ++round) {
    cluster_.node(round)->context().membership.WithdrawGroup(route_);
    EXPECT_LT(CountNodesWithRoute(), 7);
    world_.RunFor(3s);
    EXPECT_EQ(CountNodesWithRoute(), 7);
  }
  EXPECT_EQ(client_.Get("key"), "value");
}

TEST_P(OrphanedRouteTest, RangeThatLostEveryReplicaIsListedUntilItIsRepaired) {
  route_ = cluster_.FindLeader("key")->replica().GetRoute();
  DestroyAndRemoveNodes(cluster_.FindReplicaNodes("key"));
  world_.RunFor(60s);
  EXPECT_EQ(client_.Administer("status").value()["unavailable_ranges"].size(), 1);
  EXPECT_EQ(client_.Get("key").error().code(), StatusCode::kUnavailable);

  const json repair = client_.Administer("repair", {{"accept_data_loss", true}}).value();
  EXPECT_NE(repair["changes"].dump().find("created an empty bucket"), std::string::npos) << repair;
  ExpectHealthyCluster();
  EXPECT_TRUE(client_.Insert("key", "restored").ok());
}

TEST_P(OrphanedRouteTest, RemovedGroupThatRestartsCutOffServesNothing) {
  SimClient& stale_client = cluster_.AddClient();
  ASSERT_EQ(stale_client.Get("key"), "value");
  const std::vector<std::size_t> members = cluster_.FindReplicaNodes("key");
  std::vector<SimulatedMachine*> cut_off = {&stale_client.machine()};
  for (const std::size_t index : members) {
    cut_off.push_back(&cluster_.machine(index));
    const bool keeps_witness = GetParam() % 2 == 0;
    keeps_witness ? cut_off.back()->Crash() : cut_off.back()->CutPower();
  }
  RemoveNodes(members);
  world_.RunFor(60s);
  ASSERT_EQ(client_.Administer("repair", {{"accept_data_loss", true}}).value()["error"], "");
  ASSERT_TRUE(client_.Put("key", "new").ok());

  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    if (absl::c_linear_search(members, index)) continue;
    for (const auto* machine : cut_off) world_.network().CutLink(*machine, cluster_.machine(index));
  }
  for (const std::size_t index : members) ASSERT_TRUE(cluster_.StartNode(index).ok());
  world_.RunFor(10s);
  EXPECT_EQ(stale_client.Get("key").value_or("failed"), "failed");
  EXPECT_FALSE(stale_client.Put("key", "lost").ok());
  EXPECT_GT(world_.GetProbeCount("lifecycle.restart_unconfirmed"), 0);
}

TEST_P(OrphanedRouteTest, RepairRecreatesNoRangeOfAStoppedGroupThatGossipForgot) {
  const std::vector<std::size_t> members = cluster_.FindReplicaNodes("key");
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    for (const auto& [group, route] :
         std::map(cluster_.node(index)->context().membership.groups())) {
      const auto is_stopping = [&](const Peer& peer) {
        return absl::c_linear_search(members, *cluster_.FindNodeIndex(peer.id));
      };
      // An empty group with one running replica would make `repair` wait for that reason instead.
      if (absl::c_count_if(route.members, is_stopping) != 2) continue;
      cluster_.node(index)->context().groups.DeleteReplica(group, raft::kAllGenerations);
    }
  }
  world_.RunFor(200ms);
  for (std::size_t index = 0; index < cluster_.node_count(); ++index)
    cluster_.machine(index).Crash();
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    if (absl::c_linear_search(members, index)) continue;
    ASSERT_TRUE(cluster_.StartNode(index).ok());
  }
  world_.RunFor(10s);
  const json repair = client_.Administer("repair", {{"accept_data_loss", true}}).value();
  EXPECT_NE(repair["error"].dump().find("do not answer"), std::string::npos) << repair;
  for (const std::size_t member : members) {
    EXPECT_NE(repair["error"].dump().find(cluster_.machine(member).address()), std::string::npos);
  }
  ASSERT_TRUE(cluster_.HealAll().ok());
  EXPECT_EQ(cluster_.AddClient().Get("key"), "value");
}

TEST_P(OrphanedRouteTest, RepairRestoresARangeThatWasCommittedToALostGroup) {
  BucketGroup& source = *cluster_.FindLeader("key");
  const std::vector<Peer> source_members = source.replica().GetRoute().members;
  for (const auto& [group, route] : cluster_.node(0)->context().membership.groups()) {
    const auto is_shared = [&](const Peer& peer) {
      return absl::c_linear_search(source_members, peer);
    };
    if (absl::c_count_if(route.members, is_shared) < 2) route_ = route;
  }
  std::vector<std::size_t> lost_nodes;
  for (const Peer& member : route_.members)
    lost_nodes.push_back(*cluster_.FindNodeIndex(member.id));
  world_.SetProbeHook([&](SimulatedMachine& /*machine*/, std::string_view name) {
    if (name != "handoff.decision_proposed") return;
    for (const std::size_t index : lost_nodes) cluster_.DestroyNode(index);
  });
  source.HandOff(KeyRange::All(), route_, [](const Status& /*status*/) {});
  world_.RunFor(1s);
  world_.SetProbeHook(nullptr);
  DestroyAndRemoveNodes(lost_nodes);
  world_.RunFor(60s);

  const json repair = client_.Administer("repair", {{"accept_data_loss", true}}).value();
  EXPECT_EQ(repair["error"], "");
  EXPECT_NE(repair["changes"].dump().find("abandoned its handoff"), std::string::npos) << repair;
  EXPECT_GT(world_.GetProbeCount("recovery.copy_withheld"), 0);
  EXPECT_EQ(client_.Get("key"), "value");
  world_.RunFor(1s);
  ExpectHealthyCluster();
}

INSTANTIATE_TEST_SUITE_P(, OrphanedRouteTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace rpstore
