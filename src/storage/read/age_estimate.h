#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "storage/store_context.h"

namespace rpstore::storage {

// Returns the tables that overlap `range`, newest first. Beyond `max_count` tables, it may shorten
// `range` to a non-empty prefix. The tables stay valid while the function exists.
using TableSelector =
    std::function<std::vector<const TableRef*>(KeyRange& range, std::size_t max_count)>;

// Implements RecordStore::EstimateOlderRecords for the records that match `filter`.
void EstimateOlderRecords(StoreContext& context, TableSelector select_tables,
                          const KeyFilter& filter, Timestamp time, TimePoint deadline,
                          Callback<Result<std::uint64_t>> done);

}  // namespace rpstore::storage
