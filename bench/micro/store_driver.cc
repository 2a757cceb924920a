#include "micro/store_driver.h"

#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <thread>

#include "base/checksum.h"
#include "base/error.h"
#include "micro/sample_records.h"

namespace rpstore::bench {
namespace {

constexpr std::size_t kStoreCount = 6;
// Only a leader checks that a key is absent.
constexpr std::size_t kLeaderStoreCount = 2;
constexpr std::size_t kBucketBytesPerSplitCheck = 8 << 10;
constexpr workload::DatasetTime kBatchInterval = workload::kDatasetSecond / 10;
constexpr CommitTime kFirstCommitTime = 1'800'000'000'000;

// As many routes as one of 16 nodes stores under the full load, with the busiest of all routes.
workload::Dataset MakeNodeDataset() {
  workload::DatasetOptions options = MakeParcelDataset().options();
  options.route_count = 12'000;
  options.live_rate = 250'000;
  return workload::Dataset(options);
}

std::size_t GetStoreIndex(std::string_view key) {
  return ComputeChecksum(key.substr(0, key.find('/'))) % kStoreCount;
}

}  // namespace

double ReadCpuSeconds(int clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

StoreDriver::StoreDriver(std::uint64_t bucket_bytes)
    : bucket_bytes_(bucket_bytes),
      directory_(std::filesystem::temp_directory_path() /
                 fmt::format("rpstore-microbench-{}", getpid())),
      dataset_(MakeNodeDataset()) {
  initial_worker_seconds_ = GetWorkerCpuSeconds();
  while (stores_.size() < kStoreCount) {
    const std::string path = fmt::format("{}/{}", directory_, stores_.size());
    std::filesystem::create_directories(path);
    bool done = false;
    engine_->OpenStore(path, "", nullptr, [&](Result<OpenedStore> opened) {
      stores_.push_back(std::move(opened.value().store));
      done = true;
    });
    RunLoopUntil(done);
    boundaries_[stores_.back().get()] = {"", GetEndKey()};
  }
}

StoreDriver::~StoreDriver() {
  stores_.clear();
  engine_.reset();
  loop_.reset();
  std::filesystem::remove_all(directory_);
}

std::vector<Entry> StoreDriver::GenerateInserts() {
  constexpr std::size_t kMaxRecordBytes = 256;
  const std::vector<workload::Arrival> arrivals = arrivals_.TakeArrivals(time_ += kBatchInterval);
  insert_bytes_.clear();
  insert_bytes_.reserve(arrivals.size() * kMaxRecordBytes);
  const auto append_bytes = [this](std::string_view bytes) {
    const std::size_t offset = insert_bytes_.size();
    return std::string_view(insert_bytes_.append(bytes)).substr(offset);
  };
  std::vector<Entry> inserts;
  for (const workload::Arrival& arrival : arrivals) {
    const auto record = dataset_.GetRecord(workload::RecordId::Unpack(arrival.packed_id));
    inserts.push_back(
        {append_bytes(formatter_.FormatKey(record)), append_bytes(formatter_.FormatValue(record))});
    if (commit_tick_ms_ == 0) continue;
    const CommitTime time = kFirstCommitTime + record.arrival_time / 1000;
    inserts.back().commit_time = time - time % commit_tick_ms_;
  }
  return inserts;
}

void StoreDriver::InsertRecords(const std::vector<Entry>& inserts) {
  for (const Entry& insert : inserts) {
    const std::size_t store_index = GetStoreIndex(insert.key);
    RecordStore& store = *stores_[store_index];
    if (store_index < kLeaderStoreCount &&
        store.FindCached(insert.key).state == Lookup::State::kNotCached) {
      bool done = false;
      store.LoadKey(insert.key, [&](const Status& status) { RP_CHECK(done = status.ok()); });
      RunLoopUntil(done);
    }
    store.SetCommitTime(insert.commit_time);
    store.Put(insert.key, insert.value);
  }
  inserted_count_ += inserts.size();
  const std::size_t stride = std::max<std::size_t>(32, bucket_bytes_ / kBucketBytesPerSplitCheck);
  for (std::size_t index = 0; index < inserts.size(); index += stride) {
    SplitBucketIfFull(inserts[index].key);
  }
  for (RunLoopUntil(true); engine_->IsOverloaded(); RunLoopUntil(true)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

KeyRange StoreDriver::FindScanRange(std::uint32_t route, std::uint64_t record_count,
                                    std::uint64_t age) {
  const std::uint64_t end = dataset_.CountProduced(route, time_) - age;
  if (record_count == 1)
    return KeyRange::ForKey(formatter_.FormatKey(dataset_.GetRecord({route, end - 1})));
  const ScanOptions scan =
      formatter_.MakeScan({route, dataset_.GetProductionTime({route, end - record_count}),
                           dataset_.GetProductionTime({route, end})});
  return {scan.from, scan.to.value()};
}

std::uint64_t StoreDriver::ReadRange(const KeyRange& range) {
  std::uint64_t encoded_bytes = 0;
  ReadOptions options{.stripe_bytes = ReadOptions().max_bytes};  // As in a scan's first request.
  for (KeyRange remaining = range; !remaining.empty();) {
    bool done = false;
    FindStore(range.low).PinRange(remaining)->Read(
        remaining, std::exchange(options, {}), [&](Result<ReadResult> result) {
          for (const BlockRun& run : result.value().runs) {
            for (const Slice& block : run.blocks) encoded_bytes += block.size();
          }
          remaining.low = result->covered.high;
          done = true;
        });
    if (!done) RunLoopUntil(done);
  }
  return encoded_bytes;
}

std::size_t StoreDriver::ReadUnchangedBuckets() {
  const ReadOptions options{.changed_after = kFirstCommitTime + time_ / 1000};
  std::size_t bucket_count = 0;
  for (const auto& store : stores_) {
    const auto& boundaries = boundaries_.at(store.get());
    for (auto high = std::next(boundaries.begin()); high != boundaries.end(); ++high) {
      const KeyRange bucket{*std::prev(high), *high};
      store->PinRange(bucket)->Read(bucket, options, [&](const Result<ReadResult>& result) {
        RP_CHECK(result->covered == bucket && result->runs.empty());
        ++bucket_count;
      });
    }
  }
  return bucket_count;
}

void StoreDriver::WaitForWorkers() {
  constexpr double kIdleSeconds = 20e-6;
  for (double previous = -1; GetWorkerCpuSeconds() - previous > kIdleSeconds;) {
    previous = GetWorkerCpuSeconds();
    RunLoopUntil(true);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

void StoreDriver::FinishCompaction() {
  // Stores delete files, and look for compaction work, once a second.
  for (std::uint64_t previous_bytes = 0; previous_bytes != GetDiskBytes();) {
    previous_bytes = GetDiskBytes();
    bool done = false;
    const auto timer = loop_->Schedule(std::chrono::milliseconds(1200), [&done] { done = true; });
    RunLoopUntil(done);
  }
}

double StoreDriver::GetWorkerCpuSeconds() const {
  return ReadCpuSeconds(CLOCK_PROCESS_CPUTIME_ID) - ReadCpuSeconds(CLOCK_THREAD_CPUTIME_ID) -
         initial_worker_seconds_;
}

double StoreDriver::GetCounter(const std::string& name) {
  return metrics_.GetCounter(name, "").Value();
}

std::uint64_t StoreDriver::GetDiskBytes() const {
  std::uint64_t disk_bytes = 0;
  for (const auto& store : stores_) disk_bytes += store->GetDiskBytes();
  return disk_bytes;
}

RecordStore& StoreDriver::FindStore(std::string_view key) { return *stores_[GetStoreIndex(key)]; }

void StoreDriver::SplitBucketIfFull(std::string_view key) {
  RecordStore& store = FindStore(key);
  auto& boundaries = boundaries_[&store];
  const auto high = boundaries.upper_bound(key);
  const KeyRange bucket{*std::prev(high), *high};
  if (store.EstimateBytes(bucket) <= bucket_bytes_) return;
  bool done = false;
  store.FindMedian(bucket, [&](std::optional<std::string> median) {
    if (median) store.AddBoundary(*boundaries.insert(*median).first);
    done = true;
  });
  if (!done) RunLoopUntil(done);
}

void StoreDriver::RunLoopUntil(const bool& done) {
  do {
    const double start = ReadCpuSeconds(CLOCK_THREAD_CPUTIME_ID);
    loop_->Stop();
    loop_->Run();
    max_stall_seconds_ =
        std::max(max_stall_seconds_, ReadCpuSeconds(CLOCK_THREAD_CPUTIME_ID) - start);
    if (!done) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  } while (!done);
}

}  // namespace rpstore::bench
