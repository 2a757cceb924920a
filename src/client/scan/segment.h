#pragma once

#include <bit>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "client/cluster_view.h"
#include "client/scan/piece.h"
#include "client/scan/scan_order.h"

namespace rpstore::client {

using ReadPositions = google::protobuf::RepeatedPtrField<wire::ReadPosition>;

// What the earlier requests for a segment mean for its next one.
struct FetchHistory {
  bool is_stripe = false;           // A part of a large result, which any replica may send.
  std::uint64_t min_limit = 0;      // Grows while limited requests return too few records.
  std::optional<Peer> redirect;     // Gets the next request, unless the image names an owner.
  std::uint32_t forward_count = 0;  // Includes redirects.
  std::uint32_t hedge_count = 0;
  // Of the reply that left the stripe out. They hold for the segment's keys in all slots.
  std::shared_ptr<const ReadPositions> read_positions;
  RetryState retry;
  TimePoint retry_time;  // The segment is not requested earlier.
};

// A region of a scan whose keys are all in the same state.
struct ScanSegment {
  enum class State : std::uint8_t { kQueued, kRequested, kReceived, kDecoding, kDecoded };

  // Whether no reply has covered the segment.
  bool IsMissing() const { return state <= State::kRequested; }

  KeyRegion region;
  State state = State::kQueued;
  FetchHistory history;
  std::uint64_t request_id = 0;  // Of the latest request.
  OwnerHint owner;               // That the latest request relied on.

  // Set once received. The sizes are estimates, but `record_count` is exact once decoded.
  std::shared_ptr<const ScanPiece> piece;
  std::size_t raw_bytes = 0;
  std::size_t record_count = 0;
  DecodedEntries decoded;
};

using SegmentPosition = std::pair<std::string, int>;  // The start bound and the lowest slot.

// Compares segments and positions, by start bound in scan order and then by lowest slot.
struct SegmentOrder {
  using is_transparent = void;
  using PositionView = std::pair<std::string_view, int>;

  static PositionView GetPosition(const SegmentPosition& position) { return position; }
  PositionView GetPosition(const ScanSegment* segment) const {
    return {order.GetStart(segment->region.range), std::countr_zero(segment->region.slots.bits())};
  }
  bool operator()(const auto& left, const auto& right) const {
    const auto [left_start, left_slot] = GetPosition(left);
    const auto [right_start, right_slot] = GetPosition(right);
    const int comparison = left_start.compare(right_start);
    return comparison == 0 ? left_slot < right_slot : (comparison < 0) != order.reverse;
  }

  ScanOrder order;
};

using SegmentMap = std::map<SegmentPosition, ScanSegment, SegmentOrder>;

}  // namespace rpstore::client
