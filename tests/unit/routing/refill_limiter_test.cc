#include "index/refill_limiter.h"

#include <gtest/gtest.h>

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class RefillLimiterTest : public testing::Test {
 protected:
  // Requests `key` of `page` four times a second, and returns the number of broadcasts.
  int CountBroadcasts(const KeyRange& page, const std::string& key, Duration duration) {
    const auto find_entry = [this](const RoutingTarget& target) -> std::optional<BucketDescriptor> {
      const BucketDescriptor* entry = target.FindNewestOwner(entries_);
      return entry != nullptr ? std::optional(*entry) : std::nullopt;
    };
    int count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 250ms) {
      if (limiter_.TryStartBroadcast(page, {KeyRange::ForKey(key)}, find_entry, kNodeCount, now_)) {
        ++count;
      }
    }
    return count;
  }

  static constexpr std::size_t kNodeCount = 100;
  const KeyRange page_{"a", "m"};
  std::vector<BucketDescriptor> entries_;
  TimePoint now_ = TimePoint{} + 1h;
  RefillLimiter limiter_;
};

TEST_F(RefillLimiterTest, AllPagesOfANodeShareItsPartOfOneRepetitionASecond) {
  const KeyRange other_page{"m", "z"};
  EXPECT_EQ(CountBroadcasts(page_, "b", 10s), 2);
  EXPECT_EQ(CountBroadcasts(other_page, "n", 10s), 1);
  int count = 0;
  for (int round = 0; round < 500; ++round) {
    count += CountBroadcasts(page_, "b", 1s) + CountBroadcasts(other_page, "n", 1s);
  }
  EXPECT_GT(count, 0);
  EXPECT_LT(count * kNodeCount, 1000);
}

TEST_F(RefillLimiterTest, FailuresOfOneOwnerDoNotDelayTheRefillForAnother) {
  entries_ = {{{"a", "c"}, Epoch{1}, GroupId{1}}, {{"c", "e"}, Epoch{1}, GroupId{2}}};
  EXPECT_EQ(CountBroadcasts(page_, "b", 10s), 2);
  EXPECT_EQ(CountBroadcasts(page_, "f", 10s), 1);
  EXPECT_EQ(CountBroadcasts(page_, "d", 10s), 1);
}

TEST_F(RefillLimiterTest, BroadcastsThatCorrectTheirEntriesAreNotLimited) {
  for (const std::string key : {"b", "c", "d", "e", "f"}) {
    EXPECT_EQ(CountBroadcasts(page_, key, 250ms), 1) << key;
    entries_.push_back({KeyRange::ForKey(key), Epoch{1}, GroupId{1}});
  }
}

TEST_F(RefillLimiterTest, FetchesAreLimitedOnlyAfterFutileBroadcasts) {
  EXPECT_TRUE(limiter_.TryStartFetch(page_, now_));
  EXPECT_TRUE(limiter_.TryStartFetch(page_, now_));
  CountBroadcasts(page_, "b", 1s);
  EXPECT_TRUE(limiter_.TryStartFetch(page_, now_));
  EXPECT_FALSE(limiter_.TryStartFetch(page_, now_ + 100ms));
  EXPECT_TRUE(limiter_.TryStartFetch(page_, now_ + 1s));
}

TEST_F(RefillLimiterTest, FailuresEndWithAChangeOfNodesOrWithoutRequests) {
  EXPECT_EQ(CountBroadcasts(page_, "b", 10s), 2);
  limiter_.DropExpiredFailures(now_);
  EXPECT_EQ(CountBroadcasts(page_, "b", 10s), 0);
  limiter_.ClearFailures();
  EXPECT_EQ(CountBroadcasts(page_, "b", 10s), 2);
  limiter_.DropExpiredFailures(now_ += 10min);
  EXPECT_EQ(CountBroadcasts(page_, "b", 10s), 2);
}

}  // namespace
}  // namespace rpstore
