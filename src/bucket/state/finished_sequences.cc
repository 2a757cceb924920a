#include "bucket/state/finished_sequences.h"

#include <algorithm>

#include <absl/algorithm/container.h>

namespace rpstore::bucket {
namespace {

constexpr char kIntervalsTag = '\xFE';

}  // namespace

void AppendIntervalLengths(std::string& output, const IntervalLengths& lengths) {
  if (lengths.empty()) return;
  output.push_back(kIntervalsTag);
  format::AppendVarint(output, lengths.size());
  for (const std::uint64_t length : lengths) format::AppendVarint(output, length);
}

IntervalLengths ReadIntervalLengths(format::ByteReader& reader) {
  IntervalLengths lengths;
  if (!reader.remaining().starts_with(kIntervalsTag)) return lengths;
  reader.ReadByte();
  const std::uint64_t count = reader.ReadVarint();
  while (lengths.size() < count && !reader.failed()) lengths.push_back(reader.ReadVarint());
  return lengths;
}

void FinishedSequences::Add(std::uint64_t low_water_mark, std::span<const std::uint64_t> lengths) {
  low_water_mark_ = std::max(low_water_mark_, low_water_mark);
  for (std::uint64_t position = low_water_mark; lengths.size() >= 2; lengths = lengths.subspan(2)) {
    const Interval interval{position + lengths[0], position + lengths[0] + lengths[1]};
    if (interval.begin < position || interval.end < interval.begin) break;  // An overflow.
    if (interval.begin != interval.end) AddInterval(interval);
    position = interval.end;
  }
  auto first_kept = intervals_.begin();
  for (; first_kept != intervals_.end() && first_kept->begin <= low_water_mark_; ++first_kept) {
    low_water_mark_ = std::max(low_water_mark_, first_kept->end);
  }
  intervals_.erase(intervals_.begin(), first_kept);
}

IntervalLengths FinishedSequences::ListIntervalLengths() const {
  IntervalLengths lengths;
  std::uint64_t position = low_water_mark_;
  for (const Interval& interval : intervals_) {
    lengths.push_back(interval.begin - position);
    lengths.push_back(interval.end - interval.begin);
    position = interval.end;
  }
  return lengths;
}

bool FinishedSequences::Overlaps(std::uint64_t begin, std::uint64_t end) const {
  const auto interval = absl::c_partition_point(
      intervals_, [begin](const Interval& other) { return other.end <= begin; });
  return begin < low_water_mark_ || (interval != intervals_.end() && interval->begin < end);
}

void FinishedSequences::AddInterval(Interval added) {
  const auto first = absl::c_partition_point(
      intervals_, [&](const Interval& other) { return other.end < added.begin; });
  auto last = first;
  for (; last != intervals_.end() && last->begin <= added.end; ++last) {
    added = {std::min(added.begin, last->begin), std::max(added.end, last->end)};
  }
  intervals_.insert(intervals_.erase(first, last), added);
}

}  // namespace rpstore::bucket
