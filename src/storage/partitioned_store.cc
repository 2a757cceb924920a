#include "storage/partitioned_store.h"

#include "base/error.h"
#include "storage/bloom_filter.h"
#include "storage/store_snapshot.h"

namespace rpstore::storage {
namespace {

// The record header, its alignment, and its pointer in a half-full leaf.
constexpr std::uint64_t kRecordOverheadBytes = 28;
// At this rate a store flushes every minute or so, which would undo a thorough compaction.
constexpr std::uint64_t kBusyBytesPerSecond = std::uint64_t{512} << 10;

// Groups `leaves`, which hold `raw_bytes`, into tables of equal size.
std::vector<TableRef> CreateLeafTables(const PinnedLeaves& leaves, std::uint64_t raw_bytes,
                                       const std::shared_ptr<const RecordArena>& arena) {
  const std::uint64_t table_bytes = raw_bytes / (raw_bytes / kTableRawBytes + 1) + 1;
  std::vector<TableRef> tables;
  for (auto end = leaves.begin(); end != leaves.end();) {
    const auto begin = end;
    for (std::uint64_t bytes = 0; end != leaves.end() && bytes < table_bytes; ++end) {
      bytes += (*end)->raw_bytes();
    }
    tables.push_back(CreateLeafTable({begin, end}, arena));
  }
  return tables;
}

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
      scrubber_(*context_, partitions_) {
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

Status PartitionedStore::ReplaceRange(const KeyRange& range, const std::vector<BlockRun>& runs) {
  std::vector<Run> replacements;
  std::uint64_t memory_bytes = 0;
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    auto tables = CreateBlockTables(*run, range);
    if (!tables) return tables.error();
    replacements.push_back({partitions_.AllocateSequence(), std::move(*tables)});
    for (const Slice& block : run->blocks) memory_bytes += block.size();
  }
  ReplaceContents(range, replacements);
  for (const Run& run : replacements) flusher_.AddTables(run.tables);
  ChargeMemory(memory_bytes);
  return {};
}

void PartitionedStore::SetExpiryCutoff(Timestamp cutoff) {
  if (cutoff <= context_->expiry().cutoff()) return;
  context_->set_expiry(ExpiryFilter(cutoff));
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
      query.is_absent =
          FindInPartition(*partition, query.key, query.key_hash).state == Lookup::State::kAbsent;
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
  if (MatchesFilter(arena_->GetFilter(), key_hash)) {
    DrainWriteBuffer(KeyRange::ForKey(key));
  } else if (!lookup_.GetRunFilter(partition).MayContain(key, key_hash)) {
    return {};
  }
  return lookup_.FindCached(key);
}

std::uint64_t PartitionedStore::EstimateBytes(const KeyRange& range) {
  // Load reports ask this of every store at once, and tolerate counting an overwritten record.
  if (range == KeyRange::All() && partitions_.Find(range.low).range != range)
    return partitions_.EstimateBytes(range) + write_buffer_.raw_bytes();
  DrainWriteBuffer(range);
  return partitions_.EstimateBytes(range);
}

std::shared_ptr<RangeSnapshot> PartitionedStore::PinRange(const KeyRange& range) {
  DrainWriteBuffer(range);
  return std::make_shared<StoreSnapshot>(context_, partitions_, arena_, range);
}

void PartitionedStore::FindMedian(const KeyRange& range,
                                  Callback<std::optional<std::string>> done) {
  DrainWriteBuffer(range);
  StoreSnapshot(context_, partitions_, arena_, range).FindMedian(range, std::move(done));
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

void PartitionedStore::StartFlush() {
  FreezeMemtables();
  FlushTables(nullptr);
}

void PartitionedStore::RunMaintenance(std::uint64_t scrub_bytes) {
  if (std::exchange(bytes_since_maintenance_, 0) >= kBusyBytesPerSecond) compactor_.NotifyBusy();
  flusher_.RetryFailedFlush();
  scrubber_.ContinuePass(scrub_bytes);
  segments_.DeleteUnreferencedFiles();
}

void PartitionedStore::Write(const Entry& entry) {
  write_buffer_.AddRecord(arena_->Append(entry));
  if (write_buffer_.is_full()) DrainWriteBuffer(KeyRange::All());
  ChargeMemory(entry.key.size() + entry.value.size() + kRecordOverheadBytes);
}

void PartitionedStore::DrainWriteBuffer(const KeyRange& range) {
  if (!write_buffer_.empty()) partitions_.InsertSorted(write_buffer_.TakeSortedRecords(range));
}

std::shared_ptr<RecordArena> PartitionedStore::CreateArena() const {
  return std::make_shared<RecordArena>(context_->engine().options.memtable_bytes / 2);
}

void PartitionedStore::ReplaceContents(const KeyRange& range, std::span<const Run> runs) {
  DrainWriteBuffer(range);
  for (Partition& partition : partitions_.FindOverlapping(range)) {
    partition.memtable.EraseRange(range);
  }
  partitions_.ReplaceRuns(range, SequenceInterval(), runs);
  compactor_.NotifyErased(range);
}

void PartitionedStore::ChargeMemory(std::uint64_t bytes) {
  if (flushable_bytes_ == 0) {
    first_unflushed_time_ =
        std::chrono::time_point_cast<Timestamp::duration>(context_->runtime().GetWallTime());
  }
  flushable_bytes_ += bytes;
  bytes_since_maintenance_ += bytes;
  scheduler_->ChargeMemory(bytes);
}

void PartitionedStore::FreezeMemtables() {
  DrainWriteBuffer(KeyRange::All());
  const RunSequence sequence = partitions_.AllocateSequence();
  for (Partition& partition : partitions_.GetAll()) {
    if (partition.memtable.empty()) continue;
    Memtable memtable = std::exchange(partition.memtable, {});
    Run run{sequence,
            CreateLeafTables(memtable.PinLeaves(partition.range), memtable.raw_bytes(), arena_)};
    flusher_.AddTables(run.tables);
    partition.GetMutableRuns().AddRun(std::move(run));
  }
  arena_ = CreateArena();
}

void PartitionedStore::FlushTables(Callback<Status> done) {
  const std::uint64_t memory_bytes = std::exchange(flushable_bytes_, 0);
  flushing_bytes_ += memory_bytes;
  scheduler_->MarkMemoryFlushing(memory_bytes);
  flusher_.Flush(memory_bytes, std::move(done));
}

void PartitionedStore::HandleFlushed(std::uint64_t memory_bytes) {
  if (memory_bytes == 0) return;
  flushing_bytes_ -= memory_bytes;
  scheduler_->ReleaseFlushedMemory(memory_bytes);
  compactor_.NotifyFlushed();
  scheduler_->RequestCompaction();
}

}  // namespace rpstore::storage
