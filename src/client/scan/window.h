#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <utility>

#include "client/scan/segment.h"

namespace rpstore::client {

// The prefix of a scan's segments that it may fetch and decode, and an index of the segments that
// need either. Both are updated incrementally, so a step does not visit the idle segments.
class ScanWindow {
 public:
  struct Totals {
    std::ptrdiff_t segment_count = 0;
    std::ptrdiff_t missing_count = 0;
    // Of the segments that are not missing.
    std::ptrdiff_t raw_bytes = 0;
    std::ptrdiff_t record_count = 0;

    // `sign` is 1 or -1.
    void AddSegment(const ScanSegment& segment, int sign);
  };
  // Whether a segment belongs to the window, given the totals of all before it. If it holds for a
  // segment, it must hold for the earlier ones.
  using Predicate = absl::FunctionRef<bool(const Totals&, const ScanSegment&)>;

  explicit ScanWindow(ScanOrder order) : order_{order}, ready_(order_), received_(order_) {}

  // A segment's state, sizes, position and retry time may change only while it is removed.
  void AddSegment(const ScanSegment& segment);
  void RemoveSegment(const ScanSegment& segment);

  // Makes the queued segments ready whose retry time has come. Returns the next retry time.
  TimePoint ReleaseRetries(TimePoint now);
  // Returns the first segment after `previous` that may be requested, if `fits`
  // accepts it, and otherwise nullptr. `previous` is nullptr to start at the front.
  const ScanSegment* FindNextReady(const SegmentMap& segments, const ScanSegment* previous,
                                   Predicate fits);
  // Returns the first received segment after `previous`, within the window as the latest
  // FindNextReady has sized it.
  const ScanSegment* FindNextReceived(const ScanSegment* previous) const {
    return FindNext(received_, previous);
  }

  // Of the window, as the latest FindNextReady has sized it.
  const Totals& totals() const { return totals_; }
  // Includes the segments beyond the window.
  std::size_t buffered_bytes() const { return buffered_bytes_; }

 private:
  using SegmentSet = absl::btree_set<const ScanSegment*, SegmentOrder>;

  const ScanSegment* FindNext(const SegmentSet& segments, const ScanSegment* previous) const;
  bool Contains(const ScanSegment& segment) const { return !end_ || order_(&segment, *end_); }
  void Resize(const SegmentMap& segments, Predicate fits);

  SegmentOrder order_;
  std::optional<SegmentPosition> end_;  // Exclusive. Unset while the window has all segments.
  Totals totals_;
  std::size_t buffered_bytes_ = 0;
  SegmentSet ready_;
  SegmentSet received_;
  absl::btree_set<std::pair<TimePoint, const ScanSegment*>> delayed_;  // By retry time.
  TimePoint release_time_;  // Of the latest ReleaseRetries.
};

}  // namespace rpstore::client
