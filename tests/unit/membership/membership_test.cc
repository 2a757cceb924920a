#include "membership/membership.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "raft/generation.h"
#include "simulated_runtime/world.h"
#include "support/publish_setting.h"

namespace rpstore {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId kClusterId{77};

std::size_t CountUpNodes(const Membership& membership) {
  return std::count_if(membership.nodes().begin(), membership.nodes().end(),
                       [](const auto& entry) { return entry.second.up; });
}

class MembershipTest : public testing::Test {
 protected:
  MembershipTest() { spdlog::set_level(spdlog::level::err); }

  // A zero `id` draws a new one.
  void StartNode(std::size_t index, const std::vector<std::size_t>& seeds, NodeId id = {}) {
    SimulatedMachine& machine = world_.machine(index);
    Runtime& runtime = machine.StartProcess();
    if (id == NodeId{}) id = NodeId{world_.random()()};
    MembershipOptions options{.self = {.peer = {id, machine.address()}}, .directory = "/data"};
    for (const std::size_t seed : seeds) {
      options.join_addresses.push_back(fmt::format("machine{}:7000", seed));
    }
    Metrics& metrics = machine.Own(std::make_unique<Metrics>());
    Transport& transport = machine.Own(Transport::Create(runtime, {.self = id}));
    RP_CHECK(transport.Listen(machine.address()).ok());
    nodes_[index] = &machine.Own(Membership::Start(runtime, transport, metrics, options).value());
    ids_[index] = id;
  }

  void AddNodes(std::size_t count, const std::vector<std::size_t>& seeds = {0}) {
    for (; count > 0; --count) StartNode(world_.AddMachine().index(), seeds);
  }

  void StartCluster(std::size_t node_count) {
    AddNodes(node_count);
    nodes_[0]->PublishClusterId(kClusterId, [](const Status& /*status*/) {});
    ASSERT_TRUE(WaitUntilUpCount(node_count, 10s));
    world_.RunFor(6s);
  }

  // Waits until `condition` holds on every running node.
  bool WaitUntilAll(absl::FunctionRef<bool(const Membership&)> condition, Duration timeout) {
    const auto holds = [&](const auto& entry) {
      return !world_.machine(entry.first).IsRunning() || condition(*entry.second);
    };
    for (const TimePoint deadline = world_.Now() + timeout; world_.Now() < deadline;) {
      world_.RunFor(50ms);
      if (std::all_of(nodes_.begin(), nodes_.end(), holds)) return true;
    }
    return false;
  }

  bool WaitUntilUpCount(std::size_t count, Duration timeout) {
    return WaitUntilAll([count](const auto& node) { return CountUpNodes(node) == count; }, timeout);
  }

  SimulatedWorld world_{/*seed=*/1};
  std::map<std::size_t, Membership*> nodes_;
  std::map<std::size_t, NodeId> ids_;
};

TEST_F(MembershipTest, NodesWithDifferentAndLateSeedsConverge) {
  AddNodes(4, {0, 12});
  AddNodes(4, {4});
  AddNodes(4, {5, 12});
  world_.RunFor(10s);
  EXPECT_EQ(nodes_[0]->nodes().size(), 4);
  AddNodes(1, {});
  EXPECT_TRUE(WaitUntilUpCount(13, 5s));
}

TEST_F(MembershipTest, LargeClusterSpreadsChangesQuicklyAndIdlesCheaply) {
  constexpr std::size_t kNodeCount = 300;
  StartCluster(kNodeCount);
  for (std::size_t index = 0; index < 2 * kNodeCount; ++index) {
    Membership& node = *nodes_[index / 2];
    node.PublishGroup({GroupId{index + 1}, 1, {node.self().peer}, node.self().peer.id, Term{1}});
    node.PublishPageBound(fmt::format("key{}", index), true);
    node.PublishLoad({.disk_bytes = 5});
  }
  ASSERT_TRUE(WaitUntilAll(
      [](const Membership& node) {
        return node.groups().size() == 2 * kNodeCount &&
               node.page_bounds().size() == 2 * kNodeCount + 1;
      },
      2s));
  world_.RunFor(2s);

  const std::uint64_t frames_before = world_.network().sent_frame_count();
  const std::uint64_t bytes_before = world_.network().sent_bytes();
  world_.RunFor(30s);
  EXPECT_LE((world_.network().sent_frame_count() - frames_before) / (30 * kNodeCount), 8);
  EXPECT_LE((world_.network().sent_bytes() - bytes_before) / (30 * kNodeCount), 8000);
  EXPECT_EQ(world_.GetProbeCount("membership.suspected"), 0);
  for (const auto& [id, node] : nodes_[7]->nodes()) EXPECT_EQ(node.load.disk_bytes, 5);
}

class SilenceTest : public MembershipTest {
 protected:
  static constexpr std::size_t kNodeCount = 40;

