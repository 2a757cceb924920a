#include "unit/client/scan_checks.h"

#include <gtest/gtest.h>

namespace rpstore {

void ExpectExactScan(MockCluster& cluster, const ScanOptions& options) {
  const Result<ScanResult> result = cluster.Scan(options);
  ASSERT_TRUE(result) << result.error().ToString();
  ASSERT_TRUE(CopyRecords(*result) == cluster.ListExpectedRecords(options))
      << "from " << options.from << " to " << options.to.value_or("end") << " reverse "
      << options.reverse << " returned " << result->records.size() << " records";
}

KeyRange DrawRange(MockCluster& cluster) {
  const auto draw_key = [&] { return MakeKey(cluster.world.random()() % cluster.records.size()); };
  return {draw_key(), draw_key()};
}

ScanOptions DrawScanOptions(MockCluster& cluster) {
  std::mt19937_64& random = cluster.world.random();
  const KeyRange range = DrawRange(cluster);
  ScanOptions options{.reverse = random() % 2 == 0};
  if (random() % 3 != 0) options.from = range.low;
  if (random() % 3 != 0) options.to = range.high;
  if (random() % 2 == 0) options.limit = random() % 100;
  return options;
}

ScanEnd StreamRecords(MockCluster& cluster, const ScanOptions& options, RecordList& received) {
  const auto consume = [&](const ScanResult& batch, Callback<bool> resume) {
    for (auto& record : CopyRecords(batch)) received.push_back(std::move(record));
    resume(true);
  };
  return cluster.Await<ScanEnd>(
      [&](auto done) { cluster.client->ScanStream(options, consume, done); });
}

}  // namespace rpstore
