// Drain, remove and safe-to-stop, through nodes whose view of the cluster is incomplete or stale.

#include <absl/algorithm/container.h>
#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "cluster_report/cluster_report.h"
#include "placement/topology.h"
#include "protocol/frame.h"
#include "simulation/harness/sim_cluster.h"
#include "support/known_bug.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;
using Indexes = std::vector<std::size_t>;

class NodeCommandsTest : public testing::Test {
 protected:
  void StartCluster(std::size_t node_count) {
    cluster_.emplace(
        SimClusterOptions{.node_count = node_count, .configure_node = [this](NodeOptions& options) {
                            options.host = hosts_[options.listen_address];
                          }});
    ASSERT_EQ(cluster_->Initialize().ToString(), "ok");
    world().RunFor(40s);
    ASSERT_TRUE(cluster_->AddClient().Put("key", "value").ok());
    ASSERT_EQ(cluster_->WaitUntilFullyReplicated().ToString(), "ok");
  }

  SimulatedWorld& world() { return cluster_->world(); }
  const NodeContext& GetContext(std::size_t index) { return cluster_->node(index)->context(); }
  NodeMode GetOwnMode(std::size_t index) { return GetContext(index).membership.self().mode; }

  // Starts a node that acts as a further event loop of the node at `host_index`.
  std::size_t AddEventLoop(std::size_t host_index) {
    hosts_[fmt::format("node{}:7000", cluster_->node_count())] =
        GetContext(host_index).membership.self().host;
    return cluster_->AddNode();
  }

  SimClient& GetClient(std::size_t seed_index) {
    SimClient*& client = clients_[seed_index];
    if (client != nullptr) return *client;
    client =
        &cluster_->AddClient({.seeds = {cluster_->machine(seed_index).address()}, .timeout = 15s});
    return *client;
  }

  json NameNodes(const Indexes& indexes, json arguments = json::object()) {
    for (const auto index : indexes) arguments["nodes"] += cluster_->machine(index).address();
    return arguments;
  }

  // Returns the result as JSON text, or the error.
  std::string RunCommand(std::size_t seed_index, const char* command, const json& arguments) {
    const Result<json> result = GetClient(seed_index).Administer(command, arguments);
    return result ? result->dump() : result.error().ToString();
  }

  bool RepeatUntilDone(std::size_t seed_index, const char* command, const json& arguments,
                       int max_calls = 120) {
    for (int call = 0; call < max_calls; ++call) {
      const Result<json> result = GetClient(seed_index).Administer(command, arguments);
      if (result && result->at("done") == true) return true;
      world().RunFor(500ms);
    }
    return false;
  }

  Indexes ListNodesWithoutKey() {
    const Indexes members = cluster_->FindReplicaNodes("key");
    Indexes others;
    for (std::size_t index = 0; index < cluster_->node_count(); ++index) {
      if (!absl::c_linear_search(members, index)) others.push_back(index);
    }
    return others;
  }

  void CutOffFromNodes(std::size_t index) {
    for (std::size_t other = 0; other < cluster_->node_count(); ++other) {
      if (other == index) continue;
      world().network().CutLink(cluster_->machine(index), cluster_->machine(other));
    }
  }

  // Returns a node that has restarted without a replica or a peer, and so knows no group.
  std::size_t StartSeedThatKnowsNoGroup() {
    const std::size_t seed = ListNodesWithoutKey().back();
    EXPECT_TRUE(RepeatUntilDone(seed, "node-drain", NameNodes({seed})));
    world().RunFor(30s);
    cluster_->machine(seed).Crash();
    CutOffFromNodes(seed);
    EXPECT_TRUE(cluster_->StartNode(seed).ok());
    world().RunFor(5s);
    EXPECT_TRUE(GetContext(seed).membership.groups().empty());
    return seed;
  }

  void DropFrames(MessageType type) {
    world().network().SetFrameFilter([type](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
      const Result<Frame> frame = DecodeFrame(bytes);
      return FrameFault{.drop = frame && frame->header.type == type};
    });
  }

  std::map<std::string, HostId> hosts_;  // By address. Zero for the first loop of a host.
  std::optional<SimCluster> cluster_;
  std::map<std::size_t, SimClient*> clients_;
};

