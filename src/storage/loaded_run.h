#pragma once

#include <vector>

#include "storage/partition/partition_map.h"

namespace rpstore::storage {

// The run that collects the blocks of bulk writes until the next flush. Each write adds a small
// table, and adjacent ones are concatenated, so that the flush writes tables that no compaction
// needs to rewrite. Invariant: none of its tables is on disk or known to the flusher.
class LoadedRun {
 public:
  explicit LoadedRun(PartitionMap& partitions) : partitions_(partitions) {}

  // Returns whether tables may be added: the run is empty, or newer than every other.
  bool IsNewest() const { return bounds_.empty() || sequence_ == partitions_.last_sequence(); }
  // Requires IsNewest(). `tables` ascend, and overlap no table of the run.
  void AddTables(std::vector<TableRef> tables);
  // Starts a new run, and returns one reference to each table of the previous one.
  std::vector<TableRef> Seal();

 private:
  // Concatenates each sequence of adjacent small tables that reaches `min_raw_bytes`.
  void ConcatenateTables(Partition& partition, std::uint64_t min_raw_bytes);
  const Run* FindRun(const Partition& partition) const;

  PartitionMap& partitions_;
  RunSequence sequence_ = 0;
  KeyRange bounds_;  // Of all tables that were added.
};

}  // namespace rpstore::storage
