// Forced recovery of a group whose only running replica is not one of its current voters.
#include "simulation/survivor_fixture.h"

namespace rpstore {
namespace {

class LeftoverReplicaTest : public SurvivorFixture {
 protected:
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
