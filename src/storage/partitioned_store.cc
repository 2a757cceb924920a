#include "storage/partitioned_store.h"

#include <absl/hash/hash.h>

#include "base/error.h"
#include "storage/bloom_filter.h"
#include "storage/read/store_snapshot.h"
#include "storage/table/key_gap.h"

namespace rpstore::storage {
namespace {

// The record header, its alignment, and its pointer in a half-full leaf.
constexpr std::uint64_t kRecordOverheadBytes = sizeof(ArenaRecord) + 20;
// At this rate a store flushes every minute or so, which would undo a thorough compaction.
constexpr std::uint64_t kBusyBytesPerSecond = std::uint64_t{512} << 10;
// A store that is not busy sorts and encodes its records as they arrive, so that scans need not.
constexpr std::size_t kQuietBufferRecords = 16;
// A busy store that falls below this rate flushes, because scans would have to encode its records.
constexpr std::uint64_t kQuietBytesPerSecond = kBusyBytesPerSecond / 2;
constexpr Duration kMaxQuietFlushDelay = std::chrono::milliseconds(200);
// Buffered overwrites inflate the size of a partition, by at most this fraction of it.
constexpr std::uint64_t kBufferSizeDivisor = 4;
// Bounds the flushes and merges that reads of erased records cause.
constexpr Duration kErasedSpanMergeInterval = std::chrono::seconds(10);
// A flush or a step of the scrub counts as hung after this long.
constexpr Duration kJobTimeout = std::chrono::seconds(60);
// Applies to a flush instead while the node refuses writes for lack of memory.
constexpr Duration kOverloadedFlushTimeout = std::chrono::seconds(15);
// Or this, if no write or sync of any store finishes. A large flush finishes many.
constexpr Duration kOverloadedStallTimeout = std::chrono::seconds(2);

}  // namespace

PartitionedStore::PartitionedStore(std::shared_ptr<StoreScheduler> scheduler,
                                   const std::string& directory, const StoredState& state,
                                   Callback<Status> on_corruption)
    : scheduler_(std::move(scheduler)),
      context_(std::make_shared<StoreContext>(scheduler_->resources(), directory,
                                              std::move(on_corruption))),
      partitions_(state.partitions),
      segments_(*context_, state.files),
      lookup_(*context_, partitions_),
      flusher_(*context_, segments_, [this](std::uint64_t bytes) { HandleFlushed(bytes); }),
      compactor_(*context_, partitions_, segments_, [this] { scheduler_->RequestCompaction(); }),
      scrubber_(*context_, partitions_, segments_, compactor_) {
  scheduler_->AddStore(this);
}

PartitionedStore::~PartitionedStore() {
  scheduler_->MarkMemoryFlushing(flushable_bytes_);
  scheduler_->ReleaseFlushedMemory(flushable_bytes_ + flushing_bytes_);
  scheduler_->RemoveStore(this);
}

void PartitionedStore::RemoveBoundary(std::string_view key) {
  partitions_.RemoveBoundary(key);
  compactor_.NotifyChanged();
}

void PartitionedStore::SetCommitTime(CommitTime time) {
  RP_CHECK(time <= kMaxCommitTime);
  commit_time_ = time;
}

void PartitionedStore::EraseRange(const KeyRange& range) {
  for (Partition& partition : partitions_.FindOverlapping(range)) {
    partition.memtable.EraseRange(range);
  }
  partitions_.ReplaceRuns(range, SequenceInterval(), {});
  compactor_.NotifyErased({range});
}

void PartitionedStore::EraseOlderRecords(const KeyRegion& region, Timestamp time) {
  EraseUnmatchedRecords(region.range, region.slots.IsAll()
                                          ? KeyFilter{.min_time = time}
                                          : KeyFilter{.slot_cutoffs = {{region.slots, time}}});
}

void PartitionedStore::EraseSlots(const KeyRegion& region) {
  EraseUnmatchedRecords(region.range, {.slots = ~region.slots});
  flusher_.Flush(/*memory_bytes=*/0, nullptr);  // Only tables on disk are rewritten.
}

Status PartitionedStore::AddRuns(const KeyRange& range, const std::vector<BlockRun>& runs) {
  std::vector<Run> added_runs;
  std::uint64_t memory_bytes = 0;
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    auto tables = CreateBlockTables(*run, range, commit_time_);
    if (!tables) return tables.error();
    added_runs.push_back({partitions_.AllocateSequence(), std::move(*tables)});
    for (const Slice& block : run->blocks) memory_bytes += block.size();
  }
  for (Partition& partition : partitions_.FindOverlapping(range)) {
    for (const Run& run : added_runs)
      partition.GetMutableRuns().AddRun(run.ClipTo(partition.range));
  }
  compactor_.NotifyChanged();
  compactor_.NotifyReceived(range, runs);
  for (const Run& run : added_runs) flusher_.AddTables(run.tables);
  ChargeMemory(memory_bytes);
  return {};
}

