#pragma once

#include <span>
#include <vector>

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

// The same for ReadOptions::shard.
std::vector<ReadSource> SelectShardBlocks(std::span<const ReadSource> sources,
                                          const KeyRange& range, Shard shard);

}  // namespace rpstore::storage
