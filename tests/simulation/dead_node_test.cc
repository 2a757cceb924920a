// Nodes that run again after `node remove --dead`, and disks that are rolled back during it.

#include <absl/algorithm/container.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "raft/generation.h"
#include "simulation/permanent_group_setup.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr char kKey[] = "key";

// The parameter is the number of nodes.
class DeadNodeTest : public testing::TestWithParam<std::size_t> {
 protected:
  explicit DeadNodeTest(bool uses_lease = true)
      : cluster_({.node_count = GetParam(),
                  .settings = {{"replace-after", "1h"}},
                  .configure_node = [uses_lease](NodeOptions& options) {
                    options.uses_membership_lease = uses_lease;
                  }}) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, kKey));
    pair_ = cluster_.FindReplicaNodes(kKey);
    third_ = pair_.at(2);
    pair_.resize(2);
  }

  Result<nlohmann::json> RemoveDead(const std::vector<std::size_t>& nodes, bool accept_data_loss) {
    return RemoveDead(nodes, accept_data_loss, client_);
  }

  Result<nlohmann::json> RemoveDead(const std::vector<std::size_t>& nodes, bool accept_data_loss,
                                    SimClient& client) {
    nlohmann::json arguments = {
        {"dead", true}, {"accept_data_loss", accept_data_loss}, {"powered_off", true}};
    for (const std::size_t node : nodes) arguments["nodes"] += cluster_.machine(node).address();
    return client.Administer("node-remove", arguments);
  }

  void CrashPair() {
    for (const std::size_t node : pair_) cluster_.machine(node).Crash();
  }

  void StartPair() {
    for (const std::size_t node : pair_) ASSERT_TRUE(cluster_.StartNode(node).ok());
  }

  // Leaves the pair and `stale_client_` connected only to each other, and to `client_`.
  void CutPairOff() {
    for (std::size_t other = 0; other < cluster_.node_count(); ++other) {
      if (other == pair_[0] || other == pair_[1]) continue;
      for (SimulatedMachine* machine :
           {&cluster_.machine(pair_[0]), &cluster_.machine(pair_[1]), &stale_client_.machine()}) {
        world_.network().CutLink(*machine, cluster_.machine(other));
      }
    }
  }

  void RecoverWithoutPair() {
    while (cluster_.node_count() < 5) cluster_.AddNode();
    CutPairOff();
    world_.RunFor(10s);
    ASSERT_TRUE(RemoveDead(pair_, /*accept_data_loss=*/true));
    ASSERT_EQ(client_.Put(kKey, "new").ToString(), "ok");
    world_.RunFor(10s);
  }

  void ExpectPairServesNothing() {
    world_.RunFor(10s);
    EXPECT_EQ(stale_client_.Get(kKey).value_or("failed"), "failed");
    EXPECT_FALSE(stale_client_.Put(kKey, "lost").ok());
  }

  SimCluster cluster_;
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  SimClient& stale_client_ = cluster_.AddClient();
  // The members of the group that owns kKey. The pair includes the leader.
  std::vector<std::size_t> pair_;
  std::size_t third_ = 0;
};

TEST_P(DeadNodeTest, RemovedPairThatRestartsCutOffServesNothing) {
  CrashPair();
  RecoverWithoutPair();
  StartPair();
  ExpectPairServesNothing();
  EXPECT_GT(world_.GetProbeCount("lifecycle.restart_unconfirmed"), 0);
  EXPECT_EQ(client_.Get(kKey), "new");
}

TEST_P(DeadNodeTest, RemovalOutlivesTombstoneEvictionAndAPowerLossOfAllNodes) {
  CrashPair();
  RecoverWithoutPair();
  world_.RunFor(3min);
  ASSERT_FALSE(
      cluster_.node(third_)->context().membership.nodes().contains(cluster_.node_id(pair_[0])));
  for (std::uint64_t group = 1; group <= 2100; ++group) {
    cluster_.node(third_)->context().membership.PublishGroupRetired(GroupId{group},
                                                                    raft::kAllGenerations);
  }
  world_.RunFor(10s);
  ASSERT_TRUE(client_.Administer("config-set", {{"replace-after", "2h"}}));  // Saves the views.
  world_.RunFor(10s);
  for (std::size_t node = 0; node < cluster_.node_count(); ++node)
    cluster_.machine(node).CutPower();
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(10s);
  for (const std::size_t node : pair_) {
    EXPECT_GE(cluster_.node(node)->context().membership.self().mode, NodeMode::kDead);
  }
  EXPECT_EQ(client_.Get(kKey), "new");
}

