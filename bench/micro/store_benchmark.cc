// The storage engine's CPU time per insert and per scan, summed over all its threads.

#include <ctime>

#include "micro/counters.h"
#include "micro/store_driver.h"

namespace rpstore::bench {
namespace {

constexpr std::int64_t kDefaultBucketKib = 32 << 10;
// All scans must end within the 20 s of dataset time for which route 0 is the busiest.
constexpr std::uint64_t kScanStoreRecords = 2'000'000;
// Untimed inserts after this many scans keep the tails changing, as they do in production.
constexpr std::uint64_t kScansPerInsertBatch = 2;

void MeasureInserts(benchmark::State& state) {
  StoreDriver driver(state.range(1) << 10);
  driver.EnableCommitTimes(state.range(2));
  const auto record_count = static_cast<double>(state.range(0)) * 1e6;
  double loop_seconds = 0;
  while (state.KeepRunning()) {
    while (driver.inserted_count() < record_count) {
      const std::vector<Entry> inserts = driver.GenerateInserts();
      loop_seconds -= ReadCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
      driver.InsertRecords(inserts);
      loop_seconds += ReadCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
    }
  }
  driver.FinishCompaction();
  state.counters["loop_ns"] = loop_seconds * 1e9 / record_count;
  state.counters["worker_ns"] = driver.GetWorkerCpuSeconds() * 1e9 / record_count;
  state.counters["max_stall_ms"] = driver.max_stall_seconds() * 1e3;
  state.counters["disk_bytes"] = driver.GetDiskBytes() / record_count;
  state.counters["write_amplification"] = 1 + driver.GetCounter("storage_compacted_bytes_total") /
                                                  driver.GetCounter("storage_flushed_bytes_total");
  state.counters["decoded_percent"] =
      100 * driver.GetCounter("storage_lookup_blocks_total") / record_count;
}

void MeasureScans(benchmark::State& state) {
  static StoreDriver driver(kDefaultBucketKib << 10);
  while (driver.inserted_count() < kScanStoreRecords)
    driver.InsertRecords(driver.GenerateInserts());
  const std::uint64_t record_count = state.range(0);
  const bool ends_at_tail = state.range(1) != 0;
  workload::RandomStream random(1);
  double cpu_seconds = 0;
  double encoded_bytes = 0;
  for (std::uint64_t index = 0; state.KeepRunning(); ++index) {
    if (ends_at_tail && index % kScansPerInsertBatch == 0) {
      driver.InsertRecords(driver.GenerateInserts());
    }
    if (index % kScansPerInsertBatch == 0) driver.WaitForWorkers();
    const std::uint64_t age = ends_at_tail ? 0 : 100'000 + random.DrawBelow(10'000);
    const KeyRange range = driver.FindScanRange(/*route=*/0, record_count, age);
    cpu_seconds -= ReadCpuSeconds(CLOCK_PROCESS_CPUTIME_ID);
    encoded_bytes += driver.ReadRange(range);
    cpu_seconds += ReadCpuSeconds(CLOCK_PROCESS_CPUTIME_ID);
  }
  state.counters["scan_us"] = cpu_seconds * 1e6 / state.iterations();
  state.counters["wire_bytes"] = encoded_bytes / state.iterations();
}

// Pins and reads one bucket after the other, of which none has changed.
void MeasureEmptyWindow(benchmark::State& state) {
  StoreDriver driver(/*bucket_bytes=*/32 << 10);
  driver.EnableCommitTimes(/*tick_ms=*/50);
  while (driver.inserted_count() < kScanStoreRecords)
    driver.InsertRecords(driver.GenerateInserts());
  driver.FinishCompaction();
  std::size_t bucket_count = 0;
  while (state.KeepRunning()) bucket_count = driver.ReadUnchangedBuckets();
  state.counters["buckets"] = static_cast<double>(bucket_count);
  ReportTimePerRecord(state, static_cast<double>(bucket_count));
}

BENCHMARK(MeasureEmptyWindow)->Name("EmptyWindow")->Iterations(20);
BENCHMARK(MeasureInserts)
    ->Name("Insert")
    ->ArgNames({"millions", "bucket_kib", "commit_tick_ms"})
    ->ArgsProduct({{10}, {kDefaultBucketKib}, {0, 1, 50, 3'600'000}})
    ->Args({30, kDefaultBucketKib, 0})
    ->Args({80, kDefaultBucketKib, 0})
    ->Args({10, 32, 0})
    ->Iterations(1);
BENCHMARK(MeasureScans)
    ->Name("Scan")
    ->ArgNames({"records", "tail"})
    ->ArgsProduct({{1, 10, 100, 5000, 50'000}, {0, 1}})
    ->Iterations(40);

}  // namespace
}  // namespace rpstore::bench
