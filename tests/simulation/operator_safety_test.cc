// Operator commands whose survey gets an outdated or incomplete answer.

#include <gmock/gmock.h>

#include "protocol/frame.h"
#include "rpstore/key_codec.h"
#include "simulation/forced_recovery_fixture.h"
#include "simulation/salvage_helpers.h"
#include "simulation/survivor_fixture.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

TEST_F(ForcedRecoveryTest, RetentionCheckNeedsTheEstimateOfAWithheldRange) {
  const auto time = std::chrono::floor<Timestamp::duration>(client_.machine().GetWallTime() - 48h);
  const std::string key = EncodeKey("R1", time, "id").value();
  ASSERT_TRUE(client_.Put(key, "value").ok());
  world_.RunFor(70s);  // A checkpoint moves the record to a segment file.
  SelectSurvivor(source_);
  DestroyLostNodes();
  world_.network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kListClaims};
  });
  RemoveLostNodes();
  world_.RunFor(60s);
  ASSERT_THAT(client_.Administer("status").value()["unavailable_ranges"].dump(),
              HasSubstr("to confirm"));
  for (std::size_t node = 0; node < cluster_.node_count(); ++node)
    cluster_.machine(node).disk().InjectErrors({".seg", FileOperation::kRead, 0.5});
  for (int attempt = 0; attempt < 30; ++attempt) {
    const Result<json> refused = client_.Administer("config-set", {{"retention", "1d"}});
    ASSERT_THAT(refused ? "ok" : refused.error().message(), HasSubstr("nothing was changed"));
    world_.RunFor(5s);
  }
  world_.network().SetFrameFilter(nullptr);
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(60s);
  EXPECT_EQ(client_.Get(key).value_or("failed"), "value");
}

using ResumedLeaderTest = SurvivorFixture;

TEST_P(ResumedLeaderTest, RangeIsListedIfTheOnlyOtherVoterHasAnOldDisk) {
  SimulatedMachine& old_leader = cluster_.machine(members_[0]);
  SimulatedMachine& follower = cluster_.machine(members_[1]);
  const DiskImage old_disk = follower.disk().CopyImage();
  world_.network().IsolateMachine(old_leader);
  old_leader.Pause();
  ASSERT_TRUE(client_.Put(kKey, "new").ok());
  // No running node remembers the term of that write after these restarts.
  cluster_.DestroyNode(members_[2]);
  follower.CutPower();
  follower.disk().RestoreImage(old_disk);
  for (const std::size_t node : others_) cluster_.machine(node).Crash();
  for (const std::size_t node : others_) ASSERT_TRUE(cluster_.StartNode(node).ok());
  ASSERT_TRUE(cluster_.StartNode(members_[1]).ok());
  world_.RunFor(30s);
  SimClient& operator_client =
      cluster_.AddClient({.seeds = {cluster_.machine(others_[0]).address()}, .timeout = 30s});
  world_.network().HealAllLinks();
  old_leader.Resume();
  const json result = operator_client.Administer("node-remove", MakeRemoval({members_[2]})).value();
  EXPECT_THAT(result["affected_ranges"].dump(), HasSubstr(FormatHexId(group_)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ResumedLeaderTest, testing::Values(1, 2, 3));

// Node 3 has joined and replaced node 2 while that was down. Nodes 0 and 1 are lost, and no frame
// passes between nodes 2 and 3.
class UnknownSuccessorTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, "key"));
    world_.RunFor(1s);
    cluster_.machine(2).Crash();
    cluster_.AddNode();
    world_.RunFor(60s);
    ASSERT_TRUE(client_.Put("key", "new").ok());
    world_.RunFor(1s);
    for (const std::size_t node : {0, 1}) {
      removal_["nodes"] += cluster_.machine(node).address();
      cluster_.DestroyNode(node);
    }
    world_.network().CutLink(cluster_.machine(2), cluster_.machine(3));
    ASSERT_TRUE(cluster_.StartNode(2).ok());
    world_.RunFor(30s);
  }

  Result<json> RemoveLostNodes() {
    return cluster_.AddClient({.seeds = {cluster_.machine(2).address()}, .timeout = 30s})
        .Administer("node-remove", removal_);
  }

  // Repeats the removal once nodes 2 and 3 reach each other.
  std::string HealAndReadKey() {
    world_.network().HealAllLinks();
    world_.RunFor(15s);
    EXPECT_TRUE(RemoveLostNodes());
    world_.RunFor(60s);
    return cluster_.AddClient().Get("key").value_or("failed");
  }

  SimCluster cluster_{{.settings = {{"replace-after", "5s"}}}};
  SimulatedWorld& world_ = cluster_.world();
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
  json removal_ = {{"dead", true}, {"accept_data_loss", true}, {"powered_off", true}};
};