TEST_P(DeadNodeTest, RemovedPairThatRestartsWithinReachServesNothing) {
  CrashPair();
  RecoverWithoutPair();
  world_.network().HealAllLinks();
  const std::uint64_t confirmation_count = world_.GetProbeCount("group.restart_confirmed");
  StartPair();
  world_.RunFor(1s);
  CutPairOff();
  ExpectPairServesNothing();
  EXPECT_EQ(world_.GetProbeCount("group.restart_confirmed"), confirmation_count);
}

class DeadNodeWithoutLeaseTest : public DeadNodeTest {
 protected:
  DeadNodeWithoutLeaseTest() : DeadNodeTest(/*uses_lease=*/false) {}
};

// The operator breaks the command's precondition here: the pair never stops.
TEST_P(DeadNodeWithoutLeaseTest, ClientThatKnowsOfTheRecoveryRefusesTheOldGroup) {
  SimulatedNetwork& network = world_.network();
  for (const std::size_t node : pair_) network.CutLink(client_.machine(), cluster_.machine(node));
  RecoverWithoutPair();
  for (const std::size_t node : pair_) network.HealLink(client_.machine(), cluster_.machine(node));
  ASSERT_TRUE(stale_client_.Get(kKey));
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
    if (node != pair_[0] && node != pair_[1]) cluster_.machine(node).Crash();
  }
  EXPECT_EQ(client_.Get(kKey).value_or("failed"), "failed");
  EXPECT_FALSE(client_.Put(kKey, "lost").ok());
  EXPECT_GT(world_.GetProbeCount("client.fenced_reply_refused"), 0);
}

TEST_P(DeadNodeTest, RemovedPairThatNeverStopsServesNoClient) {
  for (const std::size_t node : pair_) {
    world_.network().CutLink(client_.machine(), cluster_.machine(node));
  }
  RecoverWithoutPair();
  if (GetParam() == 3) {  // The pair is a majority.
    EXPECT_KNOWN_BUG("k2-dead-nodes-keep-acknowledging", !stale_client_.Put(kKey, "lost").ok());
    return;
  }
  ExpectPairServesNothing();
  EXPECT_GT(world_.GetProbeCount("lease.request_refused"), 0);
}

TEST_P(DeadNodeTest, PairResumesWithinTheDefaultTimeoutAfterAllThreeCrash) {
  CrashPair();
  cluster_.machine(third_).Crash();
  StartPair();
  EXPECT_EQ(stale_client_.Put(kKey, "new").ToString(), "ok");
  EXPECT_GT(world_.GetProbeCount("lifecycle.restart_confirmed"), 0);
}

TEST_P(DeadNodeTest, PairRestartsInTurnWhileTheThirdIsCutOff) {
  world_.network().IsolateMachine(cluster_.machine(third_));
  for (const std::size_t node : pair_) {
    cluster_.machine(node).Crash();
    ASSERT_TRUE(cluster_.StartNode(node).ok());
    EXPECT_EQ(stale_client_.Put(kKey, "new").ToString(), "ok");
  }
}

TEST_P(DeadNodeTest, RestartedPairNeedsAThirdHostOrALosslessRemoval) {
  world_.network().IsolateMachine(cluster_.machine(third_));
  CrashPair();
  StartPair();
  EXPECT_EQ(client_.Put(kKey, "new").ok(), GetParam() > 3);
  ASSERT_TRUE(RemoveDead({third_}, /*accept_data_loss=*/false));
  EXPECT_EQ(client_.Put(kKey, "new").ToString(), "ok");
}