TEST_F(NodeCommandsTest, NodeThatKnowsNoGroupApprovesNothing) {
  StartCluster(8);
  const std::size_t seed = StartSeedThatKnowsNoGroup();
  const Indexes members = cluster_->FindReplicaNodes("key");
  EXPECT_THAT(RunCommand(seed, "node-safe-to-stop", NameNodes(members)),
              HasSubstr("\"safe\":false"));
  EXPECT_THAT(RunCommand(seed, "node-remove", NameNodes(members, {{"dead", true}})),
              HasSubstr("--accept-data-loss"));
  for (const char* command : {"node-drain", "node-remove", "node-remove"}) {
    EXPECT_THAT(RunCommand(seed, command, NameNodes(members)), testing::StartsWith("unavailable"));
  }
  ASSERT_TRUE(cluster_->HealAll().ok());
  world().RunFor(10s);
  for (const std::size_t index : members) EXPECT_EQ(GetOwnMode(index), NodeMode::kActive);
}

TEST_F(NodeCommandsTest, NodeThatKnowsOnlyEmptyNodesApprovesNothing) {
  StartCluster(4);
  const Indexes first_nodes = {0, 1, 2, 3};
  ASSERT_TRUE(RepeatUntilDone(3, "node-drain", NameNodes({3})));
  world().RunFor(10s);
  cluster_->machine(3).Crash();
  for (int count = 0; count < 3; ++count) cluster_->AddNode();
  world().RunFor(10s);
  ASSERT_TRUE(RepeatUntilDone(4, "node-drain", NameNodes({0, 1, 2}), /*max_calls=*/600));
  world().RunFor(30s);
  // Every node that node 3 knows answers, but it has not heard of the others yet.
  DropFrames(MessageType::kGossip);
  ASSERT_TRUE(cluster_->StartNode(3).ok());
  cluster_->machine(0).Crash();
  ASSERT_EQ(GetContext(3).membership.nodes().size(), first_nodes.size());
  EXPECT_THAT(RunCommand(3, "node-safe-to-stop", NameNodes({0})), HasSubstr("knows other nodes"));
}

TEST_F(NodeCommandsTest, CommandsWorkWhileUnrelatedNodesAreDown) {
  StartCluster(12);
  // Two nodes with no common group, so that every group keeps its quorum.
  const Indexes others = ListNodesWithoutKey();
  const Indexes stopped = {others[0], others[1]};
  ASSERT_TRUE(RepeatUntilDone(others[3], "node-drain", NameNodes({stopped[0]})));
  for (const std::size_t index : stopped) cluster_->DestroyNode(index);
  world().RunFor(10s);
  EXPECT_THAT(RunCommand(others[3], "node-safe-to-stop", NameNodes({stopped[0]})),
              HasSubstr("\"safe\":true"));
  EXPECT_THAT(RunCommand(others[3], "node-remove", NameNodes({stopped[1]}, {{"dead", true}})),
              HasSubstr("\"done\":true"));
  cluster_->DestroyNode(others[4]);
  EXPECT_TRUE(RepeatUntilDone(others[3], "node-remove", NameNodes({stopped[0]})));
}

TEST_F(NodeCommandsTest, PausedEventLoopBelongsToItsRunningHost) {
  StartCluster(5);
  const std::size_t loop = AddEventLoop(4);
  world().RunFor(40s);
  ASSERT_FALSE(GetContext(loop).groups.ListReplicas().empty());
  json arguments = {
      {"nodes", json::array({fmt::format("{:016x}", ToInteger(cluster_->node_id(4)))})},
      {"dead", true}};
  cluster_->machine(loop).Pause();
  EXPECT_THAT(RunCommand(0, "node-remove", arguments), HasSubstr("is up"));
  arguments.erase("dead");
  ASSERT_TRUE(RepeatUntilDone(0, "node-remove", arguments));
  for (const auto& [group, route] : GetContext(0).membership.groups()) {
    EXPECT_EQ(placement::FindMember(route.members, cluster_->node_id(loop)), nullptr);
  }
}

