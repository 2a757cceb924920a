#include "client/scan/window.h"

namespace rpstore::client {

void ScanWindow::Totals::AddSegment(const ScanSegment& segment, int sign) {
  segment_count += sign;
  if (segment.IsMissing()) missing_count += sign;
  raw_bytes += sign * static_cast<std::ptrdiff_t>(segment.raw_bytes);
  record_count += sign * static_cast<std::ptrdiff_t>(segment.record_count);
}

void ScanWindow::AddSegment(const ScanSegment& segment) {
  if (Contains(segment)) totals_.AddSegment(segment, 1);
  buffered_bytes_ += segment.raw_bytes;
  const bool is_queued = segment.state == ScanSegment::State::kQueued;
  if (is_queued && segment.history.retry_time > release_time_) {
    delayed_.emplace(segment.history.retry_time, &segment);
  } else if (is_queued) {
    ready_.insert(&segment);
  } else if (segment.state == ScanSegment::State::kReceived) {
    received_.insert(&segment);
  }
}

void ScanWindow::RemoveSegment(const ScanSegment& segment) {
  if (Contains(segment)) totals_.AddSegment(segment, -1);
  buffered_bytes_ -= segment.raw_bytes;
  if (segment.state == ScanSegment::State::kReceived) {
    received_.erase(&segment);
  } else if (segment.state == ScanSegment::State::kQueued &&
             delayed_.erase({segment.history.retry_time, &segment}) == 0) {
    ready_.erase(&segment);
  }
}

TimePoint ScanWindow::ReleaseRetries(TimePoint now) {
  release_time_ = now;
  for (auto entry = delayed_.begin(); entry != delayed_.end(); entry = delayed_.erase(entry)) {
    if (entry->first > now) return entry->first;
    ready_.insert(entry->second);
  }
  return TimePoint::max();
}

const ScanSegment* ScanWindow::FindNextReady(const SegmentMap& segments,
                                             const ScanSegment* previous, Predicate fits) {
  Resize(segments, fits);
  return FindNext(ready_, previous);
}

const ScanSegment* ScanWindow::FindNext(const SegmentSet& segments,
                                        const ScanSegment* previous) const {
  const auto next = previous == nullptr ? segments.begin() : segments.upper_bound(previous);
  return next != segments.end() && Contains(**next) ? *next : nullptr;
}

void ScanWindow::Resize(const SegmentMap& segments, Predicate fits) {
  auto end = end_ ? segments.lower_bound(*end_) : segments.end();
  // Steps back to the last segment that fits, and then forward to the first that does not.
  while (end != segments.begin()) {
    totals_.AddSegment((--end)->second, -1);
    if (fits(totals_, end->second)) break;
  }
  for (; end != segments.end() && fits(totals_, end->second); ++end)
    totals_.AddSegment(end->second, 1);
  if (end == segments.end()) {
    end_.reset();
  } else {
    end_ = end->first;
  }
}

}  // namespace rpstore::client
