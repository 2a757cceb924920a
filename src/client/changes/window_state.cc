#include "client/changes/window_state.h"

#include <algorithm>

#include "base/error.h"
#include "base/upgrade.h"
#include "routing/wire_conversion.h"

namespace rpstore::client {
namespace {

constexpr std::size_t kMaxUndeliveredBytes = std::size_t{256} << 10;

}  // namespace

void WindowState::FillRequest(TimePoint now, wire::WindowRequest& request) const {
  request.set_min_commit_time(cursor_.min_commit_time);
  request.set_shard_index(shard_.index);
  request.set_shard_count(shard_.count);
  request.set_elapsed_us((now - start_time_) / std::chrono::microseconds(1));
}

Status WindowState::AddPiece(const wire::ScanPiece& piece) {
  // Compatibility with 0.6.0: it answers as to an ordinary scan.
  if (!piece.has_window()) {
    return CheckUpgradeFinalized(ClusterVersion::kRelease06, "reading changes");
  }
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
  if (!has_copy_) return Status::Ok();
  for (const wire::Range& range : window.erased()) erased_.Add(FromWire(range));
  for (const wire::Range& range : window.lost()) lost_.Add(FromWire(range));
  if (window.erased_size() + window.lost_size() > 0) added_bytes_ += window.ByteSizeLong();
  return Status::Ok();
}

bool WindowState::HasRemovalBefore(const std::string& bound) const {
  return !erased_.ListCovered({"", bound}).empty() || !lost_.ListCovered({"", bound}).empty();
}

bool WindowState::IsBatchDue(const std::string& frontier) const {
  return added_bytes_ > kMaxUndeliveredBytes && HasRemovalBefore(frontier);
}

WindowState::Removals WindowState::TakeRemovals(const KeyRange& range) {
  Removals removals{.lost = lost_.ListCovered(range)};
  for (const KeyRange& lost : removals.lost) erased_.Remove(lost);
  removals.erased = erased_.ListCovered(range);
  erased_.Remove({"", range.high});
  lost_.Remove({"", range.high});
  added_bytes_ = 0;
  return removals;
}

ChangeCursor WindowState::GetResumeCursor(std::string resume_key) const {
  ChangeCursor cursor = cursor_;
  cursor.resume_key = std::move(resume_key);
  return cursor;
}

// Every change that a piece lacks has at least that piece's clock as its time. One that all earlier
// windows lack also has at least the old minimum, which a lagging replica therefore cannot lower.
ChangeCursor WindowState::GetNextCursor() const {
  return {cursor_.cluster_id, cursor_.selection_hash,
          std::max(cursor_.min_commit_time, cursor_.lowest_clock)};
}

}  // namespace rpstore::client
