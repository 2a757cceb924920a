#pragma once

#include <memory>
#include <span>
#include <vector>

#include "storage/partition/partition_map.h"

// Finds the disk bytes of overwritten and erased records. Counts of entries cannot tell: a short
// tombstone may hide a value of any size. See journal/bugs/erased-large-values-keep-disk.md.
namespace rpstore::storage {

// Returns the garbage of `table`, or nullptr unless it was measured with this clip and filter.
const TableGarbage* FindGarbage(const TableRef& table);

// Returns whether the records that newer ones hide are more than `percent` of the disk bytes of
// `runs` (newest first), as far as they are measured.
bool HasHiddenBytesAbove(std::span<const Run> runs, std::uint64_t percent);
// Likewise for the records of `table` that its filter has erased.
bool HasFilteredBytesAbove(const TableRef& table, std::uint64_t percent);

// Measures the next tables of some partitions that may have garbage. A table is measured once,
// unless its clip or filter changes.
class GarbageMeasurement {
 public:
  // Skips the runs whose sequence is above `max_sequence`.
  GarbageMeasurement(std::span<Partition* const> partitions, RunSequence max_sequence);

  bool empty() const { return items_.empty(); }
  // Reads the tables, or only the first ones if that takes long. It blocks. A damaged table counts
  // as free of garbage, since a merge could not rewrite it.
  Status Execute();
  // Records the results in the tables. Must be called on the event loop.
  void InstallResults();

 private:
  struct Item {
    std::weak_ptr<Table> table;
    // The table, followed by those of older runs that overlap it, newest first.
    std::vector<ReadSource> sources;
  };

  std::vector<Item> items_;
  std::vector<TableGarbage> results_;  // Of the first items.
};

}  // namespace rpstore::storage