TEST_P(DeadNodeTest, RollbackBetweenTheFenceAndTheFirstCommitLosesNothing) {
  // The leader, which will be declared dead, and `rolled_back` hold a write that the third lacks.
  SimulatedMachine& rolled_back = cluster_.machine(pair_[1]);
  const DiskImage old_disk = rolled_back.disk().CopyImage();
  world_.network().IsolateMachine(cluster_.machine(third_));
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  cluster_.DestroyNode(pair_[0]);
  cluster_.machine(third_).Crash();  // Discards the frames that wait for the links.
  ASSERT_TRUE(cluster_.StartNode(third_).ok());
  rolled_back.disk().SetHung(true);  // The survivors cannot elect a leader yet.
  world_.network().HealAllLinks();
  world_.RunFor(5s);

  // Both survivors are verified, so the flag accepts no loss in this group.
  const Result<nlohmann::json> result = RemoveDead({pair_[0]}, /*accept_data_loss=*/true);
  ASSERT_TRUE(result);
  ASSERT_EQ(result->at("affected_ranges"), nlohmann::json::array());
  world_.RunFor(5s);
  ASSERT_GT(world_.GetProbeCount("group.member_fenced"), 0);
  rolled_back.CutPower();
  rolled_back.disk().ClearFaults();
  rolled_back.disk().RestoreImage(old_disk);
  ASSERT_TRUE(cluster_.StartNode(pair_[1]).ok());
  EXPECT_EQ(client_.Get(kKey).value_or("failed"), "failed");

  EXPECT_THAT(RemoveDead({pair_[0]}, /*accept_data_loss=*/false).error().message(),
              testing::HasSubstr("Affected ranges: 1"));
  EXPECT_FALSE(
      RemoveDead({pair_[0]}, /*accept_data_loss=*/true).value()["affected_ranges"].empty());
  EXPECT_EQ(client_.Get(kKey), "old");
}

TEST_P(DeadNodeTest, RouteOfARecoveredGroupSupersedesOneThatItsSurvivorMissed) {
  const std::size_t spare = cluster_.AddNode();  // It keeps the old route in gossip.
  world_.RunFor(1s);
  cluster_.machine(third_).Crash();
  for (int count = 0; count < 200; ++count) ASSERT_TRUE(client_.Put(kKey, "lost").ok());
  Replica& leader = cluster_.FindLeader(kKey)->replica();
  const GroupId group = leader.group();
  ASSERT_TRUE(leader.ReplaceMember(cluster_.node_id(third_), {NodeId{1}, "absent:7000"}).ok());
  world_.RunFor(2s);
  const Membership& membership = cluster_.node(spare)->context().membership;
  ASSERT_GT(membership.groups().at(group).version, 200);
  for (const std::size_t node : pair_) cluster_.DestroyNode(node);
  ASSERT_TRUE(cluster_.StartNode(third_).ok());
  RecoverWithoutPair();

  world_.RunFor(30s);
  const GroupRoute route = cluster_.FindLeader(kKey)->replica().GetRoute();
  EXPECT_EQ(membership.groups().at(group).members, route.members);
  EXPECT_EQ(membership.groups().at(group).leader, route.leader);
  EXPECT_EQ(client_.Administer("status").value()["groups_under_replicated"], 0);
}

class FormerMemberTest : public DeadNodeTest {
 protected:
  // Replaces the second node of the pair while the third member is cut off.
  void ReplaceMemberUnnoticed() {
    world_.network().IsolateMachine(cluster_.machine(third_));
    std::size_t successor = 0;
    while (successor == third_ || absl::c_linear_search(pair_, successor)) ++successor;
    const Peer replacement = cluster_.node(successor)->context().membership.self().peer;
    Replica& leader = cluster_.FindLeader(kKey)->replica();
    ASSERT_TRUE(leader.ReplaceMember(cluster_.node_id(pair_[1]), replacement).ok());
    ASSERT_TRUE(world_.RunUntil([this, group = leader.group()] {
      return cluster_.node(pair_[1])->context().groups.FindReplica(group) == nullptr;
    }));
    pair_[1] = successor;
  }

