#include "client/scan/stats_collector.h"

namespace rpstore::client {

void ScanStatsCollector::CountPiece(const wire::ScanPiece& piece) {
  groups_.insert(piece.group());
  counters_.buckets += piece.bucket_starts();
  if (!lowest_covered_key_ || piece.range().low() < *lowest_covered_key_) {
    lowest_covered_key_ = piece.range().low();
    entered_bucket_count_ = 0;
  }
  if (piece.range().low() == *lowest_covered_key_ && !piece.starts_at_bucket())
    ++entered_bucket_count_;
}

void ScanStatsCollector::ForgetPieces() {
  groups_.clear();
  counters_.buckets = entered_bucket_count_ = 0;
  lowest_covered_key_.reset();
}

ScanStats ScanStatsCollector::GetStats(TimePoint now, ScanTimeline::Phase current_phase) const {
  ScanStats stats = counters_;
  stats.groups = groups_.size();
  stats.buckets += entered_bucket_count_;
  timeline_.FillStats(now, current_phase, stats);
  return stats;
}

}  // namespace rpstore::client
