#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "format/byte_coding.h"

namespace rpstore::bucket {

// The lengths of alternating intervals of sequence numbers from a low-water mark on: possibly
// unfinished, finished, possibly unfinished, and so on.
using IntervalLengths = absl::InlinedVector<std::uint64_t, 4>;

// Appends nothing if `lengths` is empty. The byte that follows must not be 0xFE.
void AppendIntervalLengths(std::string& output, const IntervalLengths& lengths);
IntervalLengths ReadIntervalLengths(format::ByteReader& reader);

// The sequence numbers that one client is known to have finished. The set only grows, so requests
// and handoffs may add to it in any order.
class FinishedSequences {
 public:
  // The lowest number that is not in the set.
  std::uint64_t low_water_mark() const { return low_water_mark_; }
  bool Contains(std::uint64_t sequence) const {
    return sequence < low_water_mark_ || (!intervals_.empty() && Overlaps(sequence, sequence + 1));
  }
  // Returns whether the set has a number of the non-empty interval [begin, end).
  bool Overlaps(std::uint64_t begin, std::uint64_t end) const;
  // Adds every number below `low_water_mark`, and the finished intervals of `lengths`.
  void Add(std::uint64_t low_water_mark, std::span<const std::uint64_t> lengths);
  IntervalLengths ListIntervalLengths() const;

  struct Interval {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };
  // The numbers above the low-water mark, as ascending intervals that do not touch.
  const std::vector<Interval>& intervals() const { return intervals_; }

 private:
  void AddInterval(Interval added);

  std::uint64_t low_water_mark_ = 0;
  std::vector<Interval> intervals_;
};

}  // namespace rpstore::bucket
