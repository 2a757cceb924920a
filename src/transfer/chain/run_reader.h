#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "client/changes/removed_interval.h"
#include "format/block.h"
#include "transfer/chain/manifest.h"

namespace rpstore::chain {

// Reads and verifies the chunks of a run that overlap `range`, in order. Adjacent chunks of up to
// `read_bytes` take one request. `store` and `run` must outlive it.
class ChunkReader {
 public:
  ChunkReader(ObjectStore& store, const Run& run, const KeyRange& range, std::uint64_t read_bytes);

  bool HasNext() const { return next_index_ < end_index_; }
  int next_index() const { return next_index_; }
  Result<Slice> ReadNext();
  // Returns the error for the chunk that ReadNext has returned last.
  Status MakeDamageStatus(std::string_view reason) const;

 private:
  ObjectStore& store_;
  const Run& run_;
  const std::uint64_t read_bytes_;
  int next_index_;
  int end_index_;
  Slice buffer_;  // Whole chunks, from `next_index_` on.
};

// Iterates over a run's removed intervals and records in `range`, by key. An interval precedes the
// records in it.
class RunReader {
 public:
  RunReader(ObjectStore& store, const Run& run, KeyRange range, std::uint64_t read_bytes)
      : run_(run), range_(std::move(range)), chunks_(store, run, range_, read_bytes) {}

  // Moves to the next item, or the first. Invalidates the views of the current one.
  Status Advance();

  bool IsAtEnd() const { return !is_removal_ && entries_.empty(); }
  bool is_removal() const { return is_removal_; }
  std::string_view GetKey() const { return is_removal_ ? removal().range.low : record().key; }
  const RemovedInterval& removal() const { return removals_.front(); }
  const Entry& record() const { return entries_.front(); }
  // Whether the record is one of RemovedInterval::unchanged_keys.
  bool IsRecordUnchanged() const;

 private:
  Status LoadChunk();
  Status DecodeNextBlock();

  const Run& run_;
  const KeyRange range_;
  ChunkReader chunks_;
  // The rest of the current chunk.
  KeyRange clip_;
  std::deque<RemovedInterval> removals_;
  std::deque<Slice> blocks_;
  DecodedEntries decoded_;
  std::span<const Entry> entries_;
  std::string unchanged_bits_;
  std::size_t earlier_record_count_ = 0;  // Before `decoded_`. Exact only with `unchanged_bits_`.
  bool is_removal_ = false;
};

// Merges the runs of a lineage into the records that they leave in `range`, in key order.
class LineageReader {
 public:
  LineageReader(ObjectStore& store, const Lineage& lineage, const KeyRange& range);

  // Returns nullptr after the last record. The entry is valid until the next call.
  Result<const Entry*> ReadRecord();
  // Whether the cluster had lost the last returned record, or that may have expired. The chain
  // cannot tell whether it was also erased or overwritten on purpose.
  bool is_record_lost() const { return is_lost_; }
  // Set if the cluster had another, probably older value for that lost record.
  const Entry* surviving_record() const { return surviving_record_; }
  // Whether the lost write was an erasure, so that the returned record is the surviving one.
  bool is_record_revived() const { return is_revived_; }

 private:
  bool IsAfter(std::size_t left_run, std::size_t right_run) const;
  // Advances the runs that were taken from the heap, or at first all, and adds them again.
  Status RefillHeap();
  // Takes the runs at the heap's first key. Those that have a record of it are `consumed_runs_`.
  Status TakeRunsAtNextKey();
  // Applies the consumed runs' records of one key, and all runs' intervals, from the oldest run on.
  void ReplayKey();
  // `removal` is the interval of `reader`'s run that covers its record, if any.
  void ApplyRecord(const RunReader& reader, const RemovedInterval* removal);
  // Applies a run that has reread `key` and lacks it.
  void ApplyAbsence(std::string_view key, const RemovedInterval& removal);

  std::deque<RunReader> readers_;
  std::vector<std::size_t> heap_;  // Of indexes in `readers_`.
  std::vector<std::size_t> consumed_runs_;
  std::map<std::size_t, RemovedInterval> last_removals_;  // By the index of their run.
  std::string previous_key_;                              // No valid key is empty.
  const Entry* record_ = nullptr;
  const Entry* surviving_record_ = nullptr;
  bool is_lost_ = false;
  bool is_revived_ = false;
};

// Checks the checksum of every chunk of `run` that overlaps `range`.
Status VerifyRun(ObjectStore& store, const Run& run, const KeyRange& range);
// Verifies all of a lineage of up to `sample_bytes`. Of a larger one it verifies about that much,
// but at least one of kLineageSampleCount shares, which rotates as the lineage grows. A run whose
// parts the store refuses, as when it has archived them, gives kPermissionDenied after the others.
inline constexpr std::uint64_t kLineageSampleCount = 24;
Status VerifyLineageSample(ObjectStore& store, const Lineage& lineage,
                           std::uint64_t sample_bytes = std::uint64_t{256} << 20);

}  // namespace rpstore::chain
