#pragma once

#include <span>

#include "rpstore/types.h"
#include "workload/bench/insert_ledger.h"

namespace rpstore::workload {

struct ScanAnswer {
  RouteInterval interval;
  std::int64_t start_ns = 0;
  std::int64_t end_ns = 0;
  std::span<const Record> records;
};

// Regenerates the records of the scanned interval and compares the answer with them, byte for
// byte. A record may be missing only if it was not acknowledged before the scan began, and present
// only if it was sent and not refused. Adds at most one violation to `measurements`, and the
// missing records of other shards that only their reports can decide.
void VerifyScan(const RunContext& context, const InsertLedger& ledger, const ScanAnswer& answer,
                Measurements& measurements);

}  // namespace rpstore::workload
