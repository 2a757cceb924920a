#pragma once

#include "workload/bench/insert_ledger.h"
#include "workload/bench/store_client.h"
#include "workload/parcel/scan_planner.h"

namespace rpstore::workload {

// Sends the scans of `shard` as a Poisson process from the start of the run to its end.
Measurements RunScans(const RunContext& context, Shard shard, const InsertLedger& ledger,
                      const StoreClients& scanners);

// Sends plans[i] through scanners[i], evenly spaced over a run that has no inserts.
Measurements RunPlannedScans(const RunContext& context, const StoreClients& scanners,
                             const std::vector<ScanPlan>& plans);

// Scans this shard's parts of every route, and each of its own inserts that failed or was slow,
// since other shards cannot judge those. Requires that its inserts have completed.
// Stops at the first failed scan.
Measurements ReadBackRecords(const RunContext& context, const InsertLedger& ledger,
                             const StoreClients& scanners);

}  // namespace rpstore::workload
