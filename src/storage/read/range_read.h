#pragma once

#include <span>
#include <vector>

#include "storage/read/block_fetch.h"
#include "storage/store_context.h"

// The asynchronous steps of a range read. Each completes inline if its data is cached and on a
// worker thread otherwise, and reports corruption to `context`. No step uses `tables` after it
// returns.
namespace rpstore::storage {

// Passes `tables`, with their indexes loaded, to `done`.
void OpenTables(StoreContext& context, std::span<const TableRef* const> tables,
                Callback<Result<std::vector<ReadSource>>> done);

void FetchRuns(StoreContext& context, BlockFetch fetch, const KeyFilter& filter,
               Callback<Result<std::vector<BlockRun>>> done);

// Implements RangeSnapshot::Read, given all `tables` that overlap `range`, newest first.
void ReadTables(StoreContext& context, std::vector<const TableRef*> tables, const KeyRange& range,
                const KeyFilter& filter, const ReadOptions& options,
                Callback<Result<ReadResult>> done);

}  // namespace rpstore::storage