TEST_F(NodeCommandsTest, NewEventLoopInheritsTheModeOfItsHost) {
  StartCluster(5);
  ASSERT_TRUE(RepeatUntilDone(0, "node-remove", NameNodes({4})));
  ASSERT_TRUE(RepeatUntilDone(0, "node-drain", NameNodes({3})));
  const std::size_t removed_loop = AddEventLoop(4);
  const std::size_t drained_loop = AddEventLoop(3);
  const auto has_replica = [&] {
    return !GetContext(removed_loop).groups.ListReplicas().empty() ||
           !GetContext(drained_loop).groups.ListReplicas().empty();
  };
  EXPECT_FALSE(world().RunUntil(has_replica, 60s));
  EXPECT_EQ(GetOwnMode(removed_loop), NodeMode::kRemoved);
  EXPECT_EQ(GetOwnMode(drained_loop), NodeMode::kDraining);
  ASSERT_TRUE(RepeatUntilDone(0, "node-drain", NameNodes({3}, {{"cancel", true}})));
  EXPECT_TRUE(world().RunUntil(has_replica, 120s));
}

TEST_F(NodeCommandsTest, RemovedLearnerDoesNotBecomeAVoter) {
  StartCluster(5);
  const std::size_t learner = ListNodesWithoutKey().back();
  ASSERT_TRUE(RepeatUntilDone(0, "node-drain", NameNodes({learner})));
  world().RunFor(30s);
  // Without gossip and lifecycle rounds in between, the node receives only this replica.
  const Peer peer = GetContext(learner).membership.self().peer;
  for (const Node* node : cluster_->ListRunningNodes()) {
    node->context().membership.PublishNodeMode(peer.id, NodeMode::kActive);
  }
  cluster_->machine(learner).disk().SetLatency(100ms, 100ms);
  const NodeId leaving = cluster_->node_id(cluster_->FindReplicaNodes("key").back());
  ASSERT_TRUE(cluster_->FindLeader("key")->replica().ReplaceMember(leaving, peer).ok());
  const auto is_voter = [&] {
    return absl::c_linear_search(cluster_->FindReplicaNodes("key"), learner);
  };
  ASSERT_TRUE(RepeatUntilDone(0, "node-remove", NameNodes({learner})));
  EXPECT_FALSE(cluster_->FindLeader("key")->replica().GetStatus().changing_members);
  EXPECT_FALSE(world().RunUntil(is_voter, 30s));
}

TEST_F(NodeCommandsTest, CancellationSupersedesADrainThatItsSeedHasMissed) {
  StartCluster(5);
  // Neither the seed's own view nor its clock orders the two commands.
  cluster_->machine(0).JumpWallClock(1h);
  cluster_->machine(1).Crash();
  ASSERT_THAT(RunCommand(0, "node-drain", NameNodes({4})), HasSubstr("\"done\":false"));
  world().RunFor(1s);
  DropFrames(MessageType::kGossip);
  ASSERT_TRUE(cluster_->StartNode(1).ok());
  EXPECT_THAT(RunCommand(1, "node-drain", NameNodes({4}, {{"cancel", true}})),
              HasSubstr("\"done\":true"));
  world().network().SetFrameFilter(nullptr);
  world().RunFor(20s);
  EXPECT_EQ(GetOwnMode(4), NodeMode::kActive);
}

TEST_F(NodeCommandsTest, InterruptedDrainDoesNotOverrideALaterCancellation) {
  StartCluster(5);
  // The drain waits for one node to save the mode.
  world().network().SetFrameFilter([this](auto& from, auto& to, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type == MessageType::kSaveNodeModes &&
                              &from == &cluster_->machine(0) && &to == &cluster_->machine(2)};
  });
  GetClient(0).core().Administer("node-drain", NameNodes({4}).dump(), [](const auto&) {});
  ASSERT_TRUE(world().RunUntil([this] { return GetOwnMode(4) == NodeMode::kDraining; }));
  GetClient(0).machine().Crash();
  EXPECT_THAT(RunCommand(1, "node-drain", NameNodes({4}, {{"cancel", true}})),
              HasSubstr("\"done\":true"));
  world().RunFor(20s);
  EXPECT_EQ(GetOwnMode(4), NodeMode::kActive);
}

