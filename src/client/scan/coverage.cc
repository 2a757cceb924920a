#include "client/scan/coverage.h"

#include <absl/algorithm/container.h>

#include "base/error.h"
#include "base/planted_bug.h"
#include "routing/coverage_set.h"

namespace rpstore::client {
namespace {

using State = ScanSegment::State;

constexpr std::size_t kEstimateSampleCount = 8;

// Every segment is a mutable element of a ScanCoverage, which hands out only const references.
ScanSegment& GetMutable(const ScanSegment& segment) { return const_cast<ScanSegment&>(segment); }

}  // namespace

ScanCoverage::ScanCoverage(const KeyRegion& region, ScanOrder order)
    : order_(order), segments_(SegmentOrder{order}) {
  AddRegion(region);
}

void ScanCoverage::AddRegion(const KeyRegion& region) {
  if (!region.empty()) AddSegment({region});
}

ScanSegment& ScanCoverage::AddSegment(ScanSegment segment) {
  SegmentPosition position(segments_.key_comp().GetPosition(&segment));
  const auto [entry, is_new] = segments_.emplace(std::move(position), std::move(segment));
  RP_CHECK(is_new);
  window_.AddSegment(entry->second);
  return entry->second;
}

SegmentMap::iterator ScanCoverage::EraseEntry(SegmentMap::iterator entry) {
  window_.RemoveSegment(entry->second);
  return segments_.erase(entry);
}

void ScanCoverage::UpdateSegment(const ScanSegment& segment,
                                 absl::FunctionRef<void(ScanSegment&)> update) {
  window_.RemoveSegment(segment);
  update(GetMutable(segment));
  window_.AddSegment(segment);
}

ScanCoverage::SegmentList ScanCoverage::PlanReadySegments(
    ScanWindow::Predicate fits, absl::FunctionRef<std::size_t(const ScanSegment&)> plan) {
  // Enough to pass the waiting stripes of each busy group, and reach those of an idle one.
  constexpr std::size_t kMinWaitingSegments = 64;
  constexpr std::size_t kWaitingSegmentsPerRequest = 8;
  std::size_t waiting_count = 0;
  std::size_t max_waiting_count = kMinWaitingSegments;
  const ScanSegment* segment = nullptr;
  while ((segment = window_.FindNextReady(segments_, segment, fits)) != nullptr &&
         waiting_count < max_waiting_count) {
    max_waiting_count = kMinWaitingSegments + kWaitingSegmentsPerRequest * plan(*segment);
    if (segment->state == ScanSegment::State::kQueued) ++waiting_count;
  }
  SegmentList received;
  for (segment = nullptr; (segment = window_.FindNextReceived(segment)) != nullptr;)
    received.push_back(segment);
  return received;
}

const ScanSegment& ScanCoverage::SplitAt(const ScanSegment& segment, const std::string& bound) {
  RP_CHECK(segment.IsMissing());
  if (bound <= segment.region.range.low || bound >= segment.region.range.high) return segment;
  ScanSegment later = segment;
  order_.SetStart(later.region.range, bound);
  order_.SetEnd(GetMutable(segment).region.range, bound);
  return AddSegment(std::move(later));
}

const ScanSegment& ScanCoverage::SplitSlots(const ScanSegment& segment, SlotMask slots) {
  const SlotMask held = segment.region.slots;
  if (slots.Covers(held)) return segment;
  // `segment` keeps its lowest slot, and thus its position.
  const bool stays_inside = slots.Overlaps(held.GetLowest(1));
  ScanSegment other = segment;
  other.region.slots = stays_inside ? held - slots : held & slots;
  GetMutable(segment).region.slots -= other.region.slots;
  const ScanSegment& added = AddSegment(std::move(other));
  return stays_inside ? segment : added;
}

ScanCoverage::SegmentList ScanCoverage::IsolateMissing(const KeyRegion& region) {
  SegmentList missing;
  if (region.empty()) return missing;
  const std::string& start = order_.GetStart(region.range);
  const std::string& end = order_.GetEnd(region.range);
  // Walks backward until each slot has had the segment that contains `start`.
  SlotMask open_slots = region.slots;
  for (auto entry = segments_.lower_bound({end, 0});
       entry != segments_.begin() && !open_slots.empty();) {
    const auto& [position, segment] = *--entry;
    if (segment.IsMissing() && segment.region.Overlaps(region)) missing.push_back(&segment);
    if (!order_.Precedes(start, position.first)) open_slots -= segment.region.slots;
  }
  absl::c_reverse(missing);
  for (const ScanSegment*& segment : missing) {
    segment = &SplitAt(SplitSlots(*segment, region.slots), start);
    SplitAt(*segment, end);
  }
  return missing;
}

ScanCoverage::SegmentList ScanCoverage::JoinSegments(const SegmentList& parts,
                                                     const KeyRegion& region) {
  if (parts.size() < 2) return parts;
  CoverageSet regions;
  for (const ScanSegment* part : parts) {
    regions.Add(part->region.range, part->region.slots);
    EraseEntry(segments_.find(part));
  }
  SegmentList joined;
  for (KeyRegion& part : regions.ListCoveredRegions(region))
    joined.push_back(&AddSegment({std::move(part)}));
  return joined;
}

void ScanCoverage::FitToOwner(const ScanSegment& segment, const KeyRegion& owned) {
  RP_CHECK(owned.slots.Overlaps(segment.region.slots.GetLowest(1)));
  const ScanSegment& remainder =
      SplitAt(SplitSlots(segment, owned.slots), order_.GetEnd(owned.range));
  // Nothing shows that the ranges of later owners are large. As stripes, thousands of small ones
  // would each take a request of their own.
  if (&remainder != &segment) GetMutable(remainder).history.is_stripe = false;
  if (segment.region.slots == owned.slots) return;
  const std::string& start = order_.GetStart(segment.region.range);
  for (auto entry = segments_.upper_bound(&segment);
       entry != segments_.end() && entry->first.first == start;) {
    const ScanSegment& other = entry->second;
    // A part that SplitSlots adds has a later position, so the loop still reaches it.
    if (other.state != State::kQueued || !other.region.slots.Overlaps(owned.slots) ||
        &SplitSlots(other, owned.slots) != &other) {
      ++entry;
      continue;
    }
    SplitAt(other, order_.GetEnd(segment.region.range));
    SplitAt(segment, order_.GetEnd(other.region.range));
    GetMutable(segment).region.slots |= other.region.slots;
    entry = EraseEntry(entry);
  }
}

ScanCoverage::SegmentList ScanCoverage::ListUnanswered(std::uint64_t request_id,
                                                       const KeyRegion& region) {
  SegmentList unanswered;
  for (const ScanSegment* segment : IsolateMissing(region)) {
    if (segment->state == State::kRequested && segment->request_id == request_id)
      unanswered.push_back(segment);
  }
  return unanswered;
}

void ScanCoverage::MarkRequested(const ScanSegment& segment, std::uint64_t request_id,
                                 const OwnerHint& owner) {
  RP_CHECK(segment.state == State::kQueued);
  UpdateSegment(segment, [&](ScanSegment& requested) {
    requested.state = State::kRequested;
    requested.request_id = request_id;
    requested.owner = owner;
    requested.history.redirect.reset();
  });
}

void ScanCoverage::Requeue(const ScanSegment& segment, FetchHistory history) {
  RP_CHECK(segment.state == State::kRequested || segment.state == State::kDecoding);
  UpdateSegment(segment, [&](ScanSegment& queued) {
    queued.state = State::kQueued;
    queued.history = std::move(history);
    queued.piece = nullptr;
    queued.raw_bytes = queued.record_count = 0;
  });
}

bool ScanCoverage::AcceptPiece(const std::shared_ptr<const ScanPiece>& piece) {
  SlotMask slots = piece->region.slots;
  if (IsBugPlanted("scan_skips_slot")) slots |= (~slots).GetLowest(1);
  bool is_used = false;
  double raw_bytes = 0;
  double record_count = 0;
  for (DecodeChunk& chunk : DivideIntoChunks(*piece)) {
    raw_bytes += chunk.raw_bytes;
    record_count += chunk.record_count;
    const KeyRegion region{std::move(chunk.range), slots};
    for (const ScanSegment* segment : JoinSegments(IsolateMissing(region), region)) {
      UpdateSegment(*segment, [&](ScanSegment& received) {
        received.state = State::kReceived;
        received.piece = piece;
        received.raw_bytes = chunk.raw_bytes;
        received.record_count = chunk.record_count;
      });
      is_used = true;
    }
  }
  if (!is_used) return false;
  const double weight = 1.0 / std::min(++estimate_.sample_count, kEstimateSampleCount);
  estimate_.raw_bytes += weight * (raw_bytes - estimate_.raw_bytes);
  estimate_.record_count += weight * (record_count - estimate_.record_count);
  return true;
}

void ScanCoverage::MarkDecoding(const ScanSegment& segment) {
  RP_CHECK(segment.state == State::kReceived);
  UpdateSegment(segment, [](ScanSegment& decoding) { decoding.state = State::kDecoding; });
}

void ScanCoverage::MarkDecoded(const ScanSegment& segment, DecodedEntries decoded) {
  UpdateSegment(segment, [&](ScanSegment& finished) {
    finished.state = State::kDecoded;
    finished.piece = nullptr;
    finished.record_count = decoded.entries.size();
    finished.decoded = std::move(decoded);
  });
}

DecodedEntries ScanCoverage::PopFront() {
  RP_CHECK(front().state == State::kDecoded);
  window_.RemoveSegment(front());
  return std::move(segments_.extract(segments_.begin()).mapped().decoded);
}

std::string ScanCoverage::DescribeMissing() const {
  constexpr std::size_t kMaxListedRegions = 8;
  // Segments that the window has not reached are missing too, but they are not the cause.
  CoverageSet missing;
  for (const auto& [position, segment] : segments_) {
    if (&segment == &front() || (segment.IsMissing() && segment.request_id != 0))
      missing.Add(segment.region.range, segment.region.slots);
  }
  const std::vector<KeyRegion> regions = missing.ListCoveredRegions({KeyRange::All()});
  std::string text;
  for (std::size_t index = 0; index < regions.size(); ++index) {
    if (index == kMaxListedRegions)
      return fmt::format("{} and {} more", text, regions.size() - index);
    text += (index == 0 ? "" : ", ") + regions[index].ToString();
  }
  return text;
}

}  // namespace rpstore::client
