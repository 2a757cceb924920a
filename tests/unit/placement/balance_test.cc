#include "placement/balance.h"

#include <gmock/gmock.h>

#include "placement/target_selection.h"
#include "support/known_bug.h"
#include "unit/placement/test_cluster.h"

namespace rpstore::placement {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr std::uint64_t kGiB = std::uint64_t{1} << 30;

// Twelve nodes whose groups each have 1,000 writes per second and 1 GiB. The mean load is 2,800.
class BalanceTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kBucketBytes = 32 << 20;

  BalanceTest() {
    cluster_.FoundGroupsAtOnce();
    for (auto& [id, node] : cluster_.nodes) {
      node.load = {.disk_bytes = 2 * kGiB,
                   .disk_available_bytes = 8 * kGiB,
                   .writes_per_second = 6000,
                   .leader_writes_per_second = 2000,
                   .data_bytes = 6 * kGiB};
    }
    source_ = {cluster_.AddGroup(cluster_.ListPeers({1, 2, 3})), {1000}, kGiB};
  }

  void AddLeaderWrites(std::uint64_t node, std::uint64_t writes_per_second) {
    cluster_.GetNode(node).load.writes_per_second += writes_per_second;
    cluster_.GetNode(node).load.leader_writes_per_second += writes_per_second;
    if (node == 1) source_.rates.writes_per_second += writes_per_second;
  }
  void SetCongestion(std::uint64_t node, std::uint32_t seconds) {
    cluster_.GetNode(node).load.congestion_seconds = seconds;
  }
  std::vector<const GroupRoute*> ListTargets(MoveReason reason) {
    return SampleTargets(cluster_.nodes, cluster_.groups, cluster_.GetTopology(), source_.route,
                         reason, 8, cluster_.random);
  }
  const GroupRoute* AddTarget(std::initializer_list<std::uint64_t> members) {
    return targets_.emplace_back(&cluster_.AddGroup(cluster_.ListPeers(members)));
  }
  LoadModel BuildModel() {
    return {cluster_.nodes, ComputeClusterMeans(cluster_.nodes, cluster_.GetTopology())};
  }
  std::vector<ShedGoal> DecideGoals() {
    return DecideShedGoals(BuildModel(), source_, kBucketBytes);
  }
  std::vector<PlannedMove> PlanMoves(MoveReason reason, const std::vector<double>& write_rates) {
    std::vector<RangeMove> candidates;
    candidates.reserve(write_rates.size());
    for (const double rate : write_rates) candidates.push_back({.rates = {rate}});
    return AssignTargets(BuildModel(), source_, {reason, source_.rates.writes_per_second},
                         candidates, targets_, kBucketBytes);
  }

  TestCluster cluster_{12};
  GroupLoad source_;
  std::vector<const GroupRoute*> targets_;
};

TEST_F(BalanceTest, BusyGroupOnAverageNodesHasNoGoal) {
  source_.rates.writes_per_second = 2000;
  EXPECT_THAT(DecideGoals(), IsEmpty());
}

TEST_F(BalanceTest, LoadAboveTheMeanStaysWhileNoRequestWaits) {
  AddLeaderWrites(1, 3600);
  cluster_.GetNode(1).load.busy_percent = 85;
  EXPECT_THAT(DecideGoals(), IsEmpty());
}

TEST_F(BalanceTest, CongestionThatTheLoadCannotExplainMovesNothing) {
  for (auto& [id, node] : cluster_.nodes) node.load = {.reads_per_second = 1};
  cluster_.GetNode(1).load = {.reads_per_second = 30, .busy_percent = 100};
  source_.rates = {.reads_per_second = 30};
  SetCongestion(1, 600);
  EXPECT_THAT(DecideGoals(), IsEmpty());
}

TEST_F(BalanceTest, CongestedFollowerCausesALoadTransferUnlessItIsDown) {
  AddLeaderWrites(2, 3600);
  SetCongestion(2, 1);
  EXPECT_THAT(DecideGoals(), ElementsAre(Field(&ShedGoal::reason, MoveReason::kLoadTransfer)));
  cluster_.GetNode(2).up = false;
  EXPECT_THAT(DecideGoals(), IsEmpty());
}

TEST_F(BalanceTest, OverloadedLeaderSpreadsDownToTheMean) {
  SetCongestion(1, 1);
  AddLeaderWrites(1, 1800);
  EXPECT_THAT(DecideGoals(), ElementsAre(Field(&ShedGoal::urgent, false)));
  AddLeaderWrites(1, 1800);
  EXPECT_THAT(DecideGoals(),
              ElementsAre(testing::AllOf(Field(&ShedGoal::urgent, true),
                                         Field(&ShedGoal::load, testing::DoubleNear(3300, 1)))));
}

