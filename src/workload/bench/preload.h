#pragma once

#include "workload/bench/options.h"
#include "workload/bench/report.h"
#include "workload/bench/store_client.h"

namespace rpstore::workload {

// The records to store before a run starts.
struct PreloadPlan {
  bool includes_history = false;
  DatasetTime from_position = 0;  // The live arrivals in [from_position, to_position).
  DatasetTime to_position = 0;
  std::vector<RecordId> failed_records;  // Of an earlier run; not divided among the shards.
};

// Inserts this shard's part of `plan` in batches, and retries until every record is
// acknowledged. Returns the counter "preloaded_records" and the errors that were retried, or an
// error after options.preload_timeout without progress.
Result<Measurements> PreloadRecords(const BenchOptions& options, const Dataset& dataset,
                                    const PreloadPlan& plan, const StoreConnector& connect);

}  // namespace rpstore::workload
