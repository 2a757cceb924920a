#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/time_filter.h"
#include "rpstore/changes.h"
#include "storage/table/table.h"

// Selects, without I/O, the input of a read with ReadOptions::changed_after. Commit times need not
// rise from older runs to newer ones, since a handoff adds records with the times of another group.
// So unchanged entries are skipped only if they cannot hide a changed entry of an older table.
// Tables and sources are ordered newest first within each partition, and stay so.
namespace rpstore::storage {

void RemoveUnchangedTables(std::vector<const TableRef*>& tables, CommitTime changed_after);

// Returns the parts of the loaded `sources` that a read of `range` needs.
std::vector<ReadSource> SelectChangedBlocks(std::span<const ReadSource> sources,
                                            const KeyRange& range, CommitTime changed_after);

// The same for ReadOptions::shard and ReadOptions::time_filter. These select by the key alone, so a
// skipped block hides no version of a selected key.
std::vector<ReadSource> SelectBlocksByKey(std::span<const ReadSource> sources,
                                          const KeyRange& range, Shard shard,
                                          const std::optional<TimeFilter>& time_filter);

// Returns true only if no key of `table` matches `filter`.
bool IsTableExcluded(const TableRef& table, const TimeFilter& filter);

// Estimates, from the bounds of the blocks in `range`, whether under half of their bytes match.
bool HasSparseMatches(std::span<const ReadSource> sources, const KeyRange& range,
                      const TimeFilter& filter);

}  // namespace rpstore::storage
