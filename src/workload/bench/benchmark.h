#pragma once

#include "workload/bench/options.h"
#include "workload/bench/report.h"
#include "workload/bench/store_client.h"

namespace rpstore::workload {

// Runs this shard's part of the parcel workload: preload, warm-up, measurement and read-back. With
// `previous`, it continues the dataset of that run instead of loading a new one.
Result<Report> RunBenchmark(BenchOptions options, const std::optional<Report>& previous,
                            const StoreConnector& connect);

}  // namespace rpstore::workload