// The parameter is a command for node 4. Its caller loses power, and its node, whose clock is
// ahead, is paused while node 1 cancels the drain.
class DelayedCommandTest : public NodeCommandsTest,
                           public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    StartCluster(5);
    ASSERT_TRUE(RepeatUntilDone(0, "node-drain", NameNodes({4})));
    cluster_->machine(0).JumpWallClock(1h);
  }

  // Pauses node 0 while it waits for the reply of node 3 to `awaited_type`.
  void PauseCommandAndCancel(MessageType awaited_type, Duration further_pause) {
    bool is_waiting = false;
    world().network().SetFrameFilter([&](auto& from, auto& to, const Slice& bytes) {
      const MessageType type = DecodeFrame(bytes)->header.type;
      const bool is_awaited =
          type == awaited_type && &from == &cluster_->machine(0) && &to == &cluster_->machine(3);
      is_waiting |= is_awaited;
      return FrameFault{.drop = is_awaited || type == MessageType::kGossip};
    });
    GetClient(0).core().Administer(GetParam(), NameNodes({4}).dump(), [](const auto&) {});
    EXPECT_TRUE(world().RunUntil([&] { return is_waiting; }));
    world().RunFor(100ms);
    cluster_->machine(0).Pause();
    GetClient(0).machine().CutPower();
    EXPECT_THAT(RunCommand(1, "node-drain", NameNodes({4}, {{"cancel", true}})),
                HasSubstr("\"done\":true"));
    world().RunFor(further_pause);
    cluster_->machine(0).Resume();
    world().RunFor(4s);
    world().network().SetFrameFilter(nullptr);
    world().RunFor(20s);
  }
};
INSTANTIATE_TEST_SUITE_P(DrainAndRemoval, DelayedCommandTest,
                         testing::Values("node-drain", "node-remove"));

TEST_P(DelayedCommandTest, YieldsToACancellationDuringItsSurvey) {
  PauseCommandAndCancel(MessageType::kNodeReport, 0s);
  EXPECT_EQ(GetOwnMode(4), NodeMode::kActive);
}

TEST_P(DelayedCommandTest, YieldsToACancellationDuringALongPause) {
  PauseCommandAndCancel(MessageType::kSaveNodeModes, 3s);
  EXPECT_EQ(GetOwnMode(4), NodeMode::kActive);
}

TEST_P(DelayedCommandTest, YieldsToACancellationAfterItsLastRead) {
  PauseCommandAndCancel(MessageType::kSaveNodeModes, 0s);
  EXPECT_KNOWN_BUG("interrupted-command-acts-later", GetOwnMode(4) == NodeMode::kActive);
}

TEST_F(NodeCommandsTest, DelayedDrainOfACallerThatLostPowerDoesNotOverrideACancellation) {
  StartCluster(5);
  cluster_->machine(3).Pause();  // The survey waits for it.
  GetClient(0).core().Administer("node-drain", NameNodes({4}).dump(), [](const auto&) {});
  world().RunFor(100ms);
  cluster_->machine(0).Pause();
  cluster_->machine(3).Resume();
  GetClient(0).machine().CutPower();
  ASSERT_THAT(RunCommand(1, "node-drain", NameNodes({4}, {{"cancel", true}})),
              HasSubstr("\"done\":true"));
  cluster_->machine(0).Resume();
  world().RunFor(20s);
  EXPECT_EQ(GetOwnMode(4), NodeMode::kActive);
}

TEST_F(NodeCommandsTest, PausedRemovalDoesNotDeclareANodeDeadThatHasReturned) {
  StartCluster(6);
  cluster_->machine(5).Crash();
  world().RunFor(20s);
  cluster_->machine(3).Pause();  // The survey waits for it.
  GetClient(0).core().Administer("node-remove", NameNodes({5}, {{"dead", true}}).dump(),
                                 [](const auto&) {});
  world().RunFor(100ms);
  cluster_->machine(0).Pause();
  cluster_->machine(3).Resume();
  GetClient(0).machine().CutPower();
  world().RunFor(4s);
  ASSERT_TRUE(cluster_->StartNode(5).ok());
  world().RunFor(1s);
  cluster_->machine(0).Resume();
  world().RunFor(20s);
  EXPECT_EQ(GetContext(0).membership.GetNodeMode(cluster_->node_id(5)), NodeMode::kActive);
}

TEST_F(NodeCommandsTest, AddressDoesNotNameANodeThatJoinsDuringTheSurvey) {
  StartCluster(6);
  ASSERT_TRUE(RepeatUntilDone(0, "node-drain", NameNodes({4})));
  cluster_->machine(5).CutPower();
  cluster_->machine(5).disk().Wipe();
  world().RunFor(5s);
  cluster_->machine(4).Pause();  // The survey waits for it.
  world().ScheduleAction(100ms, [this] { ASSERT_TRUE(cluster_->StartNode(5).ok()); });
  const json removal = NameNodes({5}, {{"dead", true}});
  EXPECT_THAT(RunCommand(0, "node-remove", removal), HasSubstr("joined during the command"));
  cluster_->machine(4).Resume();
  EXPECT_TRUE(RepeatUntilDone(0, "node-remove", removal));
  world().RunFor(10s);
  ASSERT_NE(cluster_->node(5), nullptr);
  EXPECT_EQ(GetOwnMode(5), NodeMode::kActive);
}

