#include "storage/store_scheduler.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <tuple>
#include <utility>

namespace rpstore::storage {

StoreScheduler::StoreScheduler(Runtime& runtime, Metrics& metrics, const StorageOptions& options)
    : resources_(runtime, metrics, options),
      memtable_bytes_gauge_(metrics.GetGauge("storage_memtable_bytes",
                                             "Memory of records that are not flushed yet.")),
      cache_bytes_gauge_(metrics.GetGauge(
          "storage_cache_bytes", "Memory of cached table indexes, filters and decoded blocks.")),
      bytes_without_parity_gauge_(metrics.GetGauge("storage_without_parity_bytes",
                                                   "Bytes of segment files that have no parity.")),
      maintenance_timer_(
          runtime.ScheduleRepeating(std::chrono::seconds(1), [this] { RunMaintenance(); })) {}

void StoreScheduler::ChargeMemory(std::uint64_t bytes) {
  flushable_bytes_ += bytes;
  UpdateFlushLag();
  if (NeedsFlush() && !std::exchange(flush_scheduled_, true)) {
    resources_.runtime.Defer(guard_.Wrap([this] { FlushLargestStores(); }));
  }
}

void StoreScheduler::MarkMemoryFlushing(std::uint64_t bytes) {
  flushable_bytes_ -= bytes;
  flushing_bytes_ += bytes;
}

void StoreScheduler::ReleaseFlushedMemory(std::uint64_t bytes) {
  flushing_bytes_ -= bytes;
  UpdateFlushLag();
}

void StoreScheduler::UpdateFlushLag() const {
  resources_.flushes_lag->store(
      flushable_bytes_ + flushing_bytes_ > resources_.options.memtable_bytes / 8 * 5,
      std::memory_order_relaxed);
}

bool StoreScheduler::IsOverloaded() const {
  return flushing_bytes_ > 0 &&
         flushable_bytes_ + flushing_bytes_ > resources_.options.memtable_bytes;
}

Duration StoreScheduler::MeasureWriteStall() {
  const std::uint64_t count = resources_.write_operation_count->load(std::memory_order_relaxed);
  const TimePoint now = resources_.runtime.Now();
  if (std::exchange(seen_operation_count_, count) != count) seen_operation_time_ = now;
  return now - seen_operation_time_;
}

void StoreScheduler::RequestCompaction() {
  if (compaction_timer_ != nullptr) return;
  // Unlike a posted task, a timer lets the loop serve its sockets between two steps.
  compaction_timer_ = resources_.runtime.Schedule(std::chrono::milliseconds(1), [this] {
    compaction_timer_.reset();
    StartNextCompaction();
  });
}

void StoreScheduler::FlushLargestStores() {
  flush_scheduled_ = false;
  while (NeedsFlush()) {
    const auto largest =
        std::max_element(stores_.begin(), stores_.end(), [](const auto* left, const auto* right) {
          return left->GetFlushableBytes() < right->GetFlushableBytes();
        });
    (*largest)->StartFlush();
  }
}

// One job at a time leaves the other background threads, and most of the disk, to flushes.
void StoreScheduler::StartNextCompaction() {
  if (std::any_of(stores_.begin(), stores_.end(), std::mem_fn(&ScheduledStore::IsCompacting))) {
    return;
  }
  for (std::size_t attempt = 0; attempt < stores_.size(); ++attempt) {
    if (stores_[next_compaction_index_++ % stores_.size()]->RunCompactionStep()) return;
  }
}

void StoreScheduler::RetryFailedRemovals() {
  if (resources_.open_files->unremoved_files().empty() || std::exchange(is_removing_files_, true)) {
    return;
  }
  resources_.runtime.RunBlocking(
      WorkClass::kBackground,
      [open_files = resources_.open_files] {
        std::ignore = open_files->unremoved_files().RetryRemovals();
      },
      guard_.Wrap([this] { is_removing_files_ = false; }));
}

void StoreScheduler::RunMaintenance() {
  RetryFailedRemovals();
  // Shares by size make the passes of all stores take equally long.
  double total_bytes = 0;
  double bytes_without_parity = 0;
  for (const ScheduledStore* store : stores_) {
    total_bytes += store->GetDiskBytes();
    bytes_without_parity += store->GetBytesWithoutParity();
  }
  bytes_without_parity_gauge_.Set(bytes_without_parity);
  for (ScheduledStore* store : stores_) {
    const double share = store->GetDiskBytes() / std::max(total_bytes, 1.0);
    store->RunMaintenance(
        static_cast<std::uint64_t>(std::ceil(share * resources_.options.scrub_bytes_per_second)));
  }
  StartNextCompaction();
  memtable_bytes_gauge_.Set(static_cast<double>(flushable_bytes_ + flushing_bytes_));
  cache_bytes_gauge_.Set(static_cast<double>(resources_.cache.GetUsedBytes()));
}

}  // namespace rpstore::storage
