#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "storage/store_context.h"

namespace rpstore::storage {

// What StoreScheduler needs of a store.
class ScheduledStore {
 public:
  virtual ~ScheduledStore() = default;
  // Returns the memory that StartFlush would begin to release.
  virtual std::uint64_t GetFlushableBytes() const = 0;
  virtual void StartFlush() = 0;
  virtual std::uint64_t GetDiskBytes() const = 0;
  virtual std::uint64_t GetBytesWithoutParity() const = 0;
  virtual bool IsCompacting() const = 0;
  // Returns false if the store has no compaction work.
  virtual bool RunCompactionStep() = 0;
  // Runs once a second. The store may verify `scrub_bytes` more bytes.
  virtual void RunMaintenance(std::uint64_t scrub_bytes) = 0;
};

// Divides a node's memtable budget, compaction slot and scrub rate among its stores.
class StoreScheduler {
 public:
  StoreScheduler(Runtime& runtime, Metrics& metrics, const StorageOptions& options);

  void AddStore(ScheduledStore* store) { stores_.push_back(store); }
  void RemoveStore(ScheduledStore* store) { std::erase(stores_, store); }

  // Memory is charged when it is filled, moves to "flushing" when its flush is requested, and is
  // released when that flush has succeeded.
  void ChargeMemory(std::uint64_t bytes);
  void MarkMemoryFlushing(std::uint64_t bytes);
  void ReleaseFlushedMemory(std::uint64_t bytes);
  bool IsOverloaded() const;
  // Returns for how long its calls have seen no write or sync of a segment file finish.
  Duration MeasureWriteStall();

  // Runs the next compaction step soon, unless a job is running.
  void RequestCompaction();

  EngineResources& resources() { return resources_; }

 private:
  // Half of the budget, so that the other half can absorb writes during the flush.
  bool NeedsFlush() const { return flushable_bytes_ > resources_.options.memtable_bytes / 2; }
  void UpdateFlushLag() const;
  void FlushLargestStores();
  void StartNextCompaction();
  void RetryFailedRemovals();
  void RunMaintenance();

  EngineResources resources_;
  std::vector<ScheduledStore*> stores_;
  std::uint64_t flushable_bytes_ = 0;
  std::uint64_t flushing_bytes_ = 0;
  std::uint64_t seen_operation_count_ = 0;
  TimePoint seen_operation_time_;
  bool is_removing_files_ = false;
  bool flush_scheduled_ = false;
  std::size_t next_compaction_index_ = 0;
  prometheus::Gauge& memtable_bytes_gauge_;
  prometheus::Gauge& cache_bytes_gauge_;
  prometheus::Gauge& bytes_without_parity_gauge_;
  std::unique_ptr<Timer> compaction_timer_;
  std::unique_ptr<Timer> maintenance_timer_;
  CallbackGuard guard_;
};

}  // namespace rpstore::storage