TEST_F(BalanceTest, SpreadSkipsAPartThatOnlyMovesTheImbalance) {
  AddLeaderWrites(1, 2000);
  AddTarget({4, 5, 6});
  const std::vector<PlannedMove> plan = PlanMoves(MoveReason::kLoadTransfer, {1900, 900});
  ASSERT_EQ(plan.size(), 1);
  EXPECT_EQ(plan[0].move.rates.writes_per_second, 900);
}

TEST_F(BalanceTest, LargeTailDoesNotMoveForASmallGain) {
  AddLeaderWrites(1, 10000);
  AddTarget({4, 5, 6});
  EXPECT_THAT(PlanMoves(MoveReason::kLoadTransfer, {8000}), IsEmpty());
}

TEST_F(BalanceTest, NodeOfAHotTailKeepsNegligibleParts) {
  AddLeaderWrites(1, 30000);
  AddTarget({4, 5, 6});
  EXPECT_THAT(PlanMoves(MoveReason::kLoadTransfer, {100}), IsEmpty());
}

TEST_F(BalanceTest, PartsGoToDifferentLeadersAndAvoidABusyFollower) {
  AddLeaderWrites(1, 4000);
  AddLeaderWrites(6, 2000);
  AddTarget({4, 5, 6});
  const GroupId first = AddTarget({7, 8, 9})->group;
  const GroupId second = AddTarget({10, 11, 12})->group;
  const std::vector<PlannedMove> plan = PlanMoves(MoveReason::kLoadTransfer, {1000, 1000});
  ASSERT_EQ(plan.size(), 2);
  EXPECT_EQ(plan[0].offers[0].target, first);
  EXPECT_EQ(plan[1].offers[0].target, second);
}

TEST_F(BalanceTest, TargetRefusesIfItIsBusierThanItsSample) {
  AddLeaderWrites(1, 10000);
  const GroupLoad target{*AddTarget({4, 5, 6})};
  const RangeOffer offer = PlanMoves(MoveReason::kLoadTransfer, {2000}).at(0).offers[0];
  EXPECT_TRUE(ShouldAcceptOffer(BuildModel(), offer, target));
  AddLeaderWrites(4, 2000);
  EXPECT_FALSE(ShouldAcceptOffer(BuildModel(), offer, target));
}

TEST_F(BalanceTest, BusyTargetTakesALoadTransferOnlyIfItIsClearlyLessBusyButAlwaysASpread) {
  AddLeaderWrites(1, 10000);
  for (auto& [id, node] : cluster_.nodes) node.load.busy_percent = 100;
  const GroupLoad target{*AddTarget({4, 5, 6})};
  EXPECT_THAT(PlanMoves(MoveReason::kLoadTransfer, {2000}), IsEmpty());
  EXPECT_EQ(PlanMoves(MoveReason::kSpread, {2000}).size(), 1);
  for (const std::uint64_t node : {4, 5, 6}) cluster_.GetNode(node).load.busy_percent = 80;
  const RangeOffer offer = PlanMoves(MoveReason::kLoadTransfer, {2000}).at(0).offers[0];
  cluster_.GetNode(5).load.busy_percent = 90;
  EXPECT_FALSE(ShouldAcceptOffer(BuildModel(), offer, target));
}

TEST_F(BalanceTest, FullMemberCausesRotationBeforeOldDataMoves) {
  source_.size_bytes = 2 * kGiB;
  cluster_.GetNode(1).load.data_bytes = 7 * kGiB;
  EXPECT_THAT(DecideGoals(), ElementsAre(Field(&ShedGoal::reason, MoveReason::kRotate)));
  cluster_.GetNode(1).load = {.data_bytes = 9 * kGiB};
  EXPECT_THAT(DecideGoals(), ElementsAre(Field(&ShedGoal::reason, MoveReason::kRebalance)));
}

TEST_F(BalanceTest, SmallExcessOfASlowlyGrowingFileIsNotCopiedAndRotatesLate) {
  for (auto& [id, node] : cluster_.nodes) {
    node.load = {.writes_per_second = 1500, .data_bytes = 40 * kGiB};
  }
  cluster_.GetNode(1).load.data_bytes = 45 * kGiB;
  source_ = {source_.route, {250}, 10 * kGiB, /*rotation_age=*/std::chrono::minutes(1)};
  EXPECT_THAT(DecideGoals(),
              ElementsAre(testing::AllOf(
                  Field(&ShedGoal::reason, MoveReason::kRotate),
                  Field(&ShedGoal::tolerated_delay, testing::Gt(std::chrono::minutes(4))))));
  source_.bytes_per_write = 16 << 10;
  EXPECT_THAT(DecideGoals(), testing::Contains(Field(&ShedGoal::reason, MoveReason::kRebalance)));
}