TEST_F(NodeCommandsTest, ListOnlyDrainsNoNode) {
  StartCluster(4);
  EXPECT_THAT(RunCommand(0, "node-remove", NameNodes({3}, {{"list_only", true}})),
              HasSubstr(FormatHexId(cluster_->node_id(3))));
  world().RunFor(5s);
  EXPECT_EQ(GetOwnMode(3), NodeMode::kActive);
}

TEST_F(NodeCommandsTest, ListOnlyPreviewsAForcedRecovery) {
  StartCluster(3);
  for (const std::size_t index : {1, 2}) cluster_->DestroyNode(index);
  world().RunFor(10s);
  json removal = NameNodes(
      {1, 2},
      {{"dead", true}, {"accept_data_loss", true}, {"powered_off", true}, {"list_only", true}});
  const json preview = GetClient(0).Administer("node-remove", removal).value();
  EXPECT_EQ(GetContext(0).membership.GetNodeMode(cluster_->node_id(1)), NodeMode::kActive);
  removal["list_only"] = false;
  const json result = GetClient(0).Administer("node-remove", removal).value();
  EXPECT_EQ(GetContext(0).membership.GetNodeMode(cluster_->node_id(1)), NodeMode::kDead);
  EXPECT_NE(result.at("affected_ranges"), json::array());
  EXPECT_EQ(preview.at("affected_ranges"), result.at("affected_ranges"));
}

TEST_F(NodeCommandsTest, LeaderIsNotSafeToStopWhileItsFollowersCannotReachEachOther) {
  StartCluster(12);
  const Indexes members = cluster_->FindReplicaNodes("key");
  const json leader = NameNodes({members.at(0)});
  ASSERT_THAT(RunCommand(members[0], "node-safe-to-stop", leader), HasSubstr("\"safe\":true"));
  // No group has noticed the cut yet.
  world().network().CutLink(cluster_->machine(members.at(1)), cluster_->machine(members.at(2)));
  EXPECT_THAT(RunCommand(members[0], "node-safe-to-stop", leader), HasSubstr("did not reach"));
}

TEST_F(NodeCommandsTest, CutOffSeedDoesNotAcknowledgeACancellation) {
  StartCluster(5);
  CutOffFromNodes(1);
  EXPECT_THAT(RunCommand(1, "node-drain", NameNodes({4}, {{"cancel", true}})),
              testing::StartsWith("unavailable"));
}

TEST_F(NodeCommandsTest, AcknowledgedRemovalSurvivesAPowerLossOfAllNodes) {
  StartCluster(5);
  ASSERT_TRUE(RepeatUntilDone(0, "node-remove", NameNodes({4})));
  for (std::size_t index = 0; index < 5; ++index) cluster_->machine(index).CutPower();
  cluster_->DestroyNode(0);
  ASSERT_TRUE(cluster_->HealAll().ok());
  world().RunFor(10s);
  EXPECT_EQ(GetOwnMode(4), NodeMode::kRemoved);
}

TEST_F(NodeCommandsTest, ConcurrentDrainsLeaveThreeActiveNodes) {
  StartCluster(4);
  // The second command starts once the first has passed its survey.
  DropFrames(MessageType::kGossip);
  bool has_second_started = false;
  world().ScheduleAction(0s, [&] {
    GetClient(1).machine().runtime().Post([&] {
      has_second_started = true;
      GetClient(1).core().Administer("node-drain", NameNodes({3}).dump(), [](const auto&) {}, {});
    });
  });
  RunCommand(0, "node-drain", NameNodes({2}));
  ASSERT_TRUE(has_second_started);
  world().network().SetFrameFilter(nullptr);
  world().RunFor(10s);
  EXPECT_TRUE(GetOwnMode(2) == NodeMode::kActive || GetOwnMode(3) == NodeMode::kActive);
}

