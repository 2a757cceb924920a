#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "base/key_region.h"
#include "base/metrics.h"
#include "base/time_filter.h"
#include "format/block.h"
#include "rpstore/changes.h"
#include "rpstore/key_codec.h"
#include "runtime/runtime.h"
#include "storage/bloom_filter.h"
#include "storage/checkpoint.h"
#include "storage/purge.h"

namespace rpstore {

// Everything in this file is confined to one event loop and never blocks it. Callbacks may run
// inline, and are dropped when the store is destroyed.

struct ReadOptions {
  bool reverse = false;
  std::uint64_t limit = 0;  // If not 0, the read may stop after this many records.
  std::uint64_t max_bytes = std::uint64_t{1} << 20;  // Approximate bound on encoded bytes.
  // If not 0, a result above this size or `max_bytes` is reduced to about one block, and the cut
  // keys divide the rest into stripes of at most about this size.
  std::uint64_t stripe_bytes = 0;
  // The recipient stores the blocks as they are, so even a small result is compressed.
  bool is_for_storage = false;
  // The runs get their commit time columns. Scans do not need them.
  bool includes_commit_times = false;
  // If set, the result is at most one run, of exactly the current records with a later commit time,
  // and without tombstones. Older partitions, tables and blocks are skipped without I/O. The byte
  // bounds apply to the other blocks, so an empty result may cover only a part of the range.
  std::optional<CommitTime> changed_after;
  // Blocks within one route of another shard are skipped without I/O, so the result may lack the
  // keys of other shards, or have outdated versions of them.
  Shard shard;
  // Likewise, the result may lack the keys that this does not match, or have outdated versions. The
  // byte bounds apply to the blocks that may have a match.
  std::optional<TimeFilter> time_filter;
  // A large read copies even cached blocks on a WorkClass::kQuery worker, not on the event loop.
  bool has_low_priority = false;
  // A read has at least one block of each run, whatever `max_bytes` is. If some hold large values,
  // this receives their raw size before they are fetched. False fails the read with kOverloaded.
  std::function<bool(std::uint64_t)> admit_large_blocks;
};

struct ReadResult {
  // A non-empty prefix (suffix, if reverse) of the requested range. `runs` hold all its records.
  KeyRange covered;
  std::vector<BlockRun> runs;  // Newest first.
  // Ascending keys that cut the rest of the requested range into stripes of similar size.
  std::vector<std::string> cut_keys;
  std::uint64_t examined_bytes = 0;  // Of the blocks that the read fetched, before any cut.
};

// The records of a range at one instant, unaffected by any later change of the store.
class RangeSnapshot {
 public:
  virtual ~RangeSnapshot() = default;
  // `range` lies inside the pinned range. The read completes even if the snapshot is released.
  // Large results are stored blocks, not verified; small results are cut and re-encoded.
  virtual void Read(const KeyRange& range, const ReadOptions& options,
                    Callback<Result<ReadResult>> done) = 0;
};

struct Lookup {
  enum class State : std::uint8_t { kFound, kAbsent, kNotCached };
  State state = State::kAbsent;
  std::string_view value;  // Valid until the next call on the store.
  // With kNotCached: the cache has no room before the next loop iteration, so do not prefetch.
  bool is_cache_full = false;
};

// One key of RecordStore::FindAbsentKeys.
struct AbsenceQuery {
  std::string_view key;
  std::uint64_t key_hash = storage::HashFilterKey(key);
  Lookup::State state = Lookup::State::kNotCached;  // The result.
};

// One replica's records. The key space is tiled by partitions, each a memtable plus sorted runs;
// the caller aligns them with its buckets. Flushes and compactions run in the background, so the
// replicas of a group have equal records but different runs, estimates and medians.
class RecordStore {
 public:
  virtual ~RecordStore() = default;

  // Both are idempotent, change no record and perform no I/O.
  virtual void AddBoundary(std::string_view key) = 0;
  virtual void RemoveBoundary(std::string_view key) = 0;

  // Sets the commit time, at most kMaxCommitTime, of every later Put and Erase, and of the blocks
  // of AddRuns that have no commit time column. It may go down. It is 0 after OpenStore, and must
  // stay so until the upgrade is finalized: 0.6.0 cannot open a store that has other times.
  virtual void SetCommitTime(CommitTime time) = 0;
  virtual CommitTime GetCommitTime() const = 0;

  virtual void Put(std::string_view key, std::string_view value) = 0;
  virtual void Erase(std::string_view key) = 0;
  // Clips or drops runs without rewriting them.
  virtual void EraseRange(const KeyRange& range) = 0;
  // Erases the codec keys of `region` whose time is before `time`, without rewriting any run.
  virtual void EraseOlderRecords(const KeyRegion& region, Timestamp time) = 0;
  // Erases the records of `region`. Reads filter the affected runs until those are rewritten.
  virtual void EraseSlots(const KeyRegion& region) = 0;
  // Adds the part of `runs` (newest first) in `range`, reusing their blocks. Every key of that part
  // must be new, or be erased by EraseRange or EraseSlots since its last write. Returns
  // kCorruption, and changes nothing, if a block fails verification.
  virtual Status AddRuns(const KeyRange& range, const std::vector<BlockRun>& runs) = 0;
  // Has the effect of a Put of each entry of `run`, which has no tombstone, and reuses its blocks.
  // Returns kCorruption, and changes nothing, if a block fails verification. Unless the clip is
  // empty according to IsRangeEmpty, each call adds a run.
  virtual Status PutBlocks(const BlockRun& run) = 0;
  // Returns true only if `range` has no record. It may return false for a range with erased
  // records, or until a disk read that it starts has ended.
  virtual bool IsRangeEmpty(const KeyRange& range) = 0;
  // Starts writing the blocks that AddRuns has received. Until they are written they have no
  // filter, so the lookup of an absent key decodes one.
  virtual void FlushReceivedBlocks() = 0;
  // Hides, from FindCached and from later snapshots, every codec key whose time is before `cutoff`,
  // and frees their space in the background. An earlier `cutoff` than the last lets such keys be
  // stored again, but uncovers no hidden record. The cutoff is not part of a checkpoint: set it
  // again after OpenStore.
  virtual void SetExpiryCutoff(Timestamp cutoff) = 0;

