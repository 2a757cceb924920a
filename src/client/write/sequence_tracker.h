#pragma once

#include <boost/intrusive/list.hpp>

#include <cstdint>
#include <memory>
#include <vector>

#include "protocol/client.pb.h"

namespace rpstore::client {

// The sequence numbers from `first` to before `end`. They are finished once this is destroyed: no
// mutation with one of them is sent again, and servers may forget their results.
struct SequenceLease
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

// Issues a client's sequence numbers, and tells servers which of them are finished.
class SequenceTracker {
 public:
  // Shorter finished intervals above the low-water mark are not worth their bytes in a request.
  static constexpr std::uint64_t kMinReportedLength = 256;
  static constexpr std::size_t kMaxReportedIntervals = 8;

  std::shared_ptr<const SequenceLease> LeaseSequences(std::size_t count);
  // Sets low_water_mark and sequence_interval_lengths. They may omit finished numbers.
  void DescribeFinishedSequences(wire::WriteRequest& request);

 private:
  struct Interval {
    std::uint64_t first = 0;
    std::uint64_t length = 0;
  };

  void FindLongestFinishedIntervals();

  std::uint64_t next_sequence_ = 1;
  // In ascending order.
  boost::intrusive::list<SequenceLease, boost::intrusive::constant_time_size<false>> leases_;
  std::vector<Interval> finished_intervals_;  // Ascending, as of `examined_sequence_`.
  std::uint64_t examined_sequence_ = 0;
};

}  // namespace rpstore::client