  // Cuts node 1 off from a node that is not its gossip neighbor, and returns that node's index.
  std::size_t CutUnusedLink() {
    for (std::size_t index = 2; index < kNodeCount; ++index) {
      const std::uint64_t suspicion_count = CountSuspicions();
      world_.network().CutLink(world_.machine(1), world_.machine(index));
      world_.RunFor(12s);
      if (CountSuspicions() == suspicion_count) return index;
    }
    return 0;
  }

  std::uint64_t CountSuspicions() const { return world_.GetProbeCount("membership.suspected"); }
};

TEST_F(SilenceTest, OneEarlyReportLeadsToASuspicionUnlessTheNodeReplies) {
  StartCluster(kNodeCount);
  const std::size_t silent_index = CutUnusedLink();
  ASSERT_NE(silent_index, 0);
  const std::uint64_t suspicion_count = CountSuspicions();
  // The reporter then loses its leadership, so it reports nothing more.
  nodes_[1]->ReportSilence(ids_[silent_index], 1s);
  nodes_[1]->ReportSilence(ids_[0], 60s);
  world_.RunFor(3900ms);
  EXPECT_EQ(CountSuspicions(), suspicion_count);
  world_.RunFor(1200ms);
  EXPECT_EQ(CountSuspicions(), suspicion_count + 1);

  for (int second = 0; second < 5; ++second) {
    nodes_[1]->ReportSilence(ids_[silent_index], 10s);
    world_.RunFor(1s);
  }
  EXPECT_EQ(CountSuspicions(), suspicion_count + 1);
}

TEST_F(MembershipTest, RoutesMergeByVersionAndTermUntilRetired) {
  StartCluster(3);
  const GroupId group{5};
  const GroupRoute expected{group, 8, {nodes_[0]->self().peer}, ids_[1], Term{4}};
  nodes_[0]->PublishGroup({group, 8, expected.members, ids_[0], Term{3}});
  nodes_[1]->PublishGroup({group, 2, {nodes_[1]->self().peer}, ids_[1], Term{4}});
  ASSERT_TRUE(WaitUntilAll(
      [&](const Membership& node) {
        return node.groups().contains(group) && node.groups().at(group) == expected;
      },
      1s));
  nodes_[2]->PublishGroupRetired(group, raft::kAllGenerations);
  nodes_[0]->PublishGroup({group, 9, expected.members, ids_[0], Term{5}});
  EXPECT_TRUE(WaitUntilAll(
      [&](const auto& node) { return node.groups().empty() && node.IsGroupRetired(group); }, 1s));
}

TEST_F(MembershipTest, RoutesAndRetirementsMergeByGeneration) {
  StartCluster(3);
  std::map<GroupId, std::uint64_t> last_events;  // Twice the generation, plus 1 for a retirement.
  for (int count = 0; count < 300; ++count) {
    const GroupId group{1 + world_.random()() % 100};
    const std::uint64_t event = world_.random()() % 6;
    Membership& node = *nodes_[world_.random()() % 3];
    const Term term{event / 2 << raft::kTermBitsPerGeneration | 2};
    if (event % 2 == 1) {
      node.PublishGroupRetired(group, event / 2);
    } else {
      node.PublishGroup({group,
                         raft::ComputeRouteVersion(term, LogIndex{8}),
                         {nodes_[0]->self().peer},
                         ids_[0],
                         term});
    }
    last_events[group] = std::max(last_events[group], event);
    world_.RunFor(10ms);
  }
  world_.RunFor(5s);
  for (const auto& [group, event] : last_events) {
    for (const auto& [index, node] : nodes_) {
      ASSERT_EQ(node->groups().contains(group), event % 2 == 0);
      if (event % 2 == 1) {
        EXPECT_EQ(node->FindRetiredGeneration(group), event / 2);
      } else {
        EXPECT_EQ(raft::GetGeneration(node->groups().at(group).term), event / 2);
        EXPECT_FALSE(node->IsGroupRetired(group));
      }
    }
  }
}

TEST_F(MembershipTest, WithdrawalsDoNotHideALaterRoute) {
  StartCluster(3);
  const GroupRoute older{GroupId{5}, 8, {nodes_[0]->self().peer}, ids_[0], Term{4}};
  for (int round = 0; round < 3; ++round) {
    nodes_[0]->PublishGroup(older);
    ASSERT_TRUE(WaitUntilAll([](const auto& node) { return node.groups().size() == 1; }, 1s));
    nodes_[1]->WithdrawGroup(older);
    ASSERT_TRUE(WaitUntilAll([](const auto& node) { return node.groups().empty(); }, 1s));
  }
  EXPECT_FALSE(nodes_[0]->IsGroupRetired(older.group));
  GroupRoute newer = older;
  ++newer.version;
  nodes_[0]->PublishGroup(older);
  nodes_[0]->PublishGroup(newer);
  nodes_[0]->WithdrawGroup(older);
  world_.RunFor(1s);
  EXPECT_EQ(nodes_[2]->groups().at(newer.group), newer);
}

TEST_F(MembershipTest, DrainingCanBeCancelledButRemovalCannot) {
  StartCluster(3);
  const auto publish_and_expect = [this](std::size_t index, NodeMode mode, NodeMode expected) {
    nodes_[index]->PublishNodeMode(ids_[2], mode);
    world_.RunFor(1s);
    EXPECT_EQ(nodes_[2]->self().mode, expected);
  };
  publish_and_expect(0, NodeMode::kDraining, NodeMode::kDraining);
  publish_and_expect(1, NodeMode::kActive, NodeMode::kActive);
  publish_and_expect(0, NodeMode::kDead, NodeMode::kDead);
  publish_and_expect(1, NodeMode::kActive, NodeMode::kDead);
  publish_and_expect(1, NodeMode::kRemoved, NodeMode::kDead);
}

TEST_F(MembershipTest, PageBoundSpreadsGraduallyAndDelaysNoOtherChange) {
  constexpr std::size_t kNodeCount = 300;
  StartCluster(kNodeCount);
  world_.RunFor(20s);
  nodes_[0]->PublishPageBound("first", true);
  const auto has_bound = [](const auto& node) { return node.page_bounds().size() == 2; };
  EXPECT_FALSE(WaitUntilAll(has_bound, 250ms));
  EXPECT_TRUE(WaitUntilAll(has_bound, 2s));
  world_.RunFor(1s);

  nodes_[0]->PublishPageBound("second", true);
  PublishSetting(*nodes_[0], "placement", "scatter");
  EXPECT_TRUE(WaitUntilAll(
      [](const auto& node) { return node.settings().placement == PlacementPolicy::kScatter; },
      250ms));
}

TEST_F(MembershipTest, RestartedNodeNeedsNoSeed) {
  StartCluster(8);
  PublishSetting(*nodes_[3], "placement", "scatter");
  nodes_[3]->PublishPageBound("m", true);
  world_.RunFor(1s);
  world_.machine(0).CutPower();
  world_.machine(5).CutPower();
  ASSERT_TRUE(WaitUntilUpCount(6, 10s));

  StartNode(5, {}, ids_[5]);
  EXPECT_EQ(nodes_[5]->cluster_id(), kClusterId);
  EXPECT_EQ(nodes_[5]->settings().placement, PlacementPolicy::kScatter);
  EXPECT_TRUE(WaitUntilUpCount(7, 5s));
  EXPECT_THAT(nodes_[5]->page_bounds(), testing::ElementsAre("", "m"));
}

TEST_F(MembershipTest, SavedViewIncludesRetirements) {
  StartCluster(3);
  nodes_[1]->PublishGroupRetired(GroupId{5}, raft::kAllGenerations);
  nodes_[1]->PublishGroupRetired(GroupId{6}, /*generation=*/1);
  PublishSetting(*nodes_[1], "placement", "scatter");  // Saves the view.
  world_.RunFor(1s);
  world_.machine(1).CutPower();
  StartNode(1, {}, ids_[1]);
  EXPECT_TRUE(nodes_[1]->IsGroupRetired(GroupId{5}));
  EXPECT_EQ(nodes_[1]->FindRetiredGeneration(GroupId{6}), 1);
}

TEST_F(MembershipTest, SmallViewIsSavedSoonAfterEachJoin) {
  StartCluster(3);
  for (int count = 0; count < 3; ++count) {
    AddNodes(1);
    world_.RunFor(200ms);
  }
  world_.machine(1).CutPower();
  StartNode(1, {}, ids_[1]);
  EXPECT_EQ(nodes_[1]->nodes().size(), 6);
}

TEST_F(MembershipTest, WipedSeedRejoinsAndItsOldIdIsForgotten) {
  StartCluster(5);
  nodes_[1]->PublishGroup({GroupId{1}, 1, {nodes_[1]->self().peer}});
  const NodeId old_id = ids_[0];
  world_.machine(0).Crash();
  world_.machine(0).disk().Wipe();
  StartNode(0, {0});
  world_.RunFor(2s);
  EXPECT_EQ(nodes_[0]->cluster_id(), kClusterId);
  EXPECT_TRUE(WaitUntilAll([&](const auto& node) { return !node.nodes().contains(old_id); }, 10s));

  // A group that still names the node brings it back, so that it can be declared dead.
  nodes_[2]->PublishGroup({GroupId{2}, 1, {{old_id, "machine0:7000"}}});
  EXPECT_TRUE(WaitUntilAll([&](const auto& node) { return node.nodes().contains(old_id); }, 1s));
}

TEST_F(MembershipTest, DepartedNodeOutlivesTheEvictionOfOtherTombstones) {
  StartCluster(3);
  nodes_[1]->PublishGroup({GroupId{1}, 1, {nodes_[1]->self().peer}});
  world_.machine(0).Crash();
  world_.machine(0).disk().Wipe();
  StartNode(0, {1});
  const auto has_forgotten = [](const auto& node) { return node.ListForgottenNodes().size() == 1; };
  ASSERT_TRUE(WaitUntilAll(has_forgotten, 20s));
  world_.RunFor(2s);
  for (std::uint64_t group = 2; group < 2200; ++group) {
    nodes_[1]->PublishGroupRetired(GroupId{group}, raft::kAllGenerations);
  }
  world_.RunFor(10s);
  EXPECT_TRUE(WaitUntilAll(has_forgotten, 1s));
}

TEST_F(MembershipTest, RetirementOutlivesTheEvictionOfOtherTombstones) {
  StartCluster(3);
  nodes_[1]->PublishGroupRetired(GroupId{1}, 0);
  nodes_[1]->PublishClusterVersion(ClusterVersion::kRelease08);
  world_.RunFor(2s);
  for (std::uint64_t group = 2; group < 4200; ++group) {
    nodes_[1]->PublishGroupRetired(GroupId{group}, 0);
  }
  world_.RunFor(10s);
  EXPECT_TRUE(WaitUntilAll([](const auto& node) { return node.IsGroupRetired(GroupId{1}); }, 1s));
}

TEST_F(MembershipTest, EmptyNodeAtADeadAddressJoinsOnlyThroughItsOwnList) {
  StartCluster(4);
  const auto restart_empty = [this](const std::vector<std::size_t>& seeds) {
    world_.machine(3).Crash();
    world_.machine(3).disk().Wipe();
    StartNode(3, seeds);
    world_.RunFor(20s);
  };
  for (const std::vector<std::size_t>& seeds : {std::vector<std::size_t>{}, {3}, {3, 8, 9}}) {
    restart_empty(seeds);
    EXPECT_EQ(nodes_[3]->cluster_id(), ClusterId{});
    EXPECT_FALSE(nodes_[3]->BelongsToCluster(kClusterId));
    EXPECT_EQ(nodes_[3]->nodes().size(), 1);
    EXPECT_FALSE(nodes_[0]->nodes().contains(ids_[3]));
  }
  EXPECT_GT(world_.GetProbeCount("membership.join_refused"), 0);
  restart_empty({3, 1});
  EXPECT_EQ(nodes_[3]->cluster_id(), kClusterId);
}

TEST_F(MembershipTest, DuplicateNodeIdIsReportedOnlyWhileBothNodesRun) {
  StartCluster(3);
  StartNode(world_.AddMachine().index(), {0}, ids_[2]);
  world_.RunFor(5s);
  EXPECT_THAT(nodes_[2]->ListDuplicateAddresses(), testing::ElementsAre("machine3:7000"));
  EXPECT_THAT(nodes_[3]->ListDuplicateAddresses(), testing::ElementsAre("machine2:7000"));
  world_.machine(2).Crash();
  world_.RunFor(10s);
  EXPECT_THAT(nodes_[3]->ListDuplicateAddresses(), testing::IsEmpty());
}

TEST_F(MembershipTest, RoutesFollowANodeToItsNewAddress) {
  StartCluster(3);
  nodes_[0]->PublishGroup({GroupId{1}, 1, {nodes_[2]->self().peer}});
  world_.RunFor(1s);
  world_.machine(2).Crash();
  StartNode(world_.AddMachine().index(), {0}, ids_[2]);
  world_.RunFor(3s);
  for (const std::size_t index : {0, 1, 3}) {
    EXPECT_EQ(nodes_[index]->groups().at(GroupId{1}).members[0].address, "machine3:7000");
  }
  EXPECT_THAT(nodes_[3]->ListDuplicateAddresses(), testing::IsEmpty());
}

TEST_F(MembershipTest, HealedPartitionMergesBothSidesWithoutMarkingAnyNodeDown) {
  StartCluster(30);
  for (std::size_t left = 0; left < 10; ++left) {
    for (std::size_t right = 10; right < 30; ++right) {
      world_.network().CutLink(world_.machine(left), world_.machine(right));
    }
  }
  world_.RunFor(90s);
  EXPECT_EQ(CountUpNodes(*nodes_[1]), 10);
  EXPECT_EQ(CountUpNodes(*nodes_[20]), 20);
  nodes_[1]->PublishPageBound("left", true);
  nodes_[20]->PublishPageBound("right", true);

  const std::uint64_t down_count = world_.GetProbeCount("membership.node_down");
  world_.network().HealAllLinks();
  EXPECT_TRUE(WaitUntilUpCount(30, 5s));
  EXPECT_TRUE(WaitUntilAll([](const auto& node) { return node.page_bounds().size() == 3; }, 1s));
  world_.RunFor(10s);
  EXPECT_EQ(world_.GetProbeCount("membership.node_down"), down_count);
}

TEST_F(MembershipTest, OneBrokenLinkCausesFewSuspicionsAndNoFailure) {
  StartCluster(4);
  world_.network().CutLink(world_.machine(1), world_.machine(2));
  world_.RunFor(120s);
  EXPECT_THAT(world_.GetProbeCount("membership.suspected"),
              testing::AllOf(testing::Ge(2), testing::Le(8)));
  EXPECT_EQ(world_.GetProbeCount("membership.node_down"), 0);
}

TEST_F(MembershipTest, ClusterWideSlownessCausesNoStormOfSuspicions) {
  constexpr std::size_t kNodeCount = 100;
  StartCluster(kNodeCount);
  for (int index = 0; index < 1000; ++index) {
    nodes_[0]->PublishPageBound(fmt::format("key{}", index), true);
  }
  world_.RunFor(5s);
  const std::uint64_t bytes_before = world_.network().sent_bytes();
  world_.network().SetConditions({.min_latency = 200ms, .max_latency = 1500ms});
  world_.RunFor(30s);
  const std::uint64_t down_count = world_.GetProbeCount("membership.node_down");
  EXPECT_GT(world_.GetProbeCount("membership.suspected"), 0);
  world_.RunFor(90s);
  EXPECT_EQ(world_.GetProbeCount("membership.node_down"), down_count);
  EXPECT_LE((world_.network().sent_bytes() - bytes_before) / (120 * kNodeCount), 8000);

  world_.machine(9).CutPower();
  EXPECT_TRUE(WaitUntilUpCount(kNodeCount - 1, 90s));
}

TEST_F(MembershipTest, ElectionStormIsGossipedAtABoundedRate) {
  constexpr std::uint64_t kGroupCount = 1000;
  constexpr std::uint64_t kLastTerm = 30;
  StartCluster(2);
  const auto publish_term = [this](std::uint64_t term) {
    for (std::uint64_t group = 1; group <= kGroupCount; ++group) {
      nodes_[0]->PublishGroup({GroupId{group}, 1, {nodes_[0]->self().peer}, ids_[0], Term{term}});
    }
    world_.RunFor(1s);
    const auto& groups = nodes_[1]->groups();
    return std::count_if(groups.begin(), groups.end(),
                         [term](const auto& entry) { return entry.second.term == Term{term}; });
  };
  EXPECT_EQ(publish_term(1), kGroupCount);
  EXPECT_GE(publish_term(2), 200);
  for (std::uint64_t term = 3; term <= kLastTerm; ++term) EXPECT_LT(publish_term(term), 50);
  for (int second = 0; second < 60; ++second) publish_term(kLastTerm);
  EXPECT_EQ(publish_term(kLastTerm), kGroupCount);
}

TEST_F(MembershipTest, NodeOfAnotherClusterIsNotAdmitted) {
  StartCluster(3);
  AddNodes(1);
  nodes_[3]->PublishClusterId(ClusterId{78}, [](const Status& /*status*/) {});
  world_.RunFor(5s);
  EXPECT_EQ(nodes_[0]->nodes().size(), 3);
  EXPECT_EQ(nodes_[3]->nodes().size(), 1);
}

TEST(SupersededNodeTest, ProcessWithFewerEventLoopsSupersedesEveryEarlierLoop) {
  const NodeInfo earlier{.peer = {NodeId{2}, "machine:7000/1"}, .host = HostId{1}, .up = false};
  NodeInfo running{.peer = {NodeId{3}, "machine:7000"}, .host = HostId{3}};
  EXPECT_TRUE(IsNodeSuperseded({{NodeId{2}, earlier}, {NodeId{3}, running}}, earlier));
  running.host = earlier.host;
  EXPECT_FALSE(IsNodeSuperseded({{NodeId{2}, earlier}, {NodeId{3}, running}}, earlier));
}

}  // namespace
}  // namespace rpstore