TEST_F(NodeCommandsTest, DrainOfAnEmptyNodeDuringAnotherDrainLeavesThreeActiveNodes) {
  StartCluster(4);
  ASSERT_TRUE(RepeatUntilDone(0, "node-drain", NameNodes({3})));
  ASSERT_TRUE(RepeatUntilDone(0, "node-drain", NameNodes({3}, {{"cancel", true}})));
  RunCommand(0, "node-drain", NameNodes({2}));
  ASSERT_EQ(GetOwnMode(2), NodeMode::kDraining);
  RunCommand(0, "node-drain", NameNodes({3}));
  EXPECT_EQ(GetOwnMode(3), NodeMode::kActive);
}

// Only the surveys pass between the nodes {0, 2} and {1, 3}, as if the partition began after them.
TEST_F(NodeCommandsTest, DrainsOnBothSidesOfAPartitionLeaveThreeActiveNodes) {
  StartCluster(4);
  const std::map<const SimulatedMachine*, int> sides = {{&cluster_->machine(0), 0},
                                                        {&cluster_->machine(1), 1},
                                                        {&cluster_->machine(2), 0},
                                                        {&cluster_->machine(3), 1}};
  world().network().SetFrameFilter([&](auto& from, auto& to, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type != MessageType::kNodeReport &&
                              sides.contains(&from) && sides.contains(&to) &&
                              sides.at(&from) != sides.at(&to)};
  });
  GetClient(1).core().Administer("node-drain", NameNodes({3}).dump(), [](const auto&) {}, {});
  RunCommand(0, "node-drain", NameNodes({2}));
  world().RunFor(15s);
  world().network().SetFrameFilter(nullptr);
  world().RunFor(30s);
  EXPECT_TRUE(GetOwnMode(2) == NodeMode::kActive || GetOwnMode(3) == NodeMode::kActive);
}

// Each seed drains the other, and the nodes 0 and 1 have only the two commands' messages.
TEST_F(NodeCommandsTest, DrainsOfSeedsThatCannotReachEachOtherLeaveThreeActiveNodes) {
  StartCluster(4);
  world().network().SetFrameFilter([&](auto& from, auto& to, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    const auto is_seed = [&](const auto& machine) {
      return &machine == &cluster_->machine(2) || &machine == &cluster_->machine(3);
    };
    return FrameFault{.drop = frame && (frame->header.type == MessageType::kGossip ||
                                        (frame->header.type == MessageType::kSaveNodeModes &&
                                         is_seed(from) && is_seed(to)))};
  });
  GetClient(2).core().Administer("node-drain", NameNodes({3}).dump(), [](const auto&) {}, {});
  RunCommand(3, "node-drain", NameNodes({2}));
  world().RunFor(15s);
  world().network().SetFrameFilter(nullptr);
  world().RunFor(30s);
  EXPECT_TRUE(GetOwnMode(2) == NodeMode::kActive || GetOwnMode(3) == NodeMode::kActive);
}

TEST_F(NodeCommandsTest, HostThatSavesAModeReportsOtherDrains) {
  StartCluster(5);
  world().network().SetFrameFilter([](auto& /*from*/, auto& /*to*/, const Slice& bytes) {
    const Result<Frame> frame = DecodeFrame(bytes);
    return FrameFault{.drop = frame && frame->header.type != MessageType::kSaveNodeModes};
  });
  GetContext(1).membership.PublishNodeMode(cluster_->node_id(3), NodeMode::kDraining);
  Membership& membership = GetContext(0).membership;
  membership.PublishNodeMode(cluster_->node_id(2), NodeMode::kDraining);
  membership.ReplicateNodeModes({cluster_->node_id(2)}, {cluster_->node_id(1)},
                                [](const auto& /*hosts*/) {});
  world().RunFor(1s);
  EXPECT_EQ(membership.GetNodeMode(cluster_->node_id(3)), NodeMode::kDraining);
}

TEST_F(NodeCommandsTest, DrainsOfTheOtherSideOfAPartitionLeaveThreeActiveNodes) {
  StartCluster(6);
  for (const std::size_t first : {0, 1, 2}) {
    for (const std::size_t second : {3, 4, 5})
      world().network().CutLink(cluster_->machine(first), cluster_->machine(second));
  }
  RunCommand(0, "node-drain", NameNodes({3, 4, 5}));
  RunCommand(3, "node-drain", NameNodes({0, 1, 2}));
  world().network().HealAllLinks();
  world().RunFor(30s);
  std::size_t active_count = 0;
  for (std::size_t node = 0; node < 6; ++node)
    active_count += GetOwnMode(node) == NodeMode::kActive;
  EXPECT_GE(active_count, 3);
}

}  // namespace
}  // namespace rpstore
