#include "placement/decision.h"

#include <gmock/gmock.h>

#include "rpstore/key_codec.h"
#include "unit/placement/test_cluster.h"

namespace rpstore::placement {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

// Node 1 decides. It is busy and congested, so its transfers do not depend on chance, and nodes 4
// to 6 can take its ranges.
class DecisionTest : public testing::Test {
 protected:
  DecisionTest() {
    for (auto& [id, node] : cluster_.nodes) node.load.busy_percent = id <= NodeId{3} ? 90 : 75;
    cluster_.GetNode(1).load.congestion_seconds = 1;
    for (std::uint64_t node = 4; node <= 6; ++node) {
      cluster_.AddGroup(cluster_.ListPeers({node, 4 + node % 3, 4 + (node + 1) % 3}));
    }
    for (std::uint64_t node = 2; node <= 6; ++node) cluster_.GetNode(node).load.data_bytes = kSize;
  }

  void AddLeaderWrites(std::uint64_t node, std::uint64_t writes_per_second) {
    cluster_.GetNode(node).load.writes_per_second += writes_per_second;
    cluster_.GetNode(node).load.leader_writes_per_second += writes_per_second;
  }

  // Adds a group of nodes 1 to 3 whose writes go to ten equal tails.
  GroupId AddLedGroup(double writes_per_second) {
    const GroupRoute& route = cluster_.AddGroup(cluster_.ListPeers({1, 2, 3}));
    AddLeaderWrites(1, static_cast<std::uint64_t>(writes_per_second));
    GroupProfile profile{.buckets = {{.descriptor = {.range = KeyRange::All()},
                                      .time_since_arrival = Duration::max()}},
                         .estimate_bytes = [](const KeyRange& /*range*/) { return 0; }};
    for (char low = 'a'; low < 'k'; ++low) {
      profile.spots.push_back({{{low}, {low, 'z'}}, {low}, {writes_per_second / 10}, 1});
    }
    groups_.push_back({.load = {route, {writes_per_second}, kSize / 100},
                       .is_leader = true,
                       .successors = {NodeId{2}, NodeId{3}},
                       .build_profile = [this, profile] {
                         ++profile_count_;
                         return profile;
                       }});
    return route.group;
  }

  // Decides once a second until there is an action, for at most `duration`. Executes nothing.
  Actions WaitForActions(Duration duration = 10s) {
    const Topology topology = cluster_.GetTopology();
    const LoadModel model(cluster_.nodes, ComputeClusterMeans(cluster_.nodes, topology));
    for (const TimePoint deadline = now_ + duration; now_ < deadline;) {
      now_ += 1s;
      Actions actions =
          DecideActions({now_, NodeId{1}, model, topology, cluster_.groups, settings_, groups_},
                        history_, cluster_.random);
      if (actions.transfers.size() + actions.moves.size() + actions.slot_merges.size() > 0) {
        return actions;
      }
    }
    return {};
  }

  void DisableRangeMoves() { settings_.placement = PlacementPolicy::kScatter; }