Status PartitionedStore::PutBlocks(const BlockRun& run) {
  auto tables = CreateBlockTables(run, run.clip, commit_time_);
  if (!tables) return tables.error();
  const std::optional<std::vector<RunGap>> gaps = FindGaps(run.clip);
  if (!gaps || !loaded_run_.IsNewest()) flusher_.AddTables(loaded_run_.Seal());
  if (gaps) {
    // A table whose clip still spanned the loaded ones would make compaction rewrite them all.
    for (const auto& [partition, sequence, range] : *gaps) {
      partition->GetMutableRuns().EraseRange(range, {sequence, sequence});
    }
  } else {
    // A memtable is newer than every run, so its tombstones would hide the blocks' records.
    context_->runtime().HitProbe("storage.blocks_put_above_entries");
    const RunSequence sequence = partitions_.AllocateSequence();
    for (Partition& partition : partitions_.FindOverlapping(run.clip)) {
      FreezeMemtable(partition, sequence);
    }
  }
  loaded_run_.AddTables(std::move(*tables));
  ChargeMemory(CountBlockBytes({run}));
  return {};
}

auto PartitionedStore::FindGaps(const KeyRange& range) -> std::optional<std::vector<RunGap>> {
  std::vector<RunGap> gaps;
  for (Partition& partition : partitions_.FindOverlapping(range)) {
    for (const auto& leaf : partition.memtable.PinLeaves(range)) {
      if (leaf->CountRawBytes(range) > 0) return std::nullopt;
    }
    for (const Run& run : partition.runs()) {
      for (const TableRef& table : run.FindOverlappingTables(range)) {
        KeyGap gap = FindKeyGap(table, range, context_->engine().cache);
        // A failed read is repeated, and reported, by the inserts that follow.
        if (gap.uncached_key) lookup_.LoadKey(*gap.uncached_key, [](const Status& /*status*/) {});
        if (!gap.range) return std::nullopt;
        gaps.push_back({&partition, run.sequence, std::move(*gap.range)});
      }
    }
  }
  return gaps;
}

void PartitionedStore::SetExpiryCutoff(Timestamp cutoff) {
  const Timestamp previous_cutoff = context_->filter().min_time;
  if (cutoff == previous_cutoff) return;
  context_->set_filter({.min_time = cutoff});
  if (cutoff < previous_cutoff) {
    EraseOlderRecords({KeyRange::All()}, previous_cutoff);
    return StartFlush();
  }
  for (Partition& partition : partitions_.GetAll()) {
    if (partition.run_list().HasExpiredTables(cutoff)) {
      partition.GetMutableRuns().DropExpiredTables(cutoff);
      context_->runtime().HitProbe("storage.expired_tables_dropped");
    }
  }
  compactor_.NotifyChanged();
  // Otherwise a store that receives no more writes would keep expired records in memory forever.
  if (flushable_bytes_ > 0 && first_unflushed_time_ < cutoff) StartFlush();
}

Lookup PartitionedStore::FindCached(std::string_view key) {
  return FindInPartition(partitions_.Find(key), key, HashFilterKey(key));
}

void PartitionedStore::FindAbsentKeys(std::span<AbsenceQuery> queries) {
  constexpr std::size_t kPrefetchDistance = 8;
  std::array<Partition*, kPrefetchDistance> prefetched_partitions{};
  const std::string_view arena_filter = arena_->GetFilter();
  for (std::size_t index = 0; index < queries.size() + kPrefetchDistance; ++index) {
    Partition*& partition = prefetched_partitions[index % kPrefetchDistance];
    if (index >= kPrefetchDistance) {
      AbsenceQuery& query = queries[index - kPrefetchDistance];
      query.state = FindInPartition(*partition, query.key, query.key_hash).state;
    }
    if (index >= queries.size()) continue;
    const AbsenceQuery& query = queries[index];
    PrefetchFilter(arena_filter, query.key_hash);
    partition = &partitions_.Find(query.key);
    lookup_.GetRunFilter(*partition).Prefetch(query.key, query.key_hash);
  }
}