TEST_F(UnknownSuccessorTest, RecoveryWaitsForANodeThatOnlyTheCallerReaches) {
  removal_["running_nodes"] = json::object({{FormatHexId(cluster_.node_id(3)), "node3:7000"}});
  const Result<json> refused = RemoveLostNodes();
  EXPECT_THAT(refused ? "ok" : refused.error().message(), HasSubstr("node3:7000"));
  world_.RunFor(30s);
  EXPECT_EQ(HealAndReadKey(), "new");
}

TEST_F(UnknownSuccessorTest, RecoveryWaitsForANodeThatTheOperatorCounts) {
  removal_["remaining_nodes"] = 2;
  const Result<json> refused = RemoveLostNodes();
  EXPECT_THAT(refused ? "ok" : refused.error().message(), HasSubstr("the cluster knows 1 "));
  EXPECT_EQ(HealAndReadKey(), "new");
}

TEST_F(UnknownSuccessorTest, RecoveryWaitsForANodeThatTheOperatorHasForgotten) {
  removal_["remaining_nodes"] = 1;
  ASSERT_TRUE(RemoveLostNodes());
  removal_["remaining_nodes"] = 2;
  world_.RunFor(30s);
  const std::string value = HealAndReadKey();
  ASSERT_NE(value, "failed");
  EXPECT_KNOWN_BUG("recovery-misses-unknown-node", value == "new");
  const SalvagedDisk survivor(cluster_.machine(2).disk());
  const SalvagedDisk successor(cluster_.machine(3).disk());
  const std::vector<RetainedCopy> copies = cluster_.node(3)->context().groups.ListRetainedCopies();
  ASSERT_THAT(copies, testing::Not(testing::IsEmpty()));
  MergeRecords(client_, successor.GetBackup(copies.front().name), survivor.GetBackup("-base-"));
  EXPECT_EQ(cluster_.AddClient().Get("key"), "new");
}

// Stops node 2 of three, optionally lets a fourth node replace it, and stops the others. Returns
// the frames that node 2 receives from its restart until the reply to a forced recovery.
std::vector<std::string> RecordInputsOfSurvivor(bool has_successor) {
  SimCluster cluster({.settings = {{"replace-after", "5s"}}});
  SimClient& client = cluster.AddClient({.timeout = 30s});
  StoreKeyInPermanentGroup(cluster, client, "key");
  cluster.machine(2).Crash();
  if (has_successor) cluster.AddNode();
  cluster.world().RunFor(60s);
  EXPECT_EQ(cluster.FindReplicaNodes("key").size(), 3);
  EXPECT_EQ(absl::c_linear_search(cluster.FindReplicaNodes("key"), 2), !has_successor);
  for (const std::size_t node : {0, 1}) cluster.DestroyNode(node);
  if (has_successor) cluster.machine(3).Crash();
  std::vector<std::string> inputs;
  cluster.world().network().SetFrameFilter([&](auto& from, auto& to, const Slice& bytes) {
    if (&to != &cluster.machine(2) || &from == &to) return FrameFault();
    const Frame frame = DecodeFrame(bytes).value();
    wire::AdminRequest request;
    const bool is_command = request.ParseFromString(std::string(frame.body.view()));
    request.clear_timeout_ms();  // It depends on the latency of the connection.
    request.clear_caller_time_us();
    inputs.push_back(is_command ? request.SerializeAsString() : std::string(frame.body.view()));
    return FrameFault();
  });
  EXPECT_TRUE(cluster.StartNode(2).ok());
  cluster.world().RunFor(30s);
  std::ignore = cluster.AddClient({.seeds = {cluster.machine(2).address()}, .timeout = 30s})
                    .Administer("node-remove", {{"nodes", {"node0:7000", "node1:7000"}},
                                                {"dead", true},
                                                {"accept_data_loss", true},
                                                {"powered_off", true}});
  cluster.world().network().SetFrameFilter(nullptr);
  return inputs;
}

