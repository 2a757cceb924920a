#include "placement/move_planning.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "placement/load_partitioning.h"
#include "placement/slot_planning.h"
#include "rpstore/key_codec.h"

namespace rpstore::placement {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kRecordBytes = 1000;

std::string MakeKey(std::string_view route, int millisecond) {
  return EncodeKey(route, Timestamp(std::chrono::milliseconds(millisecond)), "id").value();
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
    for (int index = 0; index < record_count; ++index)
      AddKey(MakeKey(route, index), index >= record_count - load);
  }
  void AddKey(const std::string& key, bool is_sampled = true) {
    stored_keys_.insert(key);
    if (is_sampled) sampled_keys_.push_back({key, 1});
  }

  GroupProfile BuildProfile(LoadSplit load_split = LoadSplit::kTail) {
    buckets_[0].size_bytes = kRecordBytes * stored_keys_.size();
    spots_ = FindHotSpots(buckets_, sampled_keys_);
    return {buckets_, spots_, load_split, estimate_bytes_};
  }
  std::vector<RangeMove> ListParts(const ShedGoal& goal, Duration goal_age = {}) {
    return ListLoadParts(BuildProfile(), {}, goal, goal_age);
  }

  std::vector<BucketStats> buckets_ = {MakeBucket("", GetEndKey(), 0)};
  std::set<std::string> stored_keys_;
  std::vector<SampledKey> sampled_keys_;
  std::vector<HotSpot> spots_;
  const std::function<std::uint64_t(const KeyRange&)> estimate_bytes_ = [this](
                                                                            const KeyRange& range) {
    return kRecordBytes *
           std::distance(stored_keys_.lower_bound(range.low), stored_keys_.lower_bound(range.high));
  };
};

TEST_F(LoadPlanningTest, NewFileDividesIntoEqualSlicesBetweenRoutes) {
  for (int route = 100; route < 190; ++route) AddRoute(fmt::format("R{}", route), 10, 10);
  const std::vector<DivisionSlice> slices = PlanDivision(BuildProfile(), 9);
  ASSERT_EQ(slices.size(), 8);
  for (std::size_t index = 0; index < slices.size(); ++index) {
    ASSERT_EQ(slices[index].moves.size(), 1);
    EXPECT_EQ(slices[index].moves[0].rates.writes_per_second, 100);
    EXPECT_EQ(slices[index].moves[0].range.low, fmt::format("R1{}90", index));
  }
}

TEST_F(LoadPlanningTest, DivisionAmongManyGroupsDelegatesEqualSubtrees) {
  for (int route = 100; route < 190; ++route) AddRoute(fmt::format("R{}", route), 10, 10);
  EXPECT_THAT(PlanDivision(BuildProfile(), 320),
              testing::AllOf(testing::SizeIs(31),
                             testing::Each(testing::Field(&DivisionSlice::group_count, 10))));
}

TEST_F(LoadPlanningTest, TailCutLeavesHistoryBehind) {
  AddRoute("R1", 5000, 0);
  AddRoute("R2", 5000, 200);
  AddRoute("R3", 5000, 0);
  const ShedGoal goal{.part_load = 100};
  EXPECT_THAT(ListParts(goal),
              ElementsAre(testing::Field(&RangeMove::range, KeyRange{MakeKey("R2", 4949), "R20"})));
  EXPECT_EQ(ListLoadParts(BuildProfile(LoadSplit::kMedian), {}, goal, {}).at(0).size_bytes,
            10000 * kRecordBytes);
}

TEST_F(LoadPlanningTest, UrgentReliefCopiesHistoryOnlyToCombineRoutes) {
  AddRoute("R1", 300, 200);
  const auto get_moved_bytes = [this](double part_load) {
    return ListParts({.part_load = part_load, .urgent = true}).at(0).size_bytes;
  };
  EXPECT_EQ(get_moved_bytes(400), 300 * kRecordBytes);
  EXPECT_LT(get_moved_bytes(100), 100 * kRecordBytes);
}

TEST_F(LoadPlanningTest, TailCutIgnoresAClockInTheFuture) {
  AddRoute("R1", 5000, 100);
  AddKey(MakeKey("R1", 999999));
  const std::vector<RangeMove> moves = ListParts({.part_load = 50});
  ASSERT_EQ(moves.size(), 1);
  EXPECT_TRUE(moves[0].range.Contains(MakeKey("R1", 5000)));
  EXPECT_LT(moves[0].size_bytes, 100 * kRecordBytes);
}

