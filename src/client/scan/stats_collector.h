#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>

#include "client/scan/timeline.h"

namespace rpstore::client {

// Accumulates the ScanStats of one scan.
class ScanStatsCollector {
 public:
  explicit ScanStatsCollector(TimePoint start_time) : timeline_(start_time) {}

  // Counts the group and the buckets of a piece that covered missing keys.
  void CountPiece(const wire::ScanPiece& piece);
  void ForgetPieces();
  // For the fields that are plain sums or maxima.
  ScanStats& counters() { return counters_; }
  ScanTimeline& timeline() { return timeline_; }
  // The time that the timeline has not attributed counts for `current_phase`.
  ScanStats GetStats(TimePoint now, ScanTimeline::Phase current_phase) const;

 private:
  ScanStats counters_;
  ScanTimeline timeline_;
  absl::flat_hash_set<std::uint64_t> groups_;
  std::optional<std::string> lowest_covered_key_;
  std::uint64_t entered_bucket_count_ = 0;  // Those that contain that key but begin below it.
};

}  // namespace rpstore::client