// Checks the argument in journal/bugs/recovery-misses-unknown-node.md.
TEST(StoppedSuccessorTest, SurvivorReceivesTheSameFramesWhetherOrNotItWasReplaced) {
  const std::vector<std::string> inputs = RecordInputsOfSurvivor(/*has_successor=*/false);
  EXPECT_THAT(inputs, testing::Contains(HasSubstr("node-remove")));
  EXPECT_EQ(RecordInputsOfSurvivor(/*has_successor=*/true), inputs);
}

TEST(UnconfirmedNodeTest, StaysUnconfirmedAtAnotherAddress) {
  SimCluster cluster({});
  ASSERT_TRUE(cluster.Initialize().ok());
  cluster.world().RunFor(10s);
  const std::string previous_id = FormatHexId(cluster.node_id(0));
  cluster.machine(0).CutPower();
  cluster.machine(0).disk().Wipe();
  ASSERT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(30s);
  for (const std::size_t node : {0, 1}) cluster.machine(node).CutPower();
  const DiskImage new_directory = cluster.machine(0).disk().CopyImage();
  cluster.machine(0).disk().RestoreImage(cluster.machine(1).disk().CopyImage());
  cluster.machine(1).disk().RestoreImage(new_directory);
  ASSERT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(30s);
  SimClient& client = cluster.AddClient({.timeout = 30s});
  EXPECT_THAT(client.Administer("status").value()["unconfirmed_nodes"].dump(),
              HasSubstr(cluster.machine(1).address()));
  ASSERT_TRUE(client.Administer("node-remove", {{"nodes", {previous_id}}, {"dead", true}}));
  EXPECT_EQ(client.Administer("status").value()["unconfirmed_nodes"], json::array());
}

// Three nodes remain after two others were declared dead. They restart, but node 2 is lost.
class RemovalAfterRestartTest : public testing::Test {
 protected:
  void LoseNodes(bool dead_nodes_share_host) {
    ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster_, client_, "key"));
    for (int count = 0; count < 2; ++count) {
      const std::size_t node = cluster_.AddNode();
      cluster_.world().RunFor(30s);
      if (dead_nodes_share_host && count == 0) {
        host_ = HostId{ToInteger(cluster_.node_id(node))};
        continue;
      }
      if (dead_nodes_share_host) cluster_.DestroyNode(node - 1);
      cluster_.DestroyNode(node);
      ASSERT_TRUE(RemoveDead(node));
      cluster_.world().RunFor(150s);
    }
    cluster_.DestroyNode(2);
    for (const std::size_t node : {0, 1}) cluster_.machine(node).Crash();
    ASSERT_TRUE(cluster_.HealAll().ok());
    cluster_.world().RunFor(30s);
  }

  Result<json> RemoveDead(std::size_t node, bool accepts_data_loss = false) {
    return client_.Administer("node-remove", {{"nodes", {cluster_.machine(node).address()}},
                                              {"dead", true},
                                              {"accept_data_loss", accepts_data_loss},
                                              {"powered_off", true}});
  }

  HostId host_{};  // Of node 4, unless zero.
  SimCluster cluster_{{.configure_node = [this](NodeOptions& options) {
    if (options.listen_address == "node4:7000") options.host = host_;
  }}};
  SimClient& client_ = cluster_.AddClient({.timeout = 30s});
};

TEST_F(RemovalAfterRestartTest, NeedsNoFlagAfterTheLossOfOneHostWithTwoEventLoops) {
  ASSERT_NO_FATAL_FAILURE(LoseNodes(/*dead_nodes_share_host=*/true));
  const Result<json> removal = RemoveDead(2);
  ASSERT_TRUE(removal) << removal.error().ToString();
  EXPECT_EQ(client_.Get("key"), "old");
}

