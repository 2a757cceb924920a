#include "bucket/state/clock_gaps.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <random>
#include <set>

namespace rpstore::bucket {
namespace {

TEST(ClockGapsTest, ContainsEveryAddedTimeAndNoOtherUntilItIsFull) {
  constexpr CommitTime kEndTime = 200;
  for (int seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    ClockGaps gaps;
    std::set<CommitTime> added;
    for (std::size_t count = 1; count < 30; ++count) {
      const CommitTime low = random() % kEndTime;
      const CommitTime high = low + random() % 12;
      gaps.AddGap(low, high);
      for (CommitTime time = low + 1; time <= high; ++time) added.insert(time);
      ASSERT_LE(gaps.bounds().size(), 2 * ClockGaps::kMaxCount);
      ASSERT_EQ(std::ranges::adjacent_find(gaps.bounds(), std::greater_equal()),
                gaps.bounds().end());
      for (CommitTime time = 0; time < kEndTime; ++time) {
        if (count > ClockGaps::kMaxCount && !added.contains(time)) continue;
        ASSERT_EQ(gaps.Contains(time), added.contains(time)) << "seed " << seed << ", " << time;
      }
      ClockGaps copy;
      copy.AddGaps(gaps.bounds());
      ASSERT_EQ(copy.bounds(), gaps.bounds());
    }
  }
}

TEST(ClockGapsTest, BurstOfRestartsDoesNotCoverAnEarlierCursor) {
  ClockGaps gaps;
  gaps.AddGap(10, 20);
  for (CommitTime low = 1000; low < 2000; low += 10) gaps.AddGap(low, low + 9);
  EXPECT_FALSE(gaps.Contains(500));
}

TEST(ClockGapsTest, CursorBetweenTheLastTwoRestartsIsNeverCovered) {
  ClockGaps gaps;
  for (CommitTime index = 0; index < 30; ++index) {
    gaps.AddGap(100 * index, 100 * index + 50 + index);
    EXPECT_FALSE(gaps.Contains(100 * index));
  }
}

}  // namespace
}  // namespace rpstore::bucket