  static constexpr std::uint64_t kSize = 1 << 20;
  TestCluster cluster_{6};
  ClusterSettings settings_;
  std::vector<GroupSnapshot> groups_;
  NodeHistory history_;
  TimePoint now_ = TimePoint() + 1h;
  int profile_count_ = 0;
};

TEST_F(DecisionTest, IdleLeadershipMovesOnlyForADifferenceOfTwoOrADrain) {
  AddLedGroup(0);
  cluster_.AddGroup(cluster_.ListPeers({2, 4, 5}));
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  const auto has_target = ElementsAre(Field(&LeaderTransfer::target, NodeId{3}));
  cluster_.GetNode(1).mode = NodeMode::kDraining;
  EXPECT_THAT(WaitForActions(1s).transfers, has_target);
  cluster_.GetNode(1).mode = NodeMode::kActive;
  AddLedGroup(0);
  EXPECT_THAT(WaitForActions().transfers, has_target);
}

TEST_F(DecisionTest, HotGroupKeepsItsLeaderUnlessThatDrains) {
  DisableRangeMoves();
  AddLedGroup(24'000);
  AddLedGroup(24'000);
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  cluster_.GetNode(1).mode = NodeMode::kDraining;
  EXPECT_EQ(WaitForActions().transfers.size(), 2);
}

TEST_F(DecisionTest, GroupWithRelaysKeepsItsLeaderUnlessThatDrains) {
  DisableRangeMoves();
  for (int index = 0; index < 3; ++index) AddLedGroup(2400);
  ASSERT_EQ(WaitForActions().transfers.size(), 1);
  for (GroupSnapshot& group : groups_) group.has_relays = true;
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  cluster_.GetNode(1).mode = NodeMode::kDraining;
  EXPECT_EQ(WaitForActions().transfers.size(), 3);
}

TEST_F(DecisionTest, TransferLeavesTheLowestMaximumAndAvoidsDiskPressure) {
  DisableRangeMoves();
  AddLedGroup(3000);
  AddLedGroup(100);
  const GroupId expected_group = AddLedGroup(1500);
  AddLeaderWrites(2, 2000);
  AddLeaderWrites(3, 1800);
  const LeaderTransfer transfer = WaitForActions().transfers.at(0);
  EXPECT_EQ(transfer.group, expected_group);
  EXPECT_EQ(transfer.target, NodeId{3});
  cluster_.GetNode(3).load.disk_pressure = DiskPressure::kHigh;
  EXPECT_EQ(WaitForActions().transfers.at(0).target, NodeId{2});
}

TEST_F(DecisionTest, TransferOverloadsNoFollowerAndAbortsNoMove) {
  DisableRangeMoves();
  for (int index = 0; index < 3; ++index) AddLedGroup(1000);
  AddLeaderWrites(2, 2500);
  AddLeaderWrites(3, 2500);
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  cluster_.GetNode(3).load = {.busy_percent = 90};
  for (GroupSnapshot& group : groups_) group.moving_ranges = {{"a", "b"}};
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  groups_[1].moving_ranges.clear();
  EXPECT_EQ(WaitForActions().transfers.at(0).group, groups_[1].load.route.group);
}

TEST_F(DecisionTest, TransferNeedsATargetWithTwoLeadershipsFewer) {
  DisableRangeMoves();
  AddLedGroup(1000);
  AddLeaderWrites(1, 1500);
  cluster_.AddGroup(cluster_.ListPeers({2, 4, 5}));
  cluster_.AddGroup(cluster_.ListPeers({3, 4, 5}));
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  AddLedGroup(0);
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  AddLedGroup(0);
  EXPECT_THAT(WaitForActions().transfers, testing::SizeIs(1));
}

TEST_F(DecisionTest, LastingCongestionMovesALeadershipToAFollowerThatHasShedNone) {
  DisableRangeMoves();
  AddLedGroup(0);
  const GroupId loaded_group = AddLedGroup(400);
  groups_[1].has_relays = true;
  AddLeaderWrites(1, 400);
  for (const std::uint64_t node : {2, 3}) cluster_.AddGroup(cluster_.ListPeers({node, 4, 5}));
  cluster_.GetNode(1).load.congestion_seconds = 4;
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  cluster_.GetNode(1).load.congestion_seconds = 5;
  cluster_.GetNode(2).load.has_shed_leadership = true;
  cluster_.GetNode(3).load.longest_stall_ms = 400;
  cluster_.GetNode(3).load.congestion_seconds = 1;
  cluster_.GetNode(3).load.busy_percent = 75;
  const LeaderTransfer transfer = WaitForActions().transfers.at(0);
  EXPECT_EQ(transfer.group, loaded_group);
  EXPECT_EQ(transfer.target, NodeId{3});
  EXPECT_EQ(transfer.reason, TransferReason::kCongestion);
  cluster_.GetNode(3).load.congestion_seconds = 2;
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
}

class SaturatedLeaderTest : public DecisionTest {
 protected:
  // Node 1 leads one hot group with relays, and is not congested.
  SaturatedLeaderTest() {
    DisableRangeMoves();
    for (auto& [id, node] : cluster_.nodes) node.load.busy_percent = 50;
    cluster_.GetNode(1).load.congestion_seconds = 0;
    AddLedGroup(12'000);
    groups_.back().has_relays = true;
    EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  }

  void SaturateLeader(std::uint64_t completed_writes_per_second) {
    NodeLoad& load = cluster_.GetNode(1).load;
    load.writes_per_second = load.leader_writes_per_second = completed_writes_per_second;
    load.busy_percent = 100;
    load.congestion_seconds = 2;
  }
};

TEST_F(SaturatedLeaderTest, LostCapacityMovesTheLeadershipAtOnceDespiteAMove) {
  groups_.back().moving_ranges = {KeyRange::All()};
  cluster_.GetNode(2).load.busy_percent = 95;
  cluster_.GetNode(2).load.congestion_seconds = 2;
  SaturateLeader(10'000);
  EXPECT_THAT(WaitForActions(1s).transfers, ElementsAre(Field(&LeaderTransfer::target, NodeId{3})));
}

TEST_F(SaturatedLeaderTest, RisingLoadKeepsTheLeadership) {
  SaturateLeader(14'000);
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
}

TEST_F(SaturatedLeaderTest, ClosedLoopThatKeptTheLeaderBusyKeepsTheLeadership) {
  cluster_.GetNode(1).load.busy_percent = 85;
  EXPECT_THAT(WaitForActions(90s).transfers, IsEmpty());
  SaturateLeader(11'500);
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
}

TEST_F(SaturatedLeaderTest, EquallyBusyFollowersTakeNoLeadership) {
  for (const std::uint64_t node : {2, 3}) cluster_.GetNode(node).load.busy_percent = 90;
  AddLeaderWrites(1, 20'000);
  EXPECT_THAT(WaitForActions(90s).transfers, IsEmpty());
  SaturateLeader(30'000);
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  cluster_.GetNode(3).load.busy_percent = 80;
  EXPECT_THAT(WaitForActions(1s).transfers, ElementsAre(Field(&LeaderTransfer::target, NodeId{3})));
}

TEST_F(SaturatedLeaderTest, LeaderThatSlowsDownBelowSaturationLeavesUnlessTheClusterIsBusy) {
  NodeLoad& load = cluster_.GetNode(1).load;
  load.busy_percent = 80;
  load.congestion_seconds = 2;
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  load.congestion_seconds = 3;
  EXPECT_EQ(WaitForActions(1s).transfers.at(0).reason, TransferReason::kSlowdown);
  for (const std::uint64_t node : {4, 5, 6}) cluster_.GetNode(node).load.busy_percent = 80;
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
}

TEST_F(SaturatedLeaderTest, SpreadThatDoesNotCompleteYieldsToATransferToAMuchLessBusyFollower) {
  groups_.back().moving_ranges = {KeyRange::All()};
  SaturateLeader(14'000);
  cluster_.GetNode(1).load.congestion_seconds = 5;
  for (const std::uint64_t node : {2, 3}) cluster_.GetNode(node).load.busy_percent = 62;
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  cluster_.GetNode(3).load.busy_percent = 40;
  EXPECT_THAT(WaitForActions(2s).transfers, ElementsAre(Field(&LeaderTransfer::target, NodeId{3})));
}

TEST_F(DecisionTest, MachineThatAnOrdinaryLoadSaturatesGivesAwayAGroupThatCompletesNothing) {
  for (auto& [id, node] : cluster_.nodes) node.load.busy_percent = 50;
  AddLedGroup(5);
  for (const std::uint64_t node : {2, 3}) cluster_.GetNode(node).load.has_shed_leadership = true;
  cluster_.GetNode(1).load.busy_percent = 100;
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  cluster_.GetNode(1).load.congestion_seconds = 2;
  EXPECT_EQ(WaitForActions(2s).transfers.at(0).reason, TransferReason::kCongestion);
}

TEST(StallAllowanceTest, CoversTwiceTheStallOfATenthOfTheNodesUpToALimit) {
  TestCluster cluster(30);
  for (const std::uint64_t node : {1, 2}) cluster.GetNode(node).load.longest_stall_ms = 5000;
  const auto compute_allowance = [&cluster](std::uint32_t third_stall_ms) {
    cluster.GetNode(3).load.longest_stall_ms = third_stall_ms;
    return ComputeStallAllowance(cluster.nodes);
  };
  EXPECT_EQ(compute_allowance(100), 0ms);
  EXPECT_EQ(compute_allowance(180), 160ms);
  EXPECT_EQ(compute_allowance(5000), 400ms);
  TestCluster small_cluster(3);
  small_cluster.GetNode(1).load.longest_stall_ms = 5000;
  EXPECT_EQ(ComputeStallAllowance(small_cluster.nodes), 0ms);
}

TEST_F(DecisionTest, NodeThatHasStalledGetsNoLeadershipForBalanceButFromADrain) {
  for (int index = 0; index < 3; ++index) AddLedGroup(0);
  for (const std::uint64_t node : {2, 3}) cluster_.GetNode(node).load.longest_stall_ms = 400;
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  cluster_.GetNode(3).load.longest_stall_ms = 100;
  EXPECT_EQ(WaitForActions().transfers.at(0).target, NodeId{3});
  cluster_.GetNode(3).load.longest_stall_ms = 400;
  cluster_.GetNode(1).mode = NodeMode::kDraining;
  EXPECT_EQ(WaitForActions().transfers.size(), 3);
}

TEST_F(DecisionTest, DifferenceOfTwoWithSimilarLoadsMovesNoLeadership) {
  DisableRangeMoves();
  AddLedGroup(1);
  AddLedGroup(12);
  for (const std::uint64_t node : {2, 3}) AddLeaderWrites(node, 27);
  EXPECT_THAT(WaitForActions().transfers, IsEmpty());
  AddLeaderWrites(1, 117);
  for (const std::uint64_t node : {2, 3}) AddLeaderWrites(node, 63);
  EXPECT_THAT(WaitForActions().transfers, testing::SizeIs(1));
}

TEST_F(DecisionTest, OverloadMovesALeadershipWhileTheCountsDifferAndOtherwiseRanges) {
  for (std::uint64_t node = 2; node <= 6; ++node) AddLeaderWrites(node, 1100);
  for (int index = 0; index < 3; ++index) AddLedGroup(1000);
  const Actions first = WaitForActions();
  EXPECT_EQ(first.transfers.size(), 1);
  EXPECT_THAT(first.moves, IsEmpty());
  for (const std::uint64_t node : {2, 2, 3, 3}) cluster_.AddGroup(cluster_.ListPeers({node, 4, 5}));
  const Actions later = WaitForActions();
  EXPECT_THAT(later.transfers, IsEmpty());
  EXPECT_FALSE(later.moves.empty());
}

TEST_F(DecisionTest, ExcessThatATransferRemovesMovesNoRange) {
  for (std::uint64_t node = 2; node <= 6; ++node) AddLeaderWrites(node, 1100);
  for (int index = 0; index < 3; ++index) AddLedGroup(1000);
  // Both actions are due from the third round on.
  for (int round = 0; round < 5; ++round) {
    const Actions actions = WaitForActions();
    EXPECT_EQ(actions.transfers.size(), 1);
    EXPECT_THAT(actions.moves, IsEmpty());
  }
}

TEST_F(DecisionTest, SlotMergeWaitsTwoCoolMinutesAndListsNoBucketsMeanwhile) {
  AddLedGroup(0);
  BucketStats& tail = groups_[0].spread_tails.emplace_back();
  tail.descriptor = {.range = {EncodeKey("R", Timestamp(1s), "").value(), "R0"},
                     .slots = ~SlotMask::All().GetLowest(32)};
  EXPECT_THAT(WaitForActions(100s).slot_merges, IsEmpty());
  tail.writes_per_second = 5000;
  EXPECT_THAT(WaitForActions(1s).slot_merges, IsEmpty());
  tail.writes_per_second = 0;
  groups_[0].is_leader = false;
  EXPECT_THAT(WaitForActions(100s).slot_merges, IsEmpty());
  groups_[0].is_leader = true;
  EXPECT_THAT(WaitForActions(20s).slot_merges, IsEmpty());
  EXPECT_EQ(profile_count_, 0);
  EXPECT_THAT(WaitForActions(1s).slot_merges,
              ElementsAre(Field(&SlotMerge::range, tail.descriptor.range)));
}

}  // namespace
}  // namespace rpstore::placement
