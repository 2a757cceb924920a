#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <string>

#include "client/scan/window.h"

namespace rpstore::client {

// The undelivered part of a scan's ranges x hash slots, and the only code that changes a segment.
//
// Invariant: the segments tile that part, and one leaves only from the front, once decoded. So in
// all slots, each key of the ranges before the first segment has been covered exactly once.
class ScanCoverage {
 public:
  using SegmentList = absl::InlinedVector<const ScanSegment*, 4>;

  // The mean size of recent pieces, which predicts that of a missing segment.
  struct PieceEstimate {
    std::size_t sample_count = 0;
    double raw_bytes = 0;
    double record_count = 0;
  };

  ScanCoverage(const KeyRegion& region, ScanOrder order);

  // Requires that `region` overlaps no segment, and that none has left yet.
  void AddRegion(const KeyRegion& region);

  // Iterates over (position, segment), by start bound in scan order and then by lowest slot.
  auto begin() const { return segments_.begin(); }
  auto end() const { return segments_.end(); }
  bool empty() const { return segments_.empty(); }
  std::size_t size() const { return segments_.size(); }
  const ScanSegment& front() const { return segments_.begin()->second; }
  ScanOrder order() const { return order_; }
  const PieceEstimate& estimate() const { return estimate_; }

  // See ScanWindow.
  const ScanWindow& window() const { return window_; }
  TimePoint ReleaseRetries(TimePoint now) { return window_.ReleaseRetries(now); }
  // Sizes the window by `fits`, and passes its ready segments to `plan` in order. `plan` returns
  // the scan's number of requests. The walk ends once too many segments for that number have stayed
  // queued, since it is repeated after every reply. Returns the received segments of the window.
  SegmentList PlanReadySegments(ScanWindow::Predicate fits,
                                absl::FunctionRef<std::size_t(const ScanSegment&)> plan);

  // Shrinks the queued `segment` to its part in `owned`, which has its start and its lowest slot.
  // It absorbs the later queued segments of `owned` that start there too.
  void FitToOwner(const ScanSegment& segment, const KeyRegion& owned);
  // Splits a missing `segment` if `bound` lies strictly inside it. Returns the later part.
  const ScanSegment& SplitAt(const ScanSegment& segment, const std::string& bound);
  // Splits the missing segments at the edges of `region`, and returns those inside it.
  SegmentList IsolateMissing(const KeyRegion& region);
  // Returns the parts of `region` that still wait for the request `request_id`, as whole segments.
  SegmentList ListUnanswered(std::uint64_t request_id, const KeyRegion& region);

  void MarkRequested(const ScanSegment& segment, std::uint64_t request_id, const OwnerHint& owner);
  // For a segment that was refused, left out, hedged, or failed to decode.
  void Requeue(const ScanSegment& segment, FetchHistory history);
  // Marks the missing parts of piece->region as received, and returns whether there were any.
  // Invalidates the references to missing segments.
  bool AcceptPiece(const std::shared_ptr<const ScanPiece>& piece);
  void MarkDecoding(const ScanSegment& segment);
  void MarkDecoded(const ScanSegment& segment, DecodedEntries decoded);
  // Requires that the first segment is decoded.
  DecodedEntries PopFront();

  // Lists the first few missing regions, for an error message. Requires !empty().
  std::string DescribeMissing() const;

 private:
  ScanSegment& AddSegment(ScanSegment segment);
  SegmentMap::iterator EraseEntry(SegmentMap::iterator entry);
  void UpdateSegment(const ScanSegment& segment, absl::FunctionRef<void(ScanSegment&)> update);
  // Splits a missing `segment` that has some but not only `slots`. Returns the part that has them.
  const ScanSegment& SplitSlots(const ScanSegment& segment, SlotMask slots);
  // Replaces `parts` of `region` by the fewest segments with disjoint ranges.
  SegmentList JoinSegments(const SegmentList& parts, const KeyRegion& region);

  ScanOrder order_;
  SegmentMap segments_;
  ScanWindow window_{order_};
  PieceEstimate estimate_;
};

}  // namespace rpstore::client