TEST_F(BalanceTest, RebalancingIsPacedOnlyForReadsAndInProportionToTheData) {
  for (auto& [id, node] : cluster_.nodes) node.load = {.data_bytes = 40 * kGiB};
  cluster_.GetNode(1).load.data_bytes = 52 * kGiB;
  source_ = {source_.route, {}, 15 * kGiB};
  EXPECT_TRUE(DecideGoals().at(0).urgent);
  EXPECT_GT(DecideGoals().at(0).size_bytes, kGiB);
  cluster_.GetNode(7).load.reads_per_second = 10;
  EXPECT_FALSE(DecideGoals().at(0).urgent);
  EXPECT_EQ(DecideGoals().at(0).size_bytes, 41 * kGiB / 256);
}

TEST_F(BalanceTest, OldDataLeavesAGrowingFullNodeWhoseTailsAreTooSmallToRotate) {
  for (auto& [id, node] : cluster_.nodes) {
    node.load = {.writes_per_second = 90, .data_bytes = 4 << 20};
  }
  source_.rates.writes_per_second = 15;
  source_.size_bytes = 1 << 20;
  cluster_.GetNode(1).load.data_bytes = 5500 << 10;
  EXPECT_THAT(DecideShedGoals(BuildModel(), source_, 32 << 10),
              ElementsAre(Field(&ShedGoal::reason, MoveReason::kRebalance)));
  cluster_.GetNode(1).load.writes_per_second = 30;
  EXPECT_THAT(DecideShedGoals(BuildModel(), source_, 32 << 10), IsEmpty());
}

TEST_F(BalanceTest, NoNodeOfANearlyEmptyClusterIsFull) {
  for (auto& [id, node] : cluster_.nodes) node.load.data_bytes = 0;
  source_.size_bytes = cluster_.GetNode(1).load.data_bytes = 1 << 20;
  EXPECT_THAT(DecideShedGoals(BuildModel(), source_, 32 << 10), IsEmpty());
  source_.size_bytes = cluster_.GetNode(1).load.data_bytes = 3 << 20;
  EXPECT_FALSE(DecideShedGoals(BuildModel(), source_, 32 << 10).empty());
}

TEST_F(BalanceTest, RotationIsUrgentOnlyIfOneStayExceedsTheMargin) {
  const auto is_urgent = [this](std::uint64_t node_data_bytes) {
    for (auto& [id, node] : cluster_.nodes) node.load.data_bytes = node_data_bytes;
    cluster_.GetNode(1).load.data_bytes += node_data_bytes / 8;
    const ShedGoal goal = DecideShedGoals(BuildModel(), source_, 32 << 10).at(0);
    EXPECT_EQ(goal.reason, MoveReason::kRotate);
    return goal.urgent;
  };
  EXPECT_TRUE(is_urgent(10 << 20));
  EXPECT_FALSE(is_urgent(100 << 20));
}

TEST_F(BalanceTest, SmallDiskGivesDataAwayOnlyOnceItIsMuchFullerThanTheOthers) {
  cluster_.GetNode(2).load.disk_available_bytes = 4 * kGiB;
  EXPECT_THAT(DecideGoals(), IsEmpty());
  cluster_.GetNode(2).load.disk_available_bytes = kGiB / 2;
  EXPECT_THAT(DecideGoals(),
              testing::UnorderedElementsAre(Field(&ShedGoal::reason, MoveReason::kRotate),
                                            Field(&ShedGoal::reason, MoveReason::kRebalance)));
}

TEST_F(BalanceTest, RotationSkipsAGroupThatSharesTheFullMember) {
  AddTarget({4, 3, 5});
  const NodeLoad full_load{.writes_per_second = 8000, .data_bytes = 8 * kGiB};
  cluster_.GetNode(3).load = full_load;
  EXPECT_THAT(PlanMoves(MoveReason::kRotate, {100}), IsEmpty());
  cluster_.GetNode(1).load = full_load;
  EXPECT_EQ(PlanMoves(MoveReason::kRotate, {100}).size(), 1);
}

TEST_F(BalanceTest, TargetsAreHealthyAndRankedByTheirWorstMember) {
  cluster_.groups.clear();
  source_.route = cluster_.AddGroup(source_.route.members);
  const GroupRoute* full = AddTarget({4, 5, 6});
  const GroupRoute* average = AddTarget({7, 8, 9});
  AddTarget({10, 11, 12});
  cluster_.GetNode(4).load.data_bytes = 0;
  cluster_.GetNode(5).load.data_bytes = 7 * kGiB;
  cluster_.GetNode(12).up = false;
  EXPECT_THAT(ListTargets(MoveReason::kSpread), testing::UnorderedElementsAre(average, full));
  EXPECT_LT(ScoreTarget(BuildModel(), *average, MoveReason::kRotate),
            ScoreTarget(BuildModel(), *full, MoveReason::kRotate));
}

