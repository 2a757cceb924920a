// Forced recovery of a group whose only running replica is not one of its current voters.
#include <absl/algorithm/container.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "server/survey/cluster_survey.h"
#include "simulation/permanent_group_setup.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr const char* kKey = "key";

// The parameter is the seed.
class LeftoverReplicaTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, kKey));
    group_ = cluster_.FindLeader(kKey)->replica().group();
    members_ = cluster_.FindReplicaNodes(kKey);
    for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
      if (!absl::c_linear_search(members_, node)) others_.push_back(node);
    }
  }

  Replica* FindReplica(std::size_t node) {
    return cluster_.node(node)->context().groups.FindReplica(group_);
  }

  void StartReplacement(std::size_t member, std::size_t successor) {
    const Peer peer = cluster_.node(successor)->context().membership.self().peer;
    const std::uint64_t swap_count = world_.GetProbeCount("group.swap_proposed");
    Replica& leader = cluster_.FindLeader(kKey)->replica();
    ASSERT_EQ(leader.ReplaceMember(cluster_.node_id(member), peer).ToString(), "ok");
    ASSERT_TRUE(
        world_.RunUntil([&] { return world_.GetProbeCount("group.swap_proposed") > swap_count; }));
  }

  // Leaves `successor` stopped, and a learner in its own log.
  void ReplaceWithStoppedLearner(std::size_t member, std::size_t successor) {
    StartReplacement(member, successor);
    cluster_.machine(successor).Crash();
    world_.RunFor(1s);
  }

  // Returns the id that the node had.
  NodeId WipeNode(std::size_t node) {
    const NodeId id = cluster_.node_id(node);
    cluster_.machine(node).CutPower();
    cluster_.machine(node).disk().Wipe();
    return id;
  }

  Result<json> RemoveDead(const std::vector<std::size_t>& nodes,
                          const std::vector<NodeId>& wiped_ids = {}) {
    json arguments = {{"dead", true}, {"accept_data_loss", true}};
    for (const NodeId id : wiped_ids) arguments["nodes"] += FormatHexId(id);
    for (const std::size_t node : nodes) arguments["nodes"] += FormatHexId(cluster_.node_id(node));
    return client_.Administer("node-remove", arguments);
  }

  json Repair() { return client_.Administer("repair", {{"accept_data_loss", true}}).value(); }

  // Runs step 4 of the runbook for `members_[0]` and `members_[1]`, while `current_members` run
  // with empty directories. Then restores their disks, and repeats the step.
  void RecoverAroundEmptyStart(const std::vector<std::size_t>& current_members) {
    ASSERT_TRUE(client_.Put(kKey, "new").ok());
    world_.RunFor(5s);
    cluster_.DestroyNode(members_[0]);
    cluster_.DestroyNode(members_[1]);
    std::map<std::size_t, DiskImage> images;
    for (const std::size_t node : current_members) {
      cluster_.machine(node).CutPower();
      images.emplace(node, cluster_.machine(node).disk().CopyImage());
      cluster_.machine(node).disk().Wipe();
    }
    ASSERT_TRUE(cluster_.HealAll().ok());
    world_.RunFor(10s);
    ASSERT_EQ(RemoveDead({members_[0], members_[1]}).value()["recovery_waits_for"].size(),
              current_members.size());
    world_.RunFor(30s);
    json addresses;
    for (const std::size_t node : current_members) addresses += cluster_.machine(node).address();
    for (int round = 0; round < 30; ++round) {
      std::ignore = client_.Administer("node-remove", {{"nodes", addresses}});
      world_.RunFor(1s);
    }
    for (const auto& [node, image] : images) {
      cluster_.machine(node).CutPower();
      cluster_.machine(node).disk().RestoreImage(image);
    }
    ASSERT_TRUE(cluster_.HealAll().ok());
    world_.RunFor(20s);
    ASSERT_TRUE(RemoveDead({members_[0], members_[1]}));
    world_.RunFor(60s);
  }

  SimCluster cluster_{{.seed = GetParam(), .node_count = 9, .settings = {{"replace-after", "1h"}}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  GroupId group_{};
  std::vector<std::size_t> members_;  // The leader is first.
  std::vector<std::size_t> others_;
};

TEST_P(LeftoverReplicaTest, FormerMemberDoesNotSupersedeAVoterWhoseDiskMayReturn) {
  cluster_.machine(members_[2]).Crash();
  StartReplacement(members_[2], others_[0]);
  world_.RunFor(1s);
  RecoverAroundEmptyStart({others_[0]});
  EXPECT_EQ(cluster_.AddClient().Get(kKey).value_or("failed"), "new");
}

TEST_P(LeftoverReplicaTest, FormerMemberDoesNotSupersedeAQuorumWhoseDisksMayReturn) {
  cluster_.machine(members_[2]).Crash();
  StartReplacement(members_[2], others_[0]);
  world_.RunFor(1s);
  StartReplacement(members_[1], others_[1]);
  world_.RunFor(1s);
  RecoverAroundEmptyStart({others_[0], others_[1]});
  EXPECT_EQ(cluster_.AddClient().Get(kKey).value_or("failed"), "new");
}

TEST_P(LeftoverReplicaTest, RunbookEndsIfTheLearnerMissedASecondReplacement) {
  ReplaceWithStoppedLearner(members_[2], others_[0]);
  StartReplacement(members_[1], others_[1]);
  world_.RunFor(2s);
  const std::vector<std::size_t> lost_nodes = {members_[0], others_[1]};
  for (const std::size_t node : lost_nodes) cluster_.DestroyNode(node);
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(20s);
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_TRUE(RemoveDead(lost_nodes));
    world_.RunFor(60s);
  }
  EXPECT_EQ(Repair()["error"], "");
  EXPECT_EQ(client_.Get(kKey).value_or("failed"), "old");
}

TEST_P(LeftoverReplicaTest, RepeatedRemovalNeedsToNameOnlyTheAwaitedVoter) {
  world_.RunFor(1s);  // The record reaches the disk of the slower follower.
  cluster_.machine(members_[2]).Crash();
  StartReplacement(members_[2], others_[0]);
  world_.RunFor(6s);
  cluster_.DestroyNode(members_[0]);
  cluster_.DestroyNode(members_[1]);
  const NodeId wiped_id = WipeNode(others_[0]);
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(10s);
  ASSERT_EQ(RemoveDead({members_[0], members_[1]}).value()["recovery_waits_for"].size(), 1);
  world_.RunFor(10s);
  EXPECT_FALSE(RemoveDead({}, {wiped_id}).value().contains("recovery_waits_for"));
  world_.RunFor(90s);
  Repair();
  EXPECT_EQ(cluster_.AddClient().Get(kKey).value_or("failed"), "old");
}

TEST_P(LeftoverReplicaTest, RepeatedRemovalFindsTheLearnerAfterAllNodesRestarted) {
  ReplaceWithStoppedLearner(members_[2], others_[0]);
  world_.RunFor(3s);
  cluster_.DestroyNode(members_[0]);
  const NodeId wiped_id = WipeNode(members_[1]);
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) cluster_.machine(node).Crash();
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(20s);
  ASSERT_TRUE(RemoveDead({members_[0]}));
  world_.RunFor(10s);
  EXPECT_FALSE(RemoveDead({members_[0]}, {wiped_id}).value().contains("recovery_waits_for"));
  world_.RunFor(60s);
  Repair();
  EXPECT_EQ(cluster_.AddClient().Get(kKey).value_or("failed"), "old");
}

INSTANTIATE_TEST_SUITE_P(Seeds, LeftoverReplicaTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace rpstore
