#include "client/changes/window_state.h"

#include <algorithm>

#include "base/error.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMaxUndeliveredBytes = std::size_t{256} << 10;
// A recovery waits longer than both together, so a loss has a later time than a smaller lead.
constexpr CommitTime kMaxClockLeadMs = 20'000;
constexpr CommitTime kMaxReaderLagMs = 10'000;

// Returns regions whose ranges tile `range`, each with the slots that `keys` has there.
std::vector<KeyRegion> TileRange(const CoverageSet& keys, const KeyRange& range) {
  std::vector<KeyRegion> tiles;
  std::string low = range.low;
  for (KeyRegion& region : keys.ListCoveredRegions({range})) {
    if (low < region.range.low) tiles.push_back({{low, region.range.low}, SlotMask::None()});
    low = region.range.high;
    tiles.push_back(std::move(region));
  }
  if (low < range.high) tiles.push_back({{std::move(low), range.high}, SlotMask::None()});
  return tiles;
}

// Until real time has passed the cursor, a recovered group notices that its clock is lower. So a
// reader whose own clock is behind repeats no removal, unless it pauses for that long.
bool NeedsEarlierRemovals(const ChangeCursor& cursor, CommitTime wall_time) {
  return cursor.reader_time != 0 && wall_time + kMaxReaderLagMs >= cursor.min_commit_time;
}

}  // namespace

WindowState WindowState::MakeRereadState() const {
  WindowState state(cursor_, shard_, has_copy_, start_time_, reader_time_);
  state.cursor_.has_all_records = true;
  return state;
}

void WindowState::FillRequest(TimePoint now, wire::WindowRequest& request) const {
  request.set_min_commit_time(cursor_.min_commit_time);
  const CommitTime elapsed_ms = (now - start_time_) / std::chrono::milliseconds(1);
  if (NeedsEarlierRemovals(cursor_, reader_time_ + elapsed_ms)) {
    request.set_min_removal_time(cursor_.reader_time);
  }
  request.set_has_all_records(cursor_.has_all_records);
  request.set_shard_index(shard_.index);
  request.set_shard_count(shard_.count);
  request.set_elapsed_us((now - start_time_) / std::chrono::microseconds(1));
}

Status WindowState::AddPiece(const wire::ScanPiece& piece) {
  if (!piece.has_window()) return {StatusCode::kCorruption, "the reply has no window"};
  const wire::WindowPiece& window = piece.window();
  const ClusterId cluster_id{window.cluster_id()};
  if (cursor_.cluster_id != ClusterId{} && cursor_.cluster_id != cluster_id) {
    return MakeStatus(StatusCode::kInvalidArgument,
                      "the cursor belongs to cluster {:016x}, not to {:016x}",
                      ToInteger(cursor_.cluster_id), ToInteger(cluster_id));
  }
  cursor_.cluster_id = cluster_id;
  if (cursor_.lowest_clock == 0 || window.commit_time() < cursor_.lowest_clock) {
    cursor_.lowest_clock = window.commit_time();
  }
  if (window.commit_time() < cursor_.min_commit_time && !window.lost().empty())
    is_cursor_lost_ = true;
  if (!has_copy_) return Status::Ok();
  if (window.highest_cutoff_us() != 0) {
    cutoff_ = std::max(cutoff_, Timestamp(std::chrono::microseconds(window.highest_cutoff_us())));
  }
  const SlotMask slots = ParseRegion(piece.range()).slots;
  for (const wire::Range& range : window.erased()) erased_.Add(FromWire(range), slots);
  for (const auto* ranges : {&window.erased(), &window.joined()}) {
    for (const wire::Range& range : *ranges) possibly_erased_.Add(FromWire(range), slots);
  }
  for (const wire::Range& range : window.lost()) {
    const KeyRegion region = ParseRegion(range);
    lost_.Add(region.range, region.slots & slots);
  }
  for (const auto* ranges : {&window.erased(), &window.lost(), &window.joined()}) {
    for (const wire::Range& range : *ranges) {
      removed_.Add(FromWire(range));
      added_bytes_ += range.ByteSizeLong();
    }
  }
  return Status::Ok();
}

bool WindowState::HasRemovalBefore(const std::string& bound) const {
  return !ListRemovedRanges({"", bound}).empty();
}

bool WindowState::IsBatchDue(const std::string& frontier) const {
  return added_bytes_ > kMaxUndeliveredBytes && HasRemovalBefore(frontier);
}

std::vector<KeyRange> WindowState::ListRemovedRanges(const KeyRange& range) const {
  return removed_.ListCovered(range);
}

// A replica has cut its later erasures out of a loss, so one that overlaps the loss preceded it.
void WindowState::DescribeRemovals(const KeyRange& range,
                                   std::vector<RemovedInterval>& intervals) const {
  for (const KeyRegion& lost : TileRange(lost_, range)) {
    for (KeyRegion& erased : TileRange(erased_, lost.range)) {
      RemovedInterval& interval = intervals.emplace_back(
          RemovedInterval{std::move(erased.range), lost.slots, erased.slots - lost.slots, cutoff_});
      if (interval.erased_slots.IsAll()) continue;
      interval.possible_erasures =
          possibly_erased_.ListCoveredRegions({interval.range, ~interval.erased_slots});
    }
  }
}

void WindowState::DropRemovalsBefore(const std::string& bound) {
  for (CoverageSet* keys : {&removed_, &erased_, &possibly_erased_, &lost_})
    keys->Remove({"", bound});
  added_bytes_ = 0;
}

ChangeCursor WindowState::GetResumeCursor(std::string resume_key) const {
  ChangeCursor cursor = cursor_;
  cursor.resume_key = std::move(resume_key);
  // Only a cursor between windows can encode `reader_time`, so the rest repeats records too.
  if (NeedsEarlierRemovals(cursor_, reader_time_)) cursor.min_commit_time = cursor_.reader_time;
  cursor.reader_time = 0;
  return cursor;
}

// Every change that a piece lacks has at least that piece's clock as its time. One that all earlier
// windows lack also has at least the old minimum, which a lagging replica therefore cannot lower.
ChangeCursor WindowState::GetNextCursor() const {
  ChangeCursor cursor{
      cursor_.cluster_id, cursor_.selection_hash,
      std::max(is_cursor_lost_ ? 0 : cursor_.min_commit_time, cursor_.lowest_clock)};
  if (cursor.min_commit_time > reader_time_ + kMaxClockLeadMs) cursor.reader_time = reader_time_;
  return cursor;
}

}  // namespace rpstore::client