TEST_F(RemovalAfterRestartTest, NeedsNoFlagAfterTheLossOfTwoHosts) {
  ASSERT_NO_FATAL_FAILURE(LoseNodes(/*dead_nodes_share_host=*/false));
  EXPECT_KNOWN_BUG("plain-dead-needs-flag-after-restart", RemoveDead(2).has_value());
  ASSERT_TRUE(RemoveDead(2, /*accepts_data_loss=*/true));
  EXPECT_EQ(client_.Get("key"), "old");
}

using PostponedRecoveryTest = SurvivorFixture;

TEST_P(PostponedRecoveryTest, SilentNodeThatNeverHeldTheGroupPostponesNothing) {
  world_.RunFor(1s);
  for (const std::size_t index : {0, 1}) cluster_.DestroyNode(members_[index]);
  cluster_.machine(others_[0]).Crash();
  world_.RunFor(20s);
  const json result = RemoveDead({members_[0], members_[1]}).value();
  EXPECT_KNOWN_BUG("k26-silent-node-postpones-recovery", !result.contains("recovery_waits_for"));
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(20s);
  ASSERT_TRUE(RemoveDead({members_[0], members_[1]}));
  world_.RunFor(60s);
  EXPECT_EQ(client_.Get(kKey), "old");
}

TEST_P(PostponedRecoveryTest, LearnerOfALostGroupBecomesItsVoter) {
  ReplaceWithStoppedLearner(members_[2], others_[0]);
  for (const std::size_t node : members_) cluster_.DestroyNode(node);
  world_.RunFor(10s);
  ASSERT_TRUE(RemoveDead(members_).value().contains("recovery_waits_for"));
  ASSERT_TRUE(cluster_.HealAll().ok());
  world_.RunFor(20s);
  ASSERT_TRUE(RemoveDead(members_));
  ASSERT_TRUE(world_.RunUntil(
      [this] { return absl::c_linear_search(cluster_.FindReplicaNodes(kKey), others_[0]); }));
  EXPECT_EQ(client_.Get(kKey), "old");
}

INSTANTIATE_TEST_SUITE_P(Seeds, PostponedRecoveryTest, testing::Values(1));

TEST(ReplacedNodeTest, RepairProceedsOnceItIsDeclaredDeadAfterItsSuccessorHasLeft) {
  SimCluster cluster({.node_count = 7, .settings = {{"replace-after", "1h"}}});
  SimClient& client = cluster.AddClient({.timeout = 60s});
  ASSERT_NO_FATAL_FAILURE(StoreKeyInPermanentGroup(cluster, client, "key"));
  const std::vector<std::size_t> members = cluster.FindReplicaNodes("key");
  for (const std::size_t node : members) cluster.machine(node).CutPower();
  for (const std::size_t node : members) cluster.machine(node).disk().Wipe();
  ASSERT_TRUE(cluster.HealAll().ok());
  cluster.world().RunFor(30s);
  json addresses;
  for (const std::size_t node : members) addresses += cluster.machine(node).address();
  cluster.DestroyNode(members[0]);
  cluster.world().RunFor(30s);
  const json repair_arguments = {{"accept_data_loss", true}};
  const Result<json> refused = client.Administer("repair", repair_arguments);
  ASSERT_THAT(refused ? refused->dump() : refused.error().message(),
              HasSubstr(cluster.machine(members[0]).address()));
  for (int attempt = 0; attempt < 2; ++attempt) {
    ASSERT_TRUE(client.Administer(
        "node-remove",
        {{"nodes", addresses}, {"dead", true}, {"accept_data_loss", true}, {"powered_off", true}}));
    cluster.world().RunFor(60s);
    addresses = json::array({addresses[0]});
  }
  EXPECT_EQ(client.Administer("repair", repair_arguments).value()["ok"], true);
  EXPECT_EQ(client.Put("key", "new").ToString(), "ok");
}

}  // namespace
}  // namespace rpstore