TEST_F(BalanceTest, GroupWithAMemberDownTakesOnlyLoadAndOnlyFromAnotherSuchGroup) {
  cluster_.groups.clear();
  source_.route = cluster_.AddGroup(source_.route.members);
  const GroupRoute* degraded = AddTarget({4, 5, 6});
  AddTarget({7, 6, 9});
  AddTarget({9, 7, 8});
  AddTarget({10, 11, 9});
  for (const std::uint64_t node : {6, 9}) cluster_.GetNode(node).up = false;
  cluster_.GetNode(11).mode = NodeMode::kDraining;
  EXPECT_THAT(ListTargets(MoveReason::kSpread), IsEmpty());
  cluster_.GetNode(3).up = false;
  for (const MoveReason reason :
       {MoveReason::kSpread, MoveReason::kLoadTransfer, MoveReason::kDivide}) {
    EXPECT_THAT(ListTargets(reason), ElementsAre(degraded));
  }
  for (const MoveReason reason :
       {MoveReason::kRotate, MoveReason::kRebalance, MoveReason::kEvacuate, MoveReason::kScatter}) {
    EXPECT_THAT(ListTargets(reason), IsEmpty());
  }
}

TEST_F(BalanceTest, LastSampleOfADownMemberDoesNotBlockASpread) {
  AddLeaderWrites(1, 10000);
  AddLeaderWrites(6, 20000);
  AddTarget({4, 5, 6});
  EXPECT_THAT(PlanMoves(MoveReason::kSpread, {5000}), IsEmpty());
  cluster_.GetNode(6).up = false;
  EXPECT_EQ(PlanMoves(MoveReason::kSpread, {5000}).size(), 1);
}

TEST_F(BalanceTest, HotGroupSpreadsOnlyIfAMemberIsBusy) {
  SetCongestion(1, 1);
  AddLeaderWrites(1, 30000);
  cluster_.GetNode(1).load.busy_percent = 50;
  EXPECT_EQ(DecideGoals().at(0).reason, MoveReason::kLoadTransfer);
  cluster_.GetNode(2).load.busy_percent = 90;
  EXPECT_EQ(DecideGoals().at(0).reason, MoveReason::kSpread);
}

TEST_F(BalanceTest, SlowMachineWithAnAverageRateGivesRangesAwayOnlyAfterLongCongestion) {
  for (auto& [id, node] : cluster_.nodes) node.load.busy_percent = 50;
  cluster_.GetNode(1).load.busy_percent = 85;
  SetCongestion(1, 60);
  EXPECT_THAT(DecideGoals(), IsEmpty());
  SetCongestion(1, 61);
  EXPECT_THAT(DecideGoals(), ElementsAre(Field(&ShedGoal::reason, MoveReason::kLoadTransfer)));
}

TEST_F(BalanceTest, SlowMachineThatStaysSaturatedGivesRangesAway) {
  for (auto& [id, node] : cluster_.nodes) node.load.busy_percent = 50;
  cluster_.GetNode(2).load.busy_percent = 100;
  SetCongestion(2, 30);
  EXPECT_KNOWN_BUG("load-moves-later-than-0.6.0", !DecideGoals().empty());
}

TEST_F(BalanceTest, LoadTransferOfASaturatedNodeIsProportionalToItsExcessUtilization) {
  for (auto& [id, node] : cluster_.nodes) {
    node.load.busy_percent = 80;
    AddLeaderWrites(ToInteger(id), 20000);
  }
  cluster_.GetNode(1).load.busy_percent = 100;
  SetCongestion(1, 61);
  const std::vector<ShedGoal> goals = DecideGoals();
  const auto transfer = std::ranges::find(goals, MoveReason::kLoadTransfer, &ShedGoal::reason);
  ASSERT_NE(transfer, goals.end());
  EXPECT_NEAR(transfer->load / BuildModel().means().node_load, 0.25, 0.1);
}

TEST_F(BalanceTest, EvenlySaturatedClusterSpreadsNothing) {
  for (auto& [id, node] : cluster_.nodes) {
    node.load.busy_percent = 100;
    node.load.congestion_seconds = 600;
  }
  EXPECT_THAT(DecideGoals(), IsEmpty());
}

}  // namespace
}  // namespace rpstore::placement