Lookup PartitionedStore::FindInPartition(Partition& partition, std::string_view key,
                                         std::uint64_t key_hash) {
  const bool may_be_in_memtable = MatchesFilter(arena_->GetFilter(), key_hash);
  if (!may_be_in_memtable && !lookup_.GetRunFilter(partition).MayContain(key, key_hash)) return {};
  return lookup_.FindCached(key, may_be_in_memtable);
}

std::shared_ptr<RangeSnapshot> PartitionedStore::PinRegion(const KeyRange& range, SlotMask slots) {
  return std::make_shared<StoreSnapshot>(context_, partitions_, arena_, range, slots);
}

void PartitionedStore::FindMedian(const KeyRange& range,
                                  Callback<std::optional<std::string>> done) {
  StoreSnapshot(context_, partitions_, arena_, range).FindMedian(range, std::move(done));
}

void PartitionedStore::EstimateOlderRecords(Timestamp time, TimePoint deadline,
                                            Callback<Result<std::uint64_t>> done) {
  if (time <= context_->filter().min_time) return done(0);
  StoreSnapshot(context_, partitions_, arena_, KeyRange::All())
      .EstimateOlderRecords(time, deadline, std::move(done));
}

void PartitionedStore::CreateCheckpoint(Callback<Result<Checkpoint>> done) {
  FreezeMemtables();
  FlushTables(
      [this, partitions = partitions_.PinAllRuns(), done = std::move(done)](Status status) mutable {
        if (!status.ok()) return done(MakeError(std::move(status)));
        context_->RunJob(
            WorkClass::kBackground,
            [partitions = std::move(partitions)]() mutable {
              return EncodeCheckpoint(std::exchange(partitions, {}));
            },
            std::move(done));
      });
}

std::shared_ptr<RangePurge> PartitionedStore::StartPurge(const KeyRange& range) {
  auto purge = std::make_shared<StorePurge>(context_, partitions_, segments_, range,
                                            [this] { scheduler_->RequestCompaction(); });
  compactor_.AddPurge(purge);
  FreezeMemtables();
  FlushTables([weak_purge = std::weak_ptr(purge)](const Status& status) {
    if (const auto flushed_purge = weak_purge.lock()) flushed_purge->HandleFlushed(status);
  });
  return purge;
}

void PartitionedStore::StartFlush() {
  FreezeMemtables();
  FlushTables(nullptr);
}

void PartitionedStore::RunMaintenance(std::uint64_t scrub_bytes) {
  const std::uint64_t written_bytes = std::exchange(bytes_since_maintenance_, 0);
  if (written_bytes >= kBusyBytesPerSecond) compactor_.NotifyBusy();
  if (written_bytes < kQuietBytesPerSecond && std::exchange(is_busy_, false)) {
    // The random delay keeps the stores of a node from all freezing in one task.
    Runtime& runtime = context_->runtime();
    flush_timer_ = runtime.Schedule(Duration(runtime.random()() % kMaxQuietFlushDelay.count()),
                                    [this] { StartFlush(); });
  }
  MergeErasedSpan();
  flusher_.RetryFailedFlush();
  scrubber_.Tick(scrub_bytes);
  segments_.DeleteUnreferencedFiles();
}

Status PartitionedStore::CheckDisk() const {
  RP_RETURN_IF_ERROR(flusher_.status());
  const Duration flush_timeout = scheduler_->IsOverloaded() ? kOverloadedFlushTimeout : kJobTimeout;
  const Duration stall = std::min(scheduler_->MeasureWriteStall(), flusher_.GetJobAge());
  const bool is_stalled = scheduler_->IsOverloaded() && stall >= kOverloadedStallTimeout;
  if (!is_stalled && flusher_.GetJobAge() < flush_timeout && scrubber_.GetJobAge() < kJobTimeout)
    return {};
  return MakeStatus(StatusCode::kUnavailable, "an operation on the files in {} does not finish",
                    context_->directory());
}

