#pragma once

#include <memory>
#include <string>

#include "storage/loaded_run.h"
#include "storage/maintenance/compactor.h"
#include "storage/maintenance/flusher.h"
#include "storage/maintenance/scrubber.h"
#include "storage/partition/manifest.h"
#include "storage/read/key_lookup.h"
#include "storage/record_store.h"
#include "storage/store_scheduler.h"

namespace rpstore::storage {

// The implementation of RecordStore: it applies writes and connects the other components.
class PartitionedStore final : public RecordStore, private ScheduledStore {
 public:
  PartitionedStore(std::shared_ptr<StoreScheduler> scheduler, const std::string& directory,
                   const StoredState& state, Callback<Status> on_corruption);
  ~PartitionedStore() override;

  void AddBoundary(std::string_view key) override { partitions_.AddBoundary(key); }
  void RemoveBoundary(std::string_view key) override;

  void SetCommitTime(CommitTime time) override;
  CommitTime GetCommitTime() const override { return commit_time_; }

  void Put(std::string_view key, std::string_view value) override {
    Write({key, value, /*tombstone=*/false, commit_time_});
  }
  void Erase(std::string_view key) override { Write({key, {}, /*tombstone=*/true, commit_time_}); }
  void EraseRange(const KeyRange& range) override;
  void EraseOlderRecords(const KeyRegion& region, Timestamp time) override;
  void EraseSlots(const KeyRegion& region) override;
  Status AddRuns(const KeyRange& range, const std::vector<BlockRun>& runs) override;
  Status PutBlocks(const BlockRun& run) override;
  bool IsRangeEmpty(const KeyRange& range) override { return FindGaps(range).has_value(); }
  void FlushReceivedBlocks() override { flusher_.Flush(/*memory_bytes=*/0, nullptr); }
  void SetExpiryCutoff(Timestamp cutoff) override;

  Lookup FindCached(std::string_view key) override;
  void FindAbsentKeys(std::span<AbsenceQuery> queries) override;
  void LoadKey(std::string_view key, Callback<Status> done) override {
    lookup_.LoadKey(key, std::move(done));
  }
  std::shared_ptr<RangeSnapshot> PinRegion(const KeyRange& range, SlotMask slots) override;

  std::uint64_t EstimateBytes(const KeyRange& range) override {
    return partitions_.EstimateBytes(range);
  }
  void FindMedian(const KeyRange& range, Callback<std::optional<std::string>> done) override;
  void EstimateOlderRecords(Timestamp time, TimePoint deadline,
                            Callback<Result<std::uint64_t>> done) override;
  std::uint64_t GetDiskBytes() const override { return segments_.disk_bytes(); }
  std::uint64_t GetUnflushedBytes() const override { return flushable_bytes_ + flushing_bytes_; }
  std::uint64_t GetObsoleteBytes() const override { return segments_.obsolete_bytes(); }
  void DeleteUnreferencedFiles() override { segments_.DeleteUnreferencedFiles(); }

  void CreateCheckpoint(Callback<Result<Checkpoint>> done) override;
  std::shared_ptr<RangePurge> StartPurge(const KeyRange& range) override;
  void ScrubRange(const KeyRange& range) override { scrubber_.ScrubRange(range); }
  void VerifyFiles(Callback<Status> done) override { scrubber_.VerifyFiles(std::move(done)); }
  void FindDamagedRanges(Callback<std::vector<KeyRange>> done) override {
    scrubber_.FindDamagedRanges(std::move(done));
  }
  Status CheckDisk() const override;

 private:
  std::uint64_t GetFlushableBytes() const override { return flushable_bytes_; }
  void StartFlush() override;
  std::uint64_t GetBytesWithoutParity() const override { return segments_.bytes_without_parity(); }
  bool IsCompacting() const override { return compactor_.is_running(); }
  bool RunCompactionStep() override { return compactor_.RunStep(); }
  void RunMaintenance(std::uint64_t scrub_bytes) override;

  // A part of a table's clip that has no entry.
  struct RunGap {
    Partition* partition = nullptr;
    RunSequence sequence = 0;
    KeyRange range;
  };

  // Returns the gap around `range` of each table that overlaps it, unless it may have an entry.
  std::optional<std::vector<RunGap>> FindGaps(const KeyRange& range);
  Lookup FindInPartition(Partition& partition, std::string_view key, std::uint64_t key_hash);
  void Write(const Entry& entry);
  bool ShouldDrainBuffer(const Partition& partition) const;
  std::shared_ptr<RecordArena> CreateArena() const;
  void EraseUnmatchedRecords(const KeyRange& range, const KeyFilter& kept);
  void ChargeMemory(std::uint64_t bytes);
  void FreezeMemtable(Partition& partition, RunSequence sequence);
  // Turns every memtable into an in-memory run, and starts a new arena.
  void FreezeMemtables();
  void FlushTables(Callback<Status> done);
  // Flushes and then merges the partition in which reads last had to skip erased records.
  void MergeErasedSpan();
  void HandleFlushed(std::uint64_t memory_bytes);

  const std::shared_ptr<StoreScheduler> scheduler_;
  const std::shared_ptr<StoreContext> context_;
  std::shared_ptr<RecordArena> arena_ = CreateArena();
  PartitionMap partitions_;
  LoadedRun loaded_run_{partitions_};
  SegmentSet segments_;
  KeyLookup lookup_;
  Flusher flusher_;
  Compactor compactor_;
  Scrubber scrubber_;
  CommitTime commit_time_ = 0;
  std::uint64_t flushable_bytes_ = 0;
  Timestamp first_unflushed_time_;  // When `flushable_bytes_` last rose from 0.
  std::uint64_t flushing_bytes_ = 0;
  std::uint64_t bytes_since_maintenance_ = 0;
  bool is_busy_ = false;  // Set while the write rate is high.
  std::unique_ptr<Timer> flush_timer_;
  TimePoint next_erased_span_merge_time_;
};

}  // namespace rpstore::storage
