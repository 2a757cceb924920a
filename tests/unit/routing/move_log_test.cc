#include "index/move_log.h"

#include <gtest/gtest.h>

namespace rpstore {
namespace {

TimePoint MakeTime(int second) { return TimePoint() + std::chrono::seconds(second); }

void RecordEntry(MoveLog& log, const KeyRange& range, int second, std::uint64_t group) {
  const BucketDescriptor entry{range, Epoch{static_cast<std::uint64_t>(second)}, GroupId{group}};
  log.RecordEntries({&entry, 1}, MakeTime(second));
}

TEST(MoveLogTest, ListsOnlyChangesOfOwnerInTheRangeAndPeriod) {
  MoveLog log;
  RecordEntry(log, {"a", "z"}, 1, /*group=*/7);
  RecordEntry(log, {"a", "m"}, 2, /*group=*/7);
  EXPECT_TRUE(log.ListMoves(KeyRange::All(), MakeTime(0)).empty());
  RecordEntry(log, {"m", "z"}, 3, /*group=*/8);
  RecordEntry(log, {"m", "z"}, 3, /*group=*/8);
  const std::vector<BucketDescriptor> moves = log.ListMoves(KeyRange::All(), MakeTime(3));
  ASSERT_EQ(moves.size(), 1);
  EXPECT_EQ(moves[0].group, GroupId{8});
  EXPECT_TRUE(log.ListMoves({"a", "m"}, MakeTime(0)).empty());
  EXPECT_TRUE(log.ListMoves(KeyRange::All(), MakeTime(4)).empty());
}

TEST(MoveLogTest, KeepsTheNewestMovesAtItsLimit) {
  constexpr int kLastSecond = 2 * MoveLog::kMaxMoves;
  MoveLog log;
  for (int second = 1; second <= kLastSecond; ++second)
    RecordEntry(log, {"a", "z"}, second, second);
  const std::vector<BucketDescriptor> moves = log.ListMoves(KeyRange::All(), MakeTime(0));
  ASSERT_EQ(moves.size(), MoveLog::kMaxMoves);
  EXPECT_EQ(moves[0].group, GroupId{kLastSecond});
}

}  // namespace
}  // namespace rpstore
