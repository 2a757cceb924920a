#pragma once

#include <cstdint>
#include <vector>

#include "storage/store_context.h"

namespace rpstore::storage {

// Counts the records of `tables` (newest first) that match `filter` and whose key has a time before
// `time`. It reads a bounded sample of the tables. The result is 0 only if there is no such record.
void EstimateOlderRecords(StoreContext& context, std::vector<const TableRef*> tables,
                          const KeyFilter& filter, Timestamp time,
                          Callback<Result<std::uint64_t>> done);

}  // namespace rpstore::storage
