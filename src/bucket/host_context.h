#pragma once

#include <chrono>
#include <cstdint>

#include "bucket/bucket_host.h"
#include "bucket/bucket_memory.h"
#include "bucket/disk_space_monitor.h"
#include "bucket/proposal_pacer.h"

namespace rpstore::bucket {

// Counters count on the leader only, so their sum over a cluster counts each event once.
struct BucketMetrics {
  explicit BucketMetrics(Metrics& metrics);

  prometheus::Counter& mutations;
  prometheus::Counter& refused_mutations;
  prometheus::Counter& splits;
  prometheus::Counter& merges;
  prometheus::Counter& committed_handoffs;
  prometheus::Counter& aborted_handoffs;
  prometheus::Counter& handoff_bytes;
  prometheus::Counter& suspensions;
  prometheus::Counter& block_records;
  prometheus::Gauge& buckets;
  prometheus::Gauge& open_handoffs;
  prometheus::Gauge& deduplication_bytes;
  prometheus::Histogram& freeze_duration;
  prometheus::Histogram& write_hold_duration;
};

// What the state machines of one node share.
struct HostContext {
  Runtime& runtime;
  Transport& transport;
  Membership& membership;
  StorageEngine& storage;
  BucketMetrics metrics;
  DiskSpaceMonitor disk_space;
  BucketMemory bucket_memory;
  ProposalPacer pacer{runtime};
  CallbackGuard guard;

  // Runs `done(value)` later in this loop iteration: outside Apply, and even if the state machine
  // that calls this is destroyed first.
  template <typename Done, typename Value>
  void DeferCallback(Done done, Value value) {
    runtime.Defer(guard.Wrap(
        [done = std::move(done), value = std::move(value)]() mutable { done(std::move(value)); }));
  }

  std::uint64_t GetWallTimeUs() const;
  void ObserveTimeSince(prometheus::Histogram& histogram, TimePoint start) const;
};

constexpr std::uint64_t ToMicroseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

}  // namespace rpstore::bucket
