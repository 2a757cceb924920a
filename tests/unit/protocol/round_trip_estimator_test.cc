#include "protocol/round_trip_estimator.h"

#include <gtest/gtest.h>

namespace rpstore {
namespace {

using namespace std::chrono_literals;

class RoundTripEstimatorTest : public testing::Test {
 protected:
  void RecordSamples(int count, Duration round_trip, Duration interval) {
    for (; count > 0; --count) estimator_.RecordSample(round_trip, now_ += interval);
  }
  Duration GetRoundTrip() const { return estimator_.GetRoundTrip(now_); }

  RoundTripEstimator estimator_;
  TimePoint now_ = TimePoint{} + 1h;
};

TEST_F(RoundTripEstimatorTest, FollowsTheFirstSampleAndThenThreeInARow) {
  EXPECT_EQ(GetRoundTrip(), 0ms);
  RecordSamples(1, 200ms, 1s);
  EXPECT_EQ(GetRoundTrip(), 200ms);
  RecordSamples(3, 1ms, 1ms);
  EXPECT_EQ(GetRoundTrip(), 1ms);
  RecordSamples(3, 800ms, 1s);
  EXPECT_EQ(GetRoundTrip(), 800ms);
}

TEST_F(RoundTripEstimatorTest, RepliesOfANodeThatResumesCountOnce) {
  RecordSamples(5, 1ms, 1s);
  now_ += 1min;
  RecordSamples(100, 1500ms, 100us);
  EXPECT_LE(GetRoundTrip(), 1ms);
}

TEST_F(RoundTripEstimatorTest, UpperBoundsProlongAndLowerTheEstimate) {
  RecordSamples(5, 200ms, 1s);
  for (int count = 0; count < 10; ++count) estimator_.RecordUpperBound(1s, now_ += 5s);
  EXPECT_EQ(GetRoundTrip(), 200ms);
  for (int count = 0; count < 3; ++count) estimator_.RecordUpperBound(2ms, now_ += 1s);
  EXPECT_EQ(GetRoundTrip(), 2ms);
  now_ += 1min;
  EXPECT_EQ(GetRoundTrip(), 0ms);
}

}  // namespace
}  // namespace rpstore
