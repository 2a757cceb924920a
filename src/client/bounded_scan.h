#pragma once

#include <vector>

#include "rpstore/client.h"

namespace rpstore {

struct BoundedScan {
  std::vector<ScanResult> batches;
  std::size_t size_bytes = 0;  // Keys and values.
  ScanEnd end;
};

// Collects a streamed scan, and stops it with the batch that exceeds `max_bytes`.
inline BoundedScan ScanUpTo(Client& client, const ScanOptions& options, std::size_t max_bytes) {
  BoundedScan scan;
  scan.end = client.ScanStream(options, [&](ScanResult batch) {
    for (const Record& record : batch.records)
      scan.size_bytes += record.key.size() + record.value.size();
    scan.batches.push_back(std::move(batch));
    return scan.size_bytes <= max_bytes;
  });
  return scan;
}

}  // namespace rpstore
