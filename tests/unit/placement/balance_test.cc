#include "placement/balance.h"

#include <gmock/gmock.h>

#include "unit/placement/test_cluster.h"

namespace rpstore::placement {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

constexpr std::uint64_t kGiB = std::uint64_t{1} << 30;

// Twelve nodes whose groups each have a load of 250 and 1 GiB.
class BalanceTest : public testing::Test {
 protected:
  BalanceTest() {
    cluster_.FoundGroupsAtOnce();
    for (auto& [id, node] : cluster_.nodes) {
      node.load = {.writes_per_second = 1500, .data_bytes = 6 * kGiB};
    }
  }

  ClusterMeans GetMeans() { return ComputeClusterMeans(cluster_.nodes, cluster_.GetTopology()); }
  std::vector<ShedGoal> DecideGoals() {
    return DecideShedGoals(cluster_.nodes, GetMeans(), source_, 32 << 20);
  }
  bool IsAccepted(MoveReason reason, double load) {
    RangeOffer offer{reason, source_, load};
    SetSourceNodeFigures(cluster_.nodes, target_.members, offer);
    return ShouldAcceptOffer(cluster_.nodes, offer, target_);
  }

  TestCluster cluster_{12};
  GroupLoad source_{cluster_.ListPeers({1, 2, 3}), 250, kGiB};
  GroupLoad target_{cluster_.ListPeers({3, 4, 5}), 250, kGiB};
};

TEST_F(BalanceTest, BalancedGroupHasNoGoal) { EXPECT_THAT(DecideGoals(), IsEmpty()); }

TEST_F(BalanceTest, OverloadedGroupSpreadsDownToTheMean) {
  source_.load = 400;
  EXPECT_THAT(DecideGoals(), ElementsAre(Field(&ShedGoal::urgent, false)));
  source_.load = 2000;
  EXPECT_THAT(DecideGoals(), ElementsAre(testing::AllOf(Field(&ShedGoal::urgent, true),
                                                        Field(&ShedGoal::load, 1750))));
}

TEST_F(BalanceTest, SpreadIsRefusedIfItOnlyMovesTheImbalance) {
  source_.load = 600;
  EXPECT_TRUE(IsAccepted(MoveReason::kSpread, 150));
  EXPECT_FALSE(IsAccepted(MoveReason::kSpread, 350));
}

TEST_F(BalanceTest, FullMemberCausesRotationBeforeOldDataMoves) {
  source_.size_bytes = 2 * kGiB;
  cluster_.GetNode(1).load.data_bytes = 7 * kGiB;
  EXPECT_THAT(DecideGoals(), ElementsAre(Field(&ShedGoal::reason, MoveReason::kRotate)));
  cluster_.GetNode(1).load = {.data_bytes = 9 * kGiB};
  EXPECT_THAT(DecideGoals(), ElementsAre(Field(&ShedGoal::reason, MoveReason::kRebalance)));
}

TEST_F(BalanceTest, RotationIsRefusedByAGroupThatSharesTheFullMember) {
  const NodeLoad full_load{.writes_per_second = 2000, .data_bytes = 8 * kGiB};
  cluster_.GetNode(3).load = full_load;
  EXPECT_FALSE(IsAccepted(MoveReason::kRotate, 100));
  cluster_.GetNode(1).load = full_load;
  EXPECT_TRUE(IsAccepted(MoveReason::kRotate, 100));
}

TEST_F(BalanceTest, TargetsAreHealthyAndRankedByTheirWorstMember) {
  cluster_.groups.clear();
  const GroupRoute source = cluster_.AddGroup(source_.members);
  const GroupId full = cluster_.AddGroup(cluster_.ListPeers({4, 5, 6})).group;
  const GroupId average = cluster_.AddGroup(cluster_.ListPeers({7, 8, 9})).group;
  cluster_.AddGroup(cluster_.ListPeers({10, 11, 12}));
  cluster_.GetNode(4).load.data_bytes = 0;
  cluster_.GetNode(5).load.data_bytes = 7 * kGiB;
  cluster_.GetNode(12).up = false;
  EXPECT_THAT(RankTargets(cluster_.nodes, cluster_.groups, cluster_.GetTopology(), GetMeans(),
                          source, MoveReason::kRotate, 8, cluster_.random),
              ElementsAre(average, full));
}

}  // namespace
}  // namespace rpstore::placement
