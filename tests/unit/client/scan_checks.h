#pragma once

#include "unit/client/mock_cluster.h"

namespace rpstore {

void ExpectExactScan(MockCluster& cluster, const ScanOptions& options = {});
// The range may be empty.
KeyRange DrawRange(MockCluster& cluster);
ScanOptions DrawScanOptions(MockCluster& cluster);
// Streams with a consumer that never stops, and appends the records to `received`.
ScanEnd StreamRecords(MockCluster& cluster, const ScanOptions& options, RecordList& received);

}  // namespace rpstore
