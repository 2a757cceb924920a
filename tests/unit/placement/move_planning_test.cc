#include "placement/move_planning.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "rpstore/key_codec.h"

namespace rpstore::placement {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kRecordBytes = 1000;

std::string MakeKey(std::string_view route, int second) {
  return EncodeKey(route, Timestamp(std::chrono::seconds(second)), "id").value();
}

BucketStats MakeBucket(std::string low, std::string high, std::uint64_t size_bytes) {
  return {.descriptor = {{std::move(low), std::move(high)}},
          .size_bytes = size_bytes,
          .time_since_arrival = Duration::max()};
}

// One bucket whose load is one write per second for each sampled key.
class LoadPlanningTest : public testing::Test {
 protected:
  // Stores `record_count` records, of which the newest `load` are in the sample.
  void AddRoute(std::string_view route, int record_count, int load) {
    for (int second = 0; second < record_count; ++second) {
      stored_keys_.insert(MakeKey(route, second));
      if (second >= record_count - load) sampled_keys_.push_back(MakeKey(route, second));
    }
  }

  std::vector<HotSpot> FindSpots() {
    return FindHotSpots(buckets_, sampled_keys_, static_cast<double>(sampled_keys_.size()));
  }

  std::vector<RangeMove> PlanMoves(const ShedGoal& goal, LoadSplit load_split = LoadSplit::kTail) {
    buckets_[0].size_bytes = kRecordBytes * stored_keys_.size();
    return PlanLoadMoves(buckets_, FindSpots(), goal, load_split, [this](const KeyRange& range) {
      return kRecordBytes * std::distance(stored_keys_.lower_bound(range.low),
                                          stored_keys_.lower_bound(range.high));
    });
  }

  std::vector<BucketStats> buckets_ = {MakeBucket("", GetEndKey(), 0)};
  std::set<std::string> stored_keys_;
  std::vector<std::string> sampled_keys_;
};

TEST_F(LoadPlanningTest, NewFileSplitsIntoEqualPartsBetweenRoutes) {
  for (int route = 100; route < 190; ++route) AddRoute(fmt::format("R{}", route), 10, 10);
  const std::vector<RangeMove> moves = PlanMoves({.load = 800, .part_load = 20, .urgent = true});
  ASSERT_EQ(moves.size(), kMaxMovesPerRound);
  for (std::size_t index = 0; index < moves.size(); ++index) {
    EXPECT_EQ(moves[index].load, 100);
    EXPECT_EQ(moves[index].range.low, fmt::format("R1{}90", index));
  }
}

TEST_F(LoadPlanningTest, TailCutLeavesHistoryAndTheBusiestTailBehind) {
  AddRoute("R1", 5000, 300);
  AddRoute("R2", 5000, 200);
  AddRoute("R3", 5000, 0);
  const ShedGoal goal{.load = 400, .part_load = 100};
  const std::vector<RangeMove> moves = PlanMoves(goal);
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].range, (KeyRange{MakeKey("R2", 4949), "R20"}));
  EXPECT_EQ(PlanMoves(goal, LoadSplit::kMedian).at(0).size_bytes, 5000 * kRecordBytes);
}

TEST_F(LoadPlanningTest, TailCutIgnoresAClockInTheFuture) {
  AddRoute("R1", 5000, 100);
  sampled_keys_.push_back(MakeKey("R1", 999999));
  const std::vector<RangeMove> moves =
      PlanMoves({.reason = MoveReason::kRotate, .load = 50, .part_load = 50});
  ASSERT_EQ(moves.size(), 1);
  EXPECT_TRUE(moves[0].range.Contains(MakeKey("R1", 5000)));
  EXPECT_LT(moves[0].size_bytes, 100 * kRecordBytes);
}

TEST_F(LoadPlanningTest, RecentlyMovedRangeStaysUnlessTheGoalIsUrgent) {
  AddRoute("R1", 300, 300);
  AddRoute("R2", 200, 200);
  buckets_[0].time_since_arrival = 2s;
  EXPECT_THAT(PlanMoves({.load = 200, .part_load = 200}), IsEmpty());
  EXPECT_EQ(PlanMoves({.load = 200, .part_load = 200, .urgent = true}).size(), 1);
}

TEST_F(LoadPlanningTest, SequentialKeysAreOneTailButRandomKeysAreNot) {
  for (int index = 0; index < 200; ++index) sampled_keys_.push_back(fmt::format("{:05}", index));
  EXPECT_EQ(FindSpots().size(), 1);
  std::shuffle(sampled_keys_.begin(), sampled_keys_.end(), std::mt19937_64(1));
  EXPECT_EQ(FindSpots().size(), 200);
}

TEST_F(LoadPlanningTest, ReadsCountAsLoadAndHandedOffKeysDoNot) {
  buckets_ = {MakeBucket("a", "b", 0), MakeBucket("b", "c", 0)};
  buckets_[1].reads_per_second = 7;
  sampled_keys_ = {"a1", "a1", "x"};
  EXPECT_THAT(FindSpots(), ElementsAre(testing::Field(&HotSpot::load, 2),
                                       testing::Field(&HotSpot::load, 7 * kWritesPerRead)));
}

TEST(DataPlanningTest, RebalancingSkipsBusyBucketsButEvacuationDoesNot) {
  std::vector<BucketStats> buckets = {MakeBucket("a", "b", 100), MakeBucket("b", "c", 100),
                                      MakeBucket("c", "d", 100), MakeBucket("d", "e", 100)};
  buckets[0].writes_per_second = 500;
  buckets[1].in_handoff = true;
  EXPECT_THAT(PlanDataMoves(buckets, {.reason = MoveReason::kRebalance, .size_bytes = 100}),
              ElementsAre(testing::Field(&RangeMove::range, KeyRange{"c", "d"})));
  EXPECT_EQ(PlanDataMoves(buckets, {.reason = MoveReason::kEvacuate, .size_bytes = 400}).size(), 3);
}

TEST(MergePlanningTest, MergesUnderfullNeighborsButNotTheHalvesOfASplit) {
  const std::vector<BucketStats> buckets = {MakeBucket("a", "b", 500), MakeBucket("b", "c", 500),
                                            MakeBucket("c", "d", 10),  MakeBucket("e", "f", 200),
                                            MakeBucket("f", "g", 200), MakeBucket("g", "h", 200)};
  EXPECT_THAT(PlanMerges(buckets, 1000), ElementsAre("c", "f"));
}

TEST(MergePlanningTest, OnlyIdleIsolatedBucketsAreStranded) {
  std::vector<BucketStats> buckets = {MakeBucket("a", "b", 0), MakeBucket("c", "d", 0),
                                      MakeBucket("e", "f", 500), MakeBucket("f", "g", 0),
                                      MakeBucket("h", GetEndKey(), 0)};
  buckets[1].writes_per_second = 5;
  EXPECT_THAT(FindStrandedBuckets(buckets, 1000), ElementsAre(KeyRange{"a", "b"}));
}

}  // namespace
}  // namespace rpstore::placement