TEST_F(LoadPlanningTest, HotTailStaysUntilItsGoalHasLastedMinutes) {
  AddRoute("R1", 5000, 5000);
  AddRoute("R2", 4000, 4000);
  EXPECT_THAT(
      ListParts({.part_load = 100}),
      ElementsAre(testing::Field(&RangeMove::range, KeyRange{MakeKey("R2", 2999), GetEndKey()})));
  EXPECT_EQ(ListParts({.part_load = 100}, 10min).size(), 2);
}

TEST_F(LoadPlanningTest, QuietNeighborsLeaveAHotTail) {
  AddRoute("R1", 100, 100);
  AddRoute("R2", 10, 0);
  AddRoute("R3", 5000, 5000);
  EXPECT_EQ(ListParts({.part_load = 100}).at(0).range.high, "R3/");
}

TEST_F(LoadPlanningTest, RecentlyMovedRangeStaysUnlessTheGoalIsUrgent) {
  AddRoute("R1", 300, 300);
  AddRoute("R2", 200, 200);
  buckets_[0].time_since_arrival = 2s;
  EXPECT_THAT(ListParts({.part_load = 200}), IsEmpty());
  EXPECT_EQ(ListParts({.part_load = 200, .urgent = true}).size(), 1);
}

TEST_F(LoadPlanningTest, SweepMovesWithTheEmptySpaceAboveItButNotTheNextSweepsData) {
  for (int index = 1000; index < 3000; ++index) {
    for (const char stream : {'A', 'B'})
      AddKey(MakeKey(fmt::format("{}{}", stream, index), 0), index >= 2900);
  }
  const std::vector<RangeMove> moves = ListParts({.part_load = 100});
  ASSERT_EQ(moves.size(), 2);
  const RangeMove& lower = moves[moves[0].range.low < moves[1].range.low ? 0 : 1];
  EXPECT_TRUE(lower.range.Contains(MakeKey("A9999", 0)));
  EXPECT_LT(lower.size_bytes, 100 * kRecordBytes);
}

TEST_F(LoadPlanningTest, SweepMovesWithItsInsertionPointHoweverLongTheSampleIs) {
  for (int index = 1000; index < 2000; ++index) AddKey(MakeKey(fmt::format("R{}", index), 0));
  for (SampledKey& sample : sampled_keys_) sample.writes_per_second = 0.125;
  EXPECT_TRUE(ListParts({.part_load = 100}).at(0).range.Contains(MakeKey("R2000", 0)));
}

TEST_F(LoadPlanningTest, BulkLoadOfOneRouteIsDivisible) {
  for (int hour = 200; hour > 0; --hour) AddKey(MakeKey("R1", hour * 3'600'000));
  EXPECT_EQ(PlanDivision(BuildProfile(), 4).size(), 3);
}

TEST_F(LoadPlanningTest, SequentialKeysAreOneSpotButRandomKeysAreNot) {
  for (int index = 0; index < 200; ++index) AddKey(fmt::format("{:05}", index));
  EXPECT_EQ(BuildProfile().spots.size(), 1);
  std::shuffle(sampled_keys_.begin(), sampled_keys_.end(), std::mt19937_64(1));
  EXPECT_EQ(BuildProfile().spots.size(), 200);
}

TEST_F(LoadPlanningTest, ReadsCountAsLoadAndHandedOffKeysDoNot) {
  buckets_ = {MakeBucket("a", "b", 0), MakeBucket("b", "c", 0)};
  buckets_[1].reads_per_second = 7;
  for (const char* key : {"a1", "a1", "x"}) AddKey(key);
  ASSERT_EQ(BuildProfile().spots.size(), 2);
  EXPECT_EQ(spots_[0].rates.GetLeaderLoad(), 2);
  EXPECT_EQ(spots_[1].rates.GetReadLoad(), 7 * kLoadPerRead);
}

