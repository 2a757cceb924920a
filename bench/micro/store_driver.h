#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "storage/record_store.h"
#include "workload/parcel/arrival_schedule.h"
#include "workload/parcel/record_formatter.h"

namespace rpstore::bench {

// One node's storage engine with default options, on a real disk under $TMPDIR. It is used as the
// buckets use it, without Raft or a network. The calling thread acts as the event loop.
class StoreDriver {
 public:
  explicit StoreDriver(std::uint64_t bucket_bytes);
  ~StoreDriver();

  // Gives later records commit times, from a clock that advances every `tick_ms` of dataset time.
  void EnableCommitTimes(std::uint64_t tick_ms) { commit_tick_ms_ = tick_ms; }

  // Returns the next records of the dataset, in order of arrival. Valid until the next call.
  std::vector<Entry> GenerateInserts();
  // Checks for and writes each record, splits full buckets, and lets background jobs complete.
  void InsertRecords(const std::vector<Entry>& inserts);
  // Returns the range of the `record_count` records of `route` that end `age` before the latest.
  // The range of one record is that of a Get.
  KeyRange FindScanRange(std::uint32_t route, std::uint64_t record_count, std::uint64_t age);
  // Pins and reads all of `range`, and returns the size of the encoded result.
  std::uint64_t ReadRange(const KeyRange& range);
  // Reads the changes of each bucket since the latest insert, and returns the number of buckets.
  std::size_t ReadUnchangedBuckets();

  // Returns once the worker threads are idle.
  void WaitForWorkers();
  // Returns once the compaction that is due has run, and its input files are deleted.
  void FinishCompaction();

  double GetWorkerCpuSeconds() const;
  double GetCounter(const std::string& name);
  std::uint64_t GetDiskBytes() const;
  std::uint64_t inserted_count() const { return inserted_count_; }
  // The longest that flushes, compactions and splits have occupied the event loop at a time.
  double max_stall_seconds() const { return max_stall_seconds_; }

 private:
  RecordStore& FindStore(std::string_view key);
  void SplitBucketIfFull(std::string_view key);
  void RunLoopUntil(const bool& done);

  const std::uint64_t bucket_bytes_;
  const std::string directory_;
  const workload::Dataset dataset_;
  workload::RecordFormatter formatter_{dataset_};
  workload::ArrivalSchedule arrivals_{dataset_, /*writer_count=*/1, {}, /*start_time=*/0};
  workload::DatasetTime time_ = 0;
  std::unique_ptr<EventLoop> loop_ = EventLoop::Create({}).value();
  Metrics metrics_;
  std::unique_ptr<StorageEngine> engine_ = StorageEngine::Create(*loop_, metrics_, {});
  std::vector<std::unique_ptr<RecordStore>> stores_;
  std::map<const RecordStore*, std::set<std::string, std::less<>>> boundaries_;
  std::string insert_bytes_;  // Contiguous, like a log entry.
  std::uint64_t commit_tick_ms_ = 0;
  std::uint64_t inserted_count_ = 0;
  double initial_worker_seconds_ = 0;
  double max_stall_seconds_ = 0;
};

// `clock` is CLOCK_THREAD_CPUTIME_ID or CLOCK_PROCESS_CPUTIME_ID.
double ReadCpuSeconds(int clock);

}  // namespace rpstore::bench