void PartitionedStore::MergeErasedSpan() {
  std::optional<std::string> key = context_->TakeErasedSpan();
  const TimePoint now = context_->runtime().Now();
  if (!key || now < next_erased_span_merge_time_) return;
  next_erased_span_merge_time_ = now + kErasedSpanMergeInterval;
  FreezeMemtables();
  FlushTables([this, key = std::move(*key)](const Status& status) {
    if (!status.ok()) return;
    partitions_.Find(key).needs_full_merge = true;
    compactor_.NotifyChanged();
    scheduler_->RequestCompaction();
  });
}

void PartitionedStore::Write(const Entry& entry) {
  const std::uint64_t key_hash = HashFilterKey(entry.key);
  Partition& partition = partitions_.Find(entry.key);
  partition.memtable.AddRecord(arena_->Append(entry, key_hash, absl::HashOf(&partition)), key_hash);
  if (ShouldDrainBuffer(partition))
    partition.memtable.DrainBuffer(/*encodes_full_leaves=*/!is_busy_);
  ChargeMemory(entry.key.size() + entry.value.size() + kRecordOverheadBytes);
}

bool PartitionedStore::ShouldDrainBuffer(const Partition& partition) const {
  const WriteBuffer& buffer = partition.memtable.buffer();
  return (!is_busy_ && buffer.size() >= kQuietBufferRecords) ||
         buffer.raw_bytes() > std::min(kTableRawBytes, partition.raw_bytes() / kBufferSizeDivisor);
}

std::shared_ptr<RecordArena> PartitionedStore::CreateArena() const {
  return std::make_shared<RecordArena>(context_->engine().options.memtable_bytes / 2);
}

// Only tables have filters, and a filter must not apply to later writes.
void PartitionedStore::EraseUnmatchedRecords(const KeyRange& range, const KeyFilter& kept) {
  const Erasure erasure{range, kept};
  const RunSequence sequence = partitions_.AllocateSequence();
  for (Partition& partition : partitions_.FindOverlapping(range)) {
    FreezeMemtable(partition, sequence);
    partition.GetMutableRuns().ApplyErasure(erasure);
  }
  compactor_.NotifyErased(erasure);
}

void PartitionedStore::ChargeMemory(std::uint64_t bytes) {
  if (flushable_bytes_ == 0) {
    first_unflushed_time_ =
        std::chrono::time_point_cast<Timestamp::duration>(context_->runtime().GetWallTime());
  }
  flushable_bytes_ += bytes;
  bytes_since_maintenance_ += bytes;
  is_busy_ |= bytes_since_maintenance_ >= kBusyBytesPerSecond;
  scheduler_->ChargeMemory(bytes);
}

void PartitionedStore::FreezeMemtable(Partition& partition, RunSequence sequence) {
  if (partition.memtable.empty()) return;
  Run run{sequence};
  for (MemtableContents& part : std::exchange(partition.memtable, {}).Freeze(kTableRawBytes)) {
    run.tables.push_back(CreateLeafTable(std::move(part), arena_));
  }
  flusher_.AddTables(run.tables);
  partition.GetMutableRuns().AddRun(std::move(run));
}

void PartitionedStore::FreezeMemtables() {
  flusher_.AddTables(loaded_run_.Seal());
  const RunSequence sequence = partitions_.AllocateSequence();
  for (Partition* partition : partitions_.ListUnfrozen()) FreezeMemtable(*partition, sequence);
  arena_ = CreateArena();
}

void PartitionedStore::FlushTables(Callback<Status> done) {
  const std::uint64_t memory_bytes = std::exchange(flushable_bytes_, 0);
  flushing_bytes_ += memory_bytes;
  scheduler_->MarkMemoryFlushing(memory_bytes);
  flusher_.Flush(memory_bytes, std::move(done));
}

void PartitionedStore::HandleFlushed(std::uint64_t memory_bytes) {
  if (memory_bytes == 0) return compactor_.NotifyChanged();
  flushing_bytes_ -= memory_bytes;
  scheduler_->ReleaseFlushedMemory(memory_bytes);
  compactor_.NotifyFlushed();
  scheduler_->RequestCompaction();
}

}  // namespace rpstore::storage
