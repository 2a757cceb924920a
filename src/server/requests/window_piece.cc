#include "server/requests/window_piece.h"

#include "routing/wire_conversion.h"

namespace rpstore {

std::optional<CommitTime> GetChangedAfter(const wire::WindowRequest& window) {
  if (window.min_commit_time() == 0 || window.has_all_records()) return std::nullopt;
  return std::min(window.min_commit_time() - 1, kMaxCommitTime);
}

void FillWindowPiece(ClusterId cluster_id, const PinnedInterval& interval, const KeyRange& covered,
                     wire::WindowPiece& piece) {
  piece.set_cluster_id(ToInteger(cluster_id));
  piece.set_commit_time(interval.commit_time);
  piece.set_highest_cutoff_us(interval.past_cutoff_us);
  for (const Removal& removal : interval.removals) {
    if (!removal.range.Overlaps(covered)) continue;
    wire::Range* message = removal.is_lost     ? piece.add_lost()
                           : removal.is_joined ? piece.add_joined()
                                               : piece.add_erased();
    ToWire(KeyRegion{removal.range.Intersect(covered), removal.slots}, *message);
  }
}

}  // namespace rpstore
