#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "storage/table/table.h"

namespace rpstore::storage {

// Orders the runs of one store: of two versions of a key, the one with the higher sequence wins.
using RunSequence = std::uint64_t;

// The closed interval [oldest, newest] of run sequences. The default contains them all.
struct SequenceInterval {
  RunSequence oldest = 0;
  RunSequence newest = std::numeric_limits<RunSequence>::max();

  bool Contains(RunSequence sequence) const { return oldest <= sequence && sequence <= newest; }
};

// Removes the entries of `range`, except those that match `kept`.
struct Erasure {
  KeyRange range;
  std::optional<KeyFilter> kept;
};

// A sorted run: table references with ascending, disjoint clips.
struct Run {
  // Returns the reference whose clip contains `key`, or nullptr.
  const TableRef* FindTable(std::string_view key) const;
  std::span<const TableRef> FindOverlappingTables(const KeyRange& range) const;
  Run ClipTo(const KeyRange& range) const;
  void EraseRange(const KeyRange& range);
  void ApplyErasure(const Erasure& erasure);
  std::uint64_t CountRawBytes() const;

  RunSequence sequence = 0;
  std::vector<TableRef> tables;
};

// The non-empty runs of one partition, newest first. Partitions share it with snapshots and
// checkpoints, and replace it with a modified copy.
class RunList {
 public:
  // If a run with the same sequence exists, `run` must not overlap it and the two are joined.
  void AddRun(Run run);
  void EraseRange(const KeyRange& range, SequenceInterval sequences);
  void ApplyErasure(const Erasure& erasure);
  // A table is expired if all its keys are before `cutoff`.
  bool HasExpiredTables(Timestamp cutoff) const;
  void DropExpiredTables(Timestamp cutoff);
  RunList ClipTo(const KeyRange& range) const;
  // Returns the runs older than every run that still awaits its flush.
  std::span<const Run> GetStoredRuns() const;

  const std::vector<Run>& runs() const { return runs_; }
  std::uint64_t raw_bytes() const { return raw_bytes_; }
  // An upper bound, which includes tombstones and is not lowered when tables are removed.
  CommitTime max_commit_time() const { return max_commit_time_; }

 private:
  void RemoveEmptyRuns();

  std::vector<Run> runs_;
  std::uint64_t raw_bytes_ = 0;
  CommitTime max_commit_time_ = 0;
};

}  // namespace rpstore::storage
