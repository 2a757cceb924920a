#include "client/write/sequence_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace rpstore::client {
namespace {

using LeasePointer = std::shared_ptr<const SequenceLease>;

wire::WriteRequest DescribeFinished(SequenceTracker& tracker) {
  wire::WriteRequest request;
  tracker.DescribeFinishedSequences(request);
  return request;
}

bool IsReportedFinished(const wire::WriteRequest& request, std::uint64_t sequence) {
  std::uint64_t end = request.low_water_mark();
  bool is_finished = true;
  for (const std::uint64_t length : request.sequence_interval_lengths()) {
    if (sequence < end) return is_finished;
    end += length;
    is_finished = !is_finished;
  }
  return sequence < end && is_finished;
}

TEST(SequenceTrackerTest, OneUnfinishedNumberDoesNotHoldBackLaterOnes) {
  SequenceTracker tracker;
  LeasePointer stuck = tracker.LeaseSequences(1);
  tracker.LeaseSequences(1000);
  const LeasePointer current = tracker.LeaseSequences(1);
  EXPECT_EQ(DescribeFinished(tracker).low_water_mark(), 1);
  EXPECT_THAT(DescribeFinished(tracker).sequence_interval_lengths(), testing::ElementsAre(1, 1000));

  stuck = nullptr;
  EXPECT_EQ(DescribeFinished(tracker).low_water_mark(), current->first);
  EXPECT_THAT(DescribeFinished(tracker).sequence_interval_lengths(), testing::IsEmpty());
}

TEST(SequenceTrackerTest, ReportIsBoundedAndNeverIncludesALeasedNumber) {
  std::mt19937_64 random(1);
  SequenceTracker tracker;
  std::vector<LeasePointer> leases(40);
  int max_length_count = 0;
  for (int step = 0; step < 5000; ++step) {
    leases[random() % leases.size()] = tracker.LeaseSequences(1 + random() % 300);
    const wire::WriteRequest request = DescribeFinished(tracker);
    max_length_count = std::max(max_length_count, request.sequence_interval_lengths_size());
    for (const LeasePointer& lease : leases) {
      if (!lease) continue;
      ASSERT_FALSE(IsReportedFinished(request, lease->first));
      ASSERT_FALSE(IsReportedFinished(request, lease->end - 1));
    }
  }
  EXPECT_EQ(max_length_count, 2 * SequenceTracker::kMaxReportedIntervals);
}

}  // namespace
}  // namespace rpstore::client
