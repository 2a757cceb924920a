// What `node remove --dead` must not discard, and what the dead nodes must not do afterwards.
#include <gmock/gmock.h>

#include "controller/controller.pb.h"
#include "protocol/frame.h"
#include "raft/generation.h"
#include "simulation/forced_recovery_fixture.h"
#include "simulation/harness/segment_damage.h"
#include "simulation/permanent_group_setup.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

TEST(DamagedSurvivorTest, RemovalOfTheLastIntactCopyNeedsTheFlag) {
  SimCluster cluster({.settings = {{"replace-after", "1h"}}, .configure_node = UseDefaultLimits});
  ASSERT_TRUE(cluster.Initialize().ok());
  SimClient& client = cluster.AddClient();
  std::mt19937_64 random(1);
  std::string value(100'000, '\0');  // Nearly every bit of the file is in its block.
  absl::c_generate(value, [&] { return static_cast<char>(random()); });
  ASSERT_TRUE(client.Put("key", value).ok());
  cluster.world().RunFor(70s);  // A checkpoint moves the record into a segment file.
  const GroupId group = cluster.FindLeader("key")->replica().group();
  for (const std::size_t node : {0, 1, 2}) cluster.machine(node).Crash();
  for (const std::size_t node : {0, 1}) {
    SimulatedDisk& disk = cluster.machine(node).disk();
    FlipBitAndItsParity(disk, disk.ListFiles(".seg").at(0), random() % value.size());
    ASSERT_TRUE(cluster.StartNode(node).ok());
  }
  cluster.world().RunFor(10s);
  ASSERT_FALSE(client.Get("key"));
  cluster.world().RunFor(10s);
  for (const std::size_t node : {0, 1}) {
    const ReplicaStatus status =
        cluster.node(node)->context().groups.FindReplica(group)->GetStatus();
    ASSERT_TRUE(status.verified && status.damaged);
  }

  const Result<json> refusal =
      client.Administer("node-remove", {{"nodes", {cluster.machine(2).address()}}, {"dead", true}});
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message(), testing::HasSubstr("Affected ranges: 1"));
  ASSERT_TRUE(cluster.StartNode(2).ok());
  cluster.world().RunFor(20s);
  EXPECT_EQ(client.Get("key"), value);
}

// Stops the group of "key" and further nodes, declares them dead, and restarts them behind a
// partition. Returns whether they serve the old value.
bool DoDeadNodesServeAgain(std::size_t node_count, std::size_t dead_count) {
  SimCluster cluster({.node_count = node_count, .settings = {{"replace-after", "1h"}}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  StoreKeyInPermanentGroup(cluster, client, "key");
  std::vector<std::size_t> dead_nodes = cluster.FindReplicaNodes("key");
  for (std::size_t node = 0; dead_nodes.size() < dead_count; ++node) {
    if (!absl::c_linear_search(dead_nodes, node)) dead_nodes.push_back(node);
  }
  std::vector<std::string> addresses;
  for (const std::size_t node : dead_nodes) {
    addresses.push_back(cluster.machine(node).address());
    cluster.machine(node).Crash();
  }
  cluster.world().RunFor(10s);
  EXPECT_TRUE(client.Administer(
      "node-remove",
      {{"nodes", addresses}, {"dead", true}, {"accept_data_loss", true}, {"powered_off", true}}));
  for (const std::size_t node : dead_nodes) {
    for (std::size_t other = 0; other < node_count; ++other) {
      if (absl::c_linear_search(dead_nodes, other)) continue;
      cluster.world().network().CutLink(cluster.machine(node), cluster.machine(other));
    }
    EXPECT_TRUE(cluster.StartNode(node).ok());
  }
  cluster.world().RunFor(20s);
  return cluster.AddClient({.seeds = addresses, .timeout = 30s}).Get("key") == "old";
}

TEST(DeadMajorityTest, ThreeOfFiveNodesDoNotConfirmEachOther) {
  EXPECT_FALSE(DoDeadNodesServeAgain(5, 3));
}

TEST(DeadMajorityTest, FourOfSevenNodesDoNotConfirmEachOther) {
  EXPECT_KNOWN_BUG("k1-dead-nodes-revive-group", !DoDeadNodesServeAgain(7, 4));
}

using DeadTargetTest = ForcedRecoveryTest;

// Its members run, and only the source's leader knows that they were declared dead.
TEST_F(DeadTargetTest, SourceDoesNotGiveItsRangeToDeadNodes) {
  world_.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kGossip};
  });
  Membership& membership =
      cluster_.node(*cluster_.FindNodeIndex(source_.leader))->context().membership;
  for (const Peer& member : target_.members) membership.PublishNodeMode(member.id, NodeMode::kDead);
  StartHandoff(target_);
  world_.RunFor(2s);
  EXPECT_EQ(world_.GetProbeCount("handoff.commit_applied"), 0);
  EXPECT_GT(world_.GetProbeCount("handoff.dead_reply_ignored"), 0);
}