  // Leaves the only copy of a write on the paused successor. A restart of all reachable nodes
  // erases the route that names the successor from their gossip.
  void ExpectRecoveryToWaitForSuccessor(bool restart_reachable_nodes) {
    const std::vector<std::size_t> lost_nodes = pair_;
    ASSERT_NO_FATAL_FAILURE(ReplaceMemberUnnoticed());
    const std::size_t successor = pair_[1];
    ASSERT_TRUE(client_.Put(kKey, "new").ok());
    for (const std::size_t node : lost_nodes) cluster_.DestroyNode(node);
    cluster_.machine(successor).Pause();
    std::vector<std::size_t> restarted_nodes;
    for (std::size_t node = 0; restart_reachable_nodes && node < cluster_.node_count(); ++node) {
      if (node == successor || absl::c_linear_search(lost_nodes, node)) continue;
      cluster_.machine(node).Crash();
      restarted_nodes.push_back(node);
    }
    world_.RunFor(1s);
    for (const std::size_t node : restarted_nodes) ASSERT_TRUE(cluster_.StartNode(node).ok());
    world_.network().HealAllLinks();
    world_.RunFor(10s);
    EXPECT_TRUE(
        RemoveDead(lost_nodes, /*accept_data_loss=*/true).value().contains("recovery_waits_for"));
    world_.RunFor(20s);
    cluster_.machine(successor).Resume();
    world_.RunFor(20s);
    ASSERT_TRUE(RemoveDead(lost_nodes, /*accept_data_loss=*/true));
    world_.RunFor(20s);
    EXPECT_EQ(client_.Get(kKey).value_or("failed"), "new");
  }
};

TEST_P(FormerMemberTest, DoesNotRecoverTheGroupASecondTime) {
  // The third member is replaced while it is down, so it still takes the pair for its only peers.
  cluster_.machine(third_).Crash();
  ASSERT_TRUE(client_.Administer("config-set", {{"replace-after", "5s"}}));
  ASSERT_TRUE(world_.RunUntil([&] {
    const std::vector<std::size_t> members = cluster_.FindReplicaNodes(kKey);
    return members.size() == 3 && !absl::c_linear_search(members, third_);
  }));
  world_.RunFor(1s);
  ASSERT_THAT(cluster_.FindReplicaNodes(kKey), testing::IsSupersetOf(pair_));
  ASSERT_TRUE(client_.Administer("config-set", {{"replace-after", "1h"}}));
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  world_.RunFor(1s);
  const GroupId group = cluster_.FindLeader(kKey)->replica().group();
  const std::vector<std::size_t> members = cluster_.FindReplicaNodes(kKey);
  for (const std::size_t node : pair_) cluster_.DestroyNode(node);

  // The command waits for a silent node, so the former member runs, but cannot reach the survivor.
  for (const std::size_t member : members) {
    world_.network().CutLink(cluster_.machine(third_), cluster_.machine(member));
  }
  ASSERT_TRUE(cluster_.StartNode(third_).ok());
  world_.RunFor(10s);
  std::size_t coordinator = 0;
  while (coordinator == third_ || absl::c_linear_search(members, coordinator)) ++coordinator;
  SimClient& operator_client =
      cluster_.AddClient({.seeds = {cluster_.machine(coordinator).address()}, .timeout = 30s});
  ASSERT_FALSE(RemoveDead(pair_, /*accept_data_loss=*/true, operator_client)
                   .value()
                   .contains("recovery_waits_for"));
  const NodeContext& former_member = cluster_.node(third_)->context();
  ASSERT_NE(former_member.groups.FindReplica(group), nullptr);
  // It may lead once the recovered group has recruited it, which replaces the last of the pair.
  const auto is_in_pair = [&](const Peer& member) {
    return member.id == cluster_.node_id(pair_[0]) || member.id == cluster_.node_id(pair_[1]);
  };
  EXPECT_FALSE(world_.RunUntil(
      [&] {
        const Replica* replica = former_member.groups.FindReplica(group);
        return replica != nullptr && replica->IsLeader() &&
               absl::c_any_of(replica->GetRoute().members, is_in_pair);
      },
      20s));
  EXPECT_GE(former_member.membership.GetNodeMode(cluster_.node_id(pair_[0])), NodeMode::kDead);
  world_.network().HealAllLinks();
  world_.RunFor(60s);
  EXPECT_EQ(cluster_.AddClient({.seeds = {cluster_.machine(third_).address()}})
                .Get(kKey)
                .value_or("failed"),
            "new");
  EXPECT_EQ(client_.Put(kKey, "newer").ToString(), "ok");
}

