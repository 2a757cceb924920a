#include "bucket/host_context.h"

namespace rpstore::bucket {

BucketMetrics::BucketMetrics(Metrics& metrics)
    : mutations(metrics.GetCounter("mutations_total", "Mutations answered as a group's leader")),
      refused_mutations(metrics.GetCounter(
          "mutations_refused_total", "Mutations refused as unavailable, overloaded or disk_full")),
      splits(metrics.GetCounter("bucket_splits_total", "Bucket splits")),
      merges(metrics.GetCounter("bucket_merges_total", "Bucket merges")),
      committed_handoffs(metrics.GetCounter("handoffs_committed_total", "Committed handoffs")),
      aborted_handoffs(metrics.GetCounter("handoffs_aborted_total", "Aborted handoffs")),
      handoff_bytes(metrics.GetCounter("handoff_sent_bytes_total", "Bytes sent in handoff chunks")),
      suspensions(metrics.GetCounter("apply_suspensions_total",
                                     "Inserts that waited for a disk read, on any replica")),
      block_records(metrics.GetCounter(
          "block_records_stored_total",
          "Records stored in the blocks that their client sent, on any replica")),
      buckets(metrics.GetGauge("led_buckets", "Buckets of the groups that this node leads")),
      open_handoffs(metrics.GetGauge("handoffs_open",
                                     "Unfinished handoffs from the groups that this node leads")),
      deduplication_bytes(
          metrics.GetGauge("deduplication_bytes", "Size of this node's deduplication tables")),
      freeze_duration(metrics.GetLatencyHistogram(
          "handoff_freeze_seconds", "Time from a handoff's freeze until the source's decision")),
      write_hold_duration(metrics.GetLatencyHistogram(
          "handoff_write_hold_seconds", "Time that a write request waited for a handoff")) {}

std::uint64_t HostContext::GetWallTimeUs() const {
  return ToMicroseconds(std::max(runtime.GetWallTime().time_since_epoch(), Duration::zero()));
}

void HostContext::ObserveTimeSince(prometheus::Histogram& histogram, TimePoint start) const {
  histogram.Observe(std::chrono::duration<double>(runtime.Now() - start).count());
}

}  // namespace rpstore::bucket