using MovedRangeTest = ForcedRecoveryTest;

TEST_F(MovedRangeTest, StatusOmitsTheRangeThatAnOutdatedSurvivorStillLists) {
  LoseHandoffAtSource();
  world_.RunFor(5s);
  EXPECT_EQ(cluster_.AddClient().Administer("status").value()["unavailable_ranges"].dump(), "[]");
}

using RetiredGroupTest = ForcedRecoveryTest;

// Two members of `source_` never stop. The client first returns after that group's range has moved.
TEST_F(RetiredGroupTest, ClientThatNeverSawTheRecoveredGroupRefusesItsDeadMembers) {
  SelectSurvivor(source_);
  const auto is_lost = [&](std::size_t index) {
    return absl::c_any_of(lost_nodes_,
                          [&](const Peer& node) { return node.id == cluster_.node_id(index); });
  };
  SimClient& client = cluster_.AddClient({.timeout = 20s});
  ASSERT_EQ(client.Get("key"), "value");
  SimulatedNetwork& network = world_.network();
  for (const Peer& node : lost_nodes_) {
    for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
      if (!is_lost(index)) network.CutLink(GetMachine(node), cluster_.machine(index));
    }
    for (SimClient* other : {&client, &client_})
      network.CutLink(GetMachine(node), other->machine());
  }
  world_.RunFor(10s);
  RemoveLostNodes();
  WaitForProbe("recovery.range_confirmed");
  ASSERT_EQ(cluster_.MoveBucket("key", target_).ToString(), "ok");
  world_.RunFor(5s);
  Membership& membership =
      cluster_.node(*cluster_.FindNodeIndex(target_.leader))->context().membership;
  for (const auto& [group, route] : std::map(membership.groups())) {
    if (!route.fenced.empty()) membership.PublishGroupRetired(group, raft::kAllGenerations);
  }
  world_.RunFor(5s);
  ASSERT_TRUE(client.Put("key", "new").ok());

  for (const Peer& node : lost_nodes_) network.HealLink(GetMachine(node), client.machine());
  for (std::size_t index = 0; index < cluster_.node_count(); ++index) {
    if (!is_lost(index)) cluster_.machine(index).Crash();
  }
  EXPECT_EQ(client.Get("key").value_or("failed"), "failed");
  EXPECT_GT(world_.GetProbeCount("client.fenced_reply_refused"), 0);
}

using HiddenGroupTest = ForcedRecoveryTest;

TEST_F(HiddenGroupTest, RecoveredSourceWaitsForTheNewerCopyOfALearner) {
  const Peer learner = FindDisjointGroup({source_, target_}).members[0];
  LoseHandoffAtSource();
  ASSERT_TRUE(client_.Put("key", "new").ok());
  Replica& leader = cluster_.FindLeader("key")->replica();
  const LogIndex write_index = leader.GetAppliedIndex();
  ASSERT_TRUE(leader.ReplaceMember(target_.members[0].id, learner).ok());
  const std::size_t learner_index = cluster_.FindNodeIndex(learner.id).value_or(0);
  ASSERT_TRUE(world_.RunUntil([&] {
    const Replica* replica =
        cluster_.node(learner_index)->context().groups.FindReplica(target_.group);
    return replica != nullptr && replica->GetAppliedIndex() >= write_index;
  }));
  lost_nodes_.insert(lost_nodes_.end(), target_.members.begin(), target_.members.end());
  DestroyLostNodes();
  // The learner's recovery is postponed, while the source's proceeds.
  world_.network().SetFrameFilter([&](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    wire::NominationRequest request;
    return FrameFault{.drop = frame && frame->header.type == MessageType::kNominateReplica &&
                              request.ParseFromString(std::string(frame->body.view())) &&
                              GroupId{request.group()} == target_.group};
  });
  RemoveLostNodes();
  world_.network().SetFrameFilter(nullptr);
  world_.RunFor(60s);
  EXPECT_EQ(cluster_.AddClient().Get("key").value_or("failed"), "failed");
  EXPECT_THAT(client_.Administer("status").value()["problems"].dump(),
              testing::HasSubstr("recovery_pending"));
  RemoveLostNodes();
  world_.RunFor(60s);
  EXPECT_EQ(cluster_.AddClient().Get("key").value_or("failed"), "new");
}

}  // namespace
}  // namespace rpstore
