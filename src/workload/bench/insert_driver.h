#pragma once

#include "workload/bench/insert_ledger.h"
#include "workload/bench/store_client.h"

namespace rpstore::workload {

// Sends the inserts of `shard` through `writers`, one per writer that it owns, from the start of
// the run to its end. Returns when all have completed.
Measurements RunInserts(const RunContext& context, Shard shard, InsertLedger& ledger,
                        const StoreClients& writers);

}  // namespace rpstore::workload