TEST_F(LoadPlanningTest, ReadsJustBehindATailCountForTheTail) {
  buckets_ = {MakeBucket("", MakeKey("R1", 100), 0), MakeBucket(MakeKey("R1", 100), "S", 0)};
  buckets_[0].reads_per_second = 30;
  AddRoute("R1", 200, 50);
  buckets_[0].time_since_split = kMoveHoldTime / 2;
  ASSERT_EQ(BuildProfile().spots.size(), 1);
  EXPECT_EQ(spots_[0].rates.reads_per_second, 30);
  buckets_[0].time_since_split = kMoveHoldTime;
  EXPECT_EQ(BuildProfile().spots.size(), 2);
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

TEST(DataPlanningTest, RebalancingSkipsTheBucketsJustBehindATail) {
  std::vector<BucketStats> buckets = {MakeBucket("a", "b", 100), MakeBucket("b", "c", 100)};
  buckets[1].time_since_split = kMoveHoldTime / 2;
  EXPECT_THAT(PlanDataMoves(buckets, {.reason = MoveReason::kRebalance, .size_bytes = 1000}),
              ElementsAre(testing::Field(&RangeMove::range, KeyRange{"a", "b"})));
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

TEST(MergePlanningTest, SmallBucketThatIsMuchOfItsGroupsDataIsNotStranded) {
  EXPECT_THAT(FindStrandedBuckets({MakeBucket("a", "b", 10), MakeBucket("c", "d", 10)}, 1000),
              IsEmpty());
  EXPECT_THAT(FindStrandedBuckets({MakeBucket("a", "b", 10), MakeBucket("c", "d", 900)}, 1000),
              ElementsAre(KeyRange{"a", "b"}));
}

TEST_F(LoadPlanningTest, SpreadMovesHalfOfTheSlotsAboveTheInsertionPoint) {
  AddRoute("hot", 20000, 12000);
  AddRoute("quiet", 20000, 500);
  const std::vector<RangeMove> moves = PlanSpreads(BuildProfile(), {});
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].range, (KeyRange{EncodeKey("hot", Timestamp(17999ms), "").value(), "hot0"}));
  EXPECT_EQ(moves[0].slots.ToString(), "32-63");
  EXPECT_THAT(PlanSpreads(BuildProfile(), {.node_load = 7000}), IsEmpty());
}

TEST_F(LoadPlanningTest, SpreadEndsOnceTheKeptSlotsAreNotHot) {
  AddRoute("hot", 24000, 24000);
  buckets_[0].descriptor.slots = SlotMask::All().GetLowest(32);
  EXPECT_EQ(PlanSpreads(BuildProfile(), {}).at(0).slots.ToString(), "16-31");
  buckets_[0].descriptor.slots = SlotMask::All().GetLowest(16);
  EXPECT_THAT(PlanSpreads(BuildProfile(), {}), IsEmpty());
}

TEST_F(LoadPlanningTest, SequentialKeysOfAnyFormatSpreadButOneKeyDoesNot) {
  for (int index = 10000; index < 22000; ++index) AddKey(fmt::format("order-{}", index));
  const RangeMove move = PlanSpreads(BuildProfile(), {}).at(0);
  EXPECT_TRUE(move.range.Contains("order-99999"));
  EXPECT_TRUE(IsSpreadTail({.range = move.range, .slots = move.slots}));
  for (const std::string& key : {std::string("counter"), MakeKey("R", 1)}) {
    sampled_keys_.assign(12000, {key, 1});
    EXPECT_THAT(PlanSpreads(BuildProfile(), {}), IsEmpty());
  }
}

TEST_F(LoadPlanningTest, HistorySpreadsForBytesSentButNotForSmallReads) {
  buckets_[0].reads_per_second = 5000;
  EXPECT_THAT(PlanSpreads(BuildProfile(), {}), IsEmpty());
  buckets_[0].sent_bytes_per_second = 100e6;
  EXPECT_EQ(PlanSpreads(BuildProfile(), {}).size(), 1);
}

TEST_F(LoadPlanningTest, CoolTailGathersIntoTheLargestBlockThatStaysCool) {
  buckets_ = {MakeBucket(MakeKey("R", 0), "R0", 0)};
  buckets_[0].descriptor.slots = ~SlotMask::All().GetLowest(56);
  const auto find_target_slot = [this](int route_load) {
    buckets_[0].writes_per_second = route_load / 8.0;
    const std::vector<CoolTail> tails = FindCoolTails(buckets_, {});
    if (tails.empty()) return -1;
    EXPECT_TRUE(tails[0].range.Contains(tails[0].target_key));
    return GetKeySlot(tails[0].target_key);
  };
  EXPECT_EQ(find_target_slot(0), 0);
  EXPECT_EQ(find_target_slot(6000), 32);
  EXPECT_EQ(find_target_slot(32000), -1);
}

TEST_F(LoadPlanningTest, GatherLeavesTheHistorySpread) {
  buckets_ = {MakeBucket(MakeKey("R", 0), "R0", 0)};
  buckets_[0].descriptor.slots = ~SlotMask::All().GetLowest(32);
  AddRoute("R", 5000, 0);
  const KeyRange range = SelectSlotMergeRange(BuildProfile(), buckets_[0].descriptor.range);
  EXPECT_EQ(range.high, "R0");
  EXPECT_LT(estimate_bytes_(range), 200 * kRecordBytes);
  buckets_[0].descriptor.range.high = range.low;
  EXPECT_THAT(FindCoolTails(buckets_, {}), IsEmpty());
}

}  // namespace
}  // namespace rpstore::placement
