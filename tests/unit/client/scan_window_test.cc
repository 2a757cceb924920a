#include <fmt/format.h>
#include <gtest/gtest.h>

#include "client/scan/coverage.h"

namespace rpstore::client {
namespace {

constexpr int kSegmentCount = 1000;
constexpr int kWindowSegmentCount = 100;

// The parameter is whether the scan is reversed.
class ScanWindowTest : public testing::TestWithParam<bool> {
 protected:
  ScanWindowTest() {
    for (int index = 1; index < kSegmentCount; ++index)
      coverage_.IsolateMissing({{fmt::format("{:04}", index), GetEndKey()}});
  }

  // Marks the ready segments of the window as requested, and returns their count.
  int RequestReadySegments(int window_segment_count = kWindowSegmentCount) {
    const auto fits = [&](const ScanWindow::Totals& earlier, const ScanSegment&) {
      ++visit_count_;
      return earlier.segment_count < window_segment_count;
    };
    int count = 0;
    coverage_.PlanReadySegments(fits, [&](const ScanSegment& segment) {
      coverage_.MarkRequested(segment, ++count, {});
      return std::size_t{0};
    });
    return count;
  }

  ScanCoverage coverage_{{KeyRange::All()}, {GetParam()}};
  int visit_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, ScanWindowTest, testing::Bool());

TEST_P(ScanWindowTest, EachDeliveredSegmentAdmitsAnotherInConstantTime) {
  ASSERT_EQ(RequestReadySegments(), kWindowSegmentCount);
  for (int index = kWindowSegmentCount; index < kSegmentCount; ++index) {
    coverage_.MarkDecoded(coverage_.front(), {});
    coverage_.PopFront();
    visit_count_ = 0;
    ASSERT_EQ(RequestReadySegments(), 1);
    ASSERT_LT(visit_count_, 10);
  }
}

TEST_P(ScanWindowTest, WalkOverWaitingSegmentsIsBoundedByTheRequestCount) {
  const auto piece = std::make_shared<ScanPiece>();
  piece->region = std::prev(coverage_.end())->second.region;
  ASSERT_TRUE(coverage_.AcceptPiece(piece));
  const auto count_visits = [&](std::size_t request_count) {
    int visit_count = 0;
    const ScanCoverage::SegmentList received = coverage_.PlanReadySegments(
        [](const ScanWindow::Totals&, const ScanSegment&) { return true; },
        [&](const ScanSegment&) {
          ++visit_count;
          return request_count;
        });
    EXPECT_EQ(received, ScanCoverage::SegmentList{&std::prev(coverage_.end())->second});
    return visit_count;
  };
  EXPECT_LE(count_visits(4), 100);
  EXPECT_EQ(count_visits(200), kSegmentCount - 1);
}

TEST_P(ScanWindowTest, SmallerWindowExcludesQueuedSegments) {
  ASSERT_EQ(RequestReadySegments(), kWindowSegmentCount);
  coverage_.Requeue(std::next(coverage_.begin(), 50)->second, {});
  EXPECT_EQ(RequestReadySegments(50), 0);
  EXPECT_EQ(coverage_.window().totals().missing_count, 50);
  EXPECT_EQ(RequestReadySegments(51), 1);
}

TEST_P(ScanWindowTest, SegmentIsNotReadyBeforeItsRetryTime) {
  const TimePoint retry_time(std::chrono::seconds(1));
  ASSERT_EQ(RequestReadySegments(), kWindowSegmentCount);
  coverage_.Requeue(coverage_.front(), {.retry_time = retry_time});
  EXPECT_EQ(coverage_.ReleaseRetries(retry_time - Duration(1)), retry_time);
  EXPECT_EQ(RequestReadySegments(), 0);
  EXPECT_EQ(coverage_.ReleaseRetries(retry_time), TimePoint::max());
  EXPECT_EQ(RequestReadySegments(), 1);
}

}  // namespace
}  // namespace rpstore::client
