#include "placement/delay_tracker.h"

#include <gtest/gtest.h>

namespace rpstore::placement {
namespace {

using namespace std::chrono_literals;
using Sample = DelayTracker::Sample;

class DelayTrackerTest : public testing::Test {
 protected:
  void RecordSample(const Sample& sample) {
    now_ += DelayTracker::kSamplePeriod + sample.timer_delay;
    tracker_.RecordSample(now_, sample);
  }

  // Returns whether the node was congested at any time.
  bool RecordSamples(Duration duration, const Sample& sample) {
    bool was_congested = false;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      RecordSample(sample);
      was_congested |= IsCongested();
    }
    return was_congested;
  }

  bool IsCongested() const { return tracker_.congestion_time().has_value(); }

  DelayTracker tracker_;
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(DelayTrackerTest, EachKindOfQueueIsCongestionAfterSixSamples) {
  for (const Sample& sample :
       {Sample{.load = {10ms, 0.8}}, Sample{.load = {0ms, 1}},
        Sample{.load = {0ms, 0.8}, .timer_delay = 3ms}, Sample{.is_throttling_writes = true},
        Sample{.unsent_bytes = 1 << 20}}) {
    tracker_.ResetCongestion();
    EXPECT_FALSE(RecordSamples(250ms, sample));
    EXPECT_TRUE(RecordSamples(50ms, sample));
  }
}

TEST_F(DelayTrackerTest, BusyNodeWithoutDelayAndDelayedNodeWithSpareTimeAreNotCongested) {
  EXPECT_FALSE(RecordSamples(1min, {.load = {1ms, 0.9}}));
  EXPECT_FALSE(RecordSamples(1min, {.load = {50ms, 0.1}}));
}

TEST_F(DelayTrackerTest, StallsOfHalfOfTheTimeAreNoCongestion) {
  for (int stall = 0; stall < 100; ++stall) {
    RecordSample({.load = {500ms, 1}, .timer_delay = 1s});
    EXPECT_FALSE(RecordSamples(200ms, {.load = {100ms, 1}}));
    EXPECT_FALSE(RecordSamples(800ms, {.load = {1ms, 0.8}}));
  }
}

TEST_F(DelayTrackerTest, QueueInThreeOfFourSamplesIsCongestion) {
  for (int period = 0; period < 15; ++period) {
    RecordSamples(150ms, {.load = {10ms, 0.8}});
    RecordSample({.load = {0ms, 0.8}});
  }
  EXPECT_GT(tracker_.congestion_time(), 1s);
}

TEST_F(DelayTrackerTest, CongestionOutlastsAShortGapAndEndsAfterASecond) {
  RecordSamples(10s, {.load = {10ms, 0.8}});
  RecordSamples(500ms, {});
  EXPECT_GT(tracker_.congestion_time(), 9s);
  RecordSamples(500ms, {});
  EXPECT_FALSE(IsCongested());
}

TEST_F(DelayTrackerTest, CongestionTimeIncludesTheDelayOfItsSamplesButNoStall) {
  RecordSamples(300ms, {.load = {10ms, 1}});
  RecordSample({.load = {10ms, 1}, .timer_delay = 5s});
  RecordSample({.load = {10ms, 1}});
  EXPECT_LT(tracker_.congestion_time(), 1s);
  RecordSamples(5s, {.load = {200ms, 1}, .timer_delay = 200ms});
  EXPECT_GT(tracker_.congestion_time(), 4s);
}

TEST_F(DelayTrackerTest, OverloadOfTheWholeClusterAddsNoCongestionTime) {
  RecordSamples(2min, {.load = {10ms, 1}, .mean_busy_fraction = 0.95});
  EXPECT_EQ(tracker_.congestion_time(), 0s);
  RecordSamples(5s, {.load = {10ms, 1}, .mean_busy_fraction = 0.7});
  RecordSamples(1s, {.load = {10ms, 0.75}, .mean_busy_fraction = 0.7});
  EXPECT_EQ(tracker_.congestion_time(), 4s);
}

TEST_F(DelayTrackerTest, LongestStallIsRememberedForTwoToFourMinutes) {
  RecordSamples(1min, {});
  EXPECT_EQ(tracker_.GetLongestStall(now_), 0ms);
  RecordSample({.timer_delay = 400ms});
  RecordSample({.timer_delay = 100ms});
  RecordSamples(2min, {});
  EXPECT_EQ(tracker_.GetLongestStall(now_), 400ms);
  EXPECT_EQ(tracker_.GetLongestStall(now_ + 2min), 0ms);
  RecordSamples(2min, {});
  EXPECT_EQ(tracker_.GetLongestStall(now_), 0ms);
}

}  // namespace
}  // namespace rpstore::placement