  virtual Lookup FindCached(std::string_view key) = 0;
  // Finds the state that FindCached would return for each key, and overlaps their cache misses.
  virtual void FindAbsentKeys(std::span<AbsenceQuery> queries) = 0;
  // After an ok status, FindCached(key) inside `done` does not return kNotCached.
  virtual void LoadKey(std::string_view key, Callback<Status> done) = 0;
  // Unless `slots` has all, each read decodes and filters its blocks.
  virtual std::shared_ptr<RangeSnapshot> PinRegion(const KeyRange& range, SlotMask slots) = 0;
  std::shared_ptr<RangeSnapshot> PinRange(const KeyRange& range) {
    return PinRegion(range, SlotMask::All());
  }

  // Returns approximate uncompressed key and value bytes; in O(log partitions) for one partition.
  virtual std::uint64_t EstimateBytes(const KeyRange& range) = 0;
  // Finds a key strictly inside `range` that halves its bytes, or nullopt for under two records.
  virtual void FindMedian(const KeyRange& range, Callback<std::optional<std::string>> done) = 0;
  // Counts the codec keys whose time is before `time`, from a sample if there are many. The result
  // is 0 exactly if there is none. If that is undecided at `deadline`, the result is the estimate
  // from the sample, or an error if that is 0.
  virtual void EstimateOlderRecords(Timestamp time, TimePoint deadline,
                                    Callback<Result<std::uint64_t>> done) = 0;
  virtual std::uint64_t GetDiskBytes() const = 0;
  // Returns the memory of the records that are in no segment file yet.
  virtual std::uint64_t GetUnflushedBytes() const = 0;
  // Returns the part of GetDiskBytes in files that only earlier checkpoints and snapshots still
  // pin, as of about a second ago. Replacing the pinned checkpoint with a new one frees it.
  virtual std::uint64_t GetObsoleteBytes() const = 0;
  // Deletes the obsolete files that nothing pins any more. That also happens every second.
  virtual void DeleteUnreferencedFiles() = 0;

  // Makes the records and boundaries as of this call durable. Later changes are excluded.
  virtual void CreateCheckpoint(Callback<Result<Checkpoint>> done) = 0;
  // Starts to replace every file that may have a value of `range` which is erased, overwritten or
  // expired by now. The old files are deleted only after a later checkpoint.
  virtual std::shared_ptr<RangePurge> StartPurge(const KeyRange& range) = 0;
  // Verifies the stored blocks of `range` now, ahead of the periodic scrub.
  virtual void ScrubRange(const KeyRange& range) = 0;
  // Verifies every file on the disk now, without a rate limit. Reports the first damage even if the
  // file could be restored.
  virtual void VerifyFiles(Callback<Status> done) = 0;
  // Runs VerifyFiles, and finds the key ranges of the damaged blocks that the store still uses.
  virtual void FindDamagedRanges(Callback<std::vector<KeyRange>> done) = 0;
  // Returns an error while flushes fail, or a flush or a step of the scrub hangs.
  virtual Status CheckDisk() const = 0;
};

struct StorageOptions {
  std::uint64_t memtable_bytes = std::uint64_t{256} << 20;
  std::uint64_t cache_bytes = std::uint64_t{512} << 20;
  std::uint64_t block_bytes = std::uint64_t{32} << 10;
  std::uint64_t scrub_bytes_per_second = std::uint64_t{2} << 20;
  Duration scrub_interval = std::chrono::minutes(1);  // The pause before each pass over a store.
  std::size_t max_open_files = 512;
  std::shared_ptr<const VersionGate> version_gate = std::make_shared<VersionGate>();
};

struct OpenedStore {
  std::unique_ptr<RecordStore> store;
  Checkpoint checkpoint;  // The checkpoint that was opened, with its files pinned.
};

// The memory budget, cache and background scheduling shared by the stores of one node.
class StorageEngine {
 public:
  static std::unique_ptr<StorageEngine> Create(Runtime& runtime, Metrics& metrics,
                                               const StorageOptions& options);
  virtual ~StorageEngine() = default;

  // Opens `manifest` (empty for a new store) in the existing `directory`, and deletes the segment
  // files there that it does not name. `on_corruption` is posted when stored data is found damaged.
  // Destroying a store deletes no file, and neither does releasing its pins afterwards.
  virtual void OpenStore(const std::string& directory, const std::string& manifest,
                         Callback<Status> on_corruption, Callback<Result<OpenedStore>> done) = 0;
  // Returns whether flushes lag so far that new writes must be refused.
  virtual bool IsOverloaded() const = 0;
};

}  // namespace rpstore