TEST_P(FormerMemberTest, IsNotNeededByASurvivorThatMissedItsReplacement) {
  ASSERT_NO_FATAL_FAILURE(ReplaceMemberUnnoticed());
  for (const std::size_t node : pair_) cluster_.DestroyNode(node);
  world_.network().HealAllLinks();
  RecoverWithoutPair();
  EXPECT_GT(world_.GetProbeCount("group.replica_nominated"), 0);
  EXPECT_EQ(cluster_.WaitUntilFullyReplicated().ToString(), "ok");
}

TEST_P(FormerMemberTest, IsNotReplacedByForceWhileItsSuccessorIsOnlySilent) {
  ASSERT_NO_FATAL_FAILURE(ReplaceMemberUnnoticed());
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  cluster_.DestroyNode(pair_[0]);
  cluster_.machine(pair_[1]).Pause();
  world_.network().HealAllLinks();
  world_.RunFor(10s);
  EXPECT_TRUE(
      RemoveDead({pair_[0]}, /*accept_data_loss=*/true).value().contains("recovery_waits_for"));
  world_.RunFor(20s);
  cluster_.machine(pair_[1]).Resume();
  world_.RunFor(20s);
  EXPECT_EQ(world_.GetProbeCount("group.replica_nominated"), 0);
  EXPECT_EQ(client_.Get(kKey).value_or("failed"), "new");
}

TEST_P(FormerMemberTest, IsNotDeclaredDeadByForceWhileItsSuccessorIsOnlySilent) {
  ExpectRecoveryToWaitForSuccessor(/*restart_reachable_nodes=*/false);
}

TEST_P(FormerMemberTest, IsNotDeclaredDeadByForceIfNoReachableNodeKnowsItsSilentSuccessor) {
  ExpectRecoveryToWaitForSuccessor(/*restart_reachable_nodes=*/true);
}

TEST_P(FormerMemberTest, ServesNothingBesideACurrentQuorumThatTheCommandCouldNotSee) {
  cluster_.machine(third_).Crash();
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  ASSERT_TRUE(client_.Administer("config-set", {{"replace-after", "5s"}}));
  world_.RunFor(60s);
  cluster_.DestroyNode(pair_[0]);
  world_.RunFor(60s);
  const GroupId group = cluster_.FindLeader(kKey)->replica().group();
  const std::vector<std::size_t> current = cluster_.FindReplicaNodes(kKey);
  cluster_.DestroyNode(pair_[1]);
  // The other nodes restart behind a partition, which erases the group's route from their gossip.
  for (std::size_t node = 0; node < cluster_.node_count(); ++node) {
    if (absl::c_linear_search(current, node)) continue;
    cluster_.machine(node).Crash();
    for (const std::size_t member : current)
      world_.network().CutLink(cluster_.machine(node), cluster_.machine(member));
  }
  for (std::size_t node = 0; node < cluster_.node_count(); ++node)
    ASSERT_TRUE(cluster_.StartNode(node).ok());
  world_.RunFor(5s);
  SimClient& operator_client =
      cluster_.AddClient({.seeds = {cluster_.machine(third_).address()}, .timeout = 30s});
  EXPECT_TRUE(RemoveDead(pair_, /*accept_data_loss=*/true, operator_client)
                  .value()
                  .contains("recovery_waits_for"));
  GroupHost& groups = cluster_.node(third_)->context().groups;
  ASSERT_NE(groups.FindReplica(group), nullptr);
  EXPECT_FALSE(world_.RunUntil([&] { return groups.FindReplica(group)->IsLeader(); }, 20s));

  world_.network().HealAllLinks();
  EXPECT_TRUE(world_.RunUntil([&] { return groups.FindReplica(group) == nullptr; }));
  EXPECT_EQ(operator_client.Get(kKey).value_or("failed"), "new");
}

INSTANTIATE_TEST_SUITE_P(ClusterSizes, DeadNodeTest, testing::Values(3, 4, 7));
INSTANTIATE_TEST_SUITE_P(ClusterSizes, DeadNodeWithoutLeaseTest, testing::Values(3, 4, 7));
INSTANTIATE_TEST_SUITE_P(ClusterSizes, FormerMemberTest, testing::Values(7, 9));

}  // namespace
}  // namespace rpstore
