#include "client/write/sequence_tracker.h"

#include <algorithm>

namespace rpstore::client {

std::shared_ptr<const SequenceLease> SequenceTracker::LeaseSequences(std::size_t count) {
  auto lease = std::make_shared<SequenceLease>();
  lease->first = next_sequence_;
  lease->end = next_sequence_ += count;
  leases_.push_back(*lease);
  return lease;
}

void SequenceTracker::DescribeFinishedSequences(wire::WriteRequest& request) {
  if (next_sequence_ - examined_sequence_ >= kMinReportedLength) FindLongestFinishedIntervals();
  std::uint64_t position = leases_.empty() ? next_sequence_ : leases_.front().first;
  request.set_low_water_mark(position);
  for (const Interval& interval : finished_intervals_) {
    if (interval.first < position) continue;
    request.add_sequence_interval_lengths(interval.first - position);
    request.add_sequence_interval_lengths(interval.length);
    position = interval.first + interval.length;
  }
}

void SequenceTracker::FindLongestFinishedIntervals() {
  examined_sequence_ = next_sequence_;
  finished_intervals_.clear();
  const SequenceLease* previous = nullptr;
  for (const SequenceLease& lease : leases_) {
    if (previous != nullptr && lease.first - previous->end >= kMinReportedLength) {
      finished_intervals_.push_back({previous->end, lease.first - previous->end});
    }
    previous = &lease;
  }
  if (finished_intervals_.size() <= kMaxReportedIntervals) return;
  std::ranges::stable_sort(finished_intervals_, std::greater(), &Interval::length);
  finished_intervals_.resize(kMaxReportedIntervals);
  std::ranges::sort(finished_intervals_, std::less(), &Interval::first);
}

}  // namespace rpstore::client
