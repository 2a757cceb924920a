#include "workload/bench/preload.h"

#include <condition_variable>
#include <future>
#include <mutex>

#include "base/error.h"
#include "workload/parcel/arrival_schedule.h"
#include "workload/parcel/record_formatter.h"

namespace rpstore::workload {
namespace {

constexpr std::size_t kBatchRecords = 1000;
constexpr std::size_t kMaxPendingBatches = 16;
constexpr std::uint64_t kChunkRecords = 250;  // Consecutive records of one route.
constexpr std::chrono::milliseconds kRetryDelay(20);

bool IsRetryable(StatusCode code) {
  return code == StatusCode::kUnavailable || code == StatusCode::kOverloaded ||
         code == StatusCode::kOutcomeUnknown;
}

// Keeps a window of batches pending on one client. Used by one thread.
class BatchLoader {
 public:
  BatchLoader(const Dataset& dataset, StoreClient& client, std::chrono::nanoseconds timeout)
      : dataset_(dataset), formatter_(dataset), client_(client), timeout_(timeout) {}

  // Returns false once loading has failed.
  bool AddRecord(RecordId id) {
    batch_.push_back(id);
    ++record_count_;
    return batch_.size() < kBatchRecords || Flush(kMaxPendingBatches - 1);
  }

  Result<std::uint64_t> Finish() {
    if (!Flush(0)) return MakeError(error_.AddContext("preload"));
    return record_count_;
  }

 private:
  using Clock = std::chrono::steady_clock;

  // Sends the current batch, then retries failed ones until at most `max_pending` are unfinished.
  bool Flush(std::size_t max_pending) {
    if (!batch_.empty()) SendBatch(std::exchange(batch_, {}));
    std::unique_lock lock(mutex_);
    while (true) {
      batch_completed_.wait(lock,
                            [&] { return pending_count_ <= max_pending || !retries_.empty(); });
      if (retries_.empty()) return error_.ok();
      std::vector<RecordId> ids = std::move(retries_.back());
      retries_.pop_back();
      if (!error_.ok()) continue;
      lock.unlock();
      std::this_thread::sleep_for(kRetryDelay);
      SendBatch(std::move(ids));
      lock.lock();
    }
  }

  void SendBatch(std::vector<RecordId> ids) {
    std::vector<Mutation> records;
    records.reserve(ids.size());
    for (const RecordId id : ids) records.push_back(formatter_.MakeInsert(dataset_.GetRecord(id)));
    {
      const std::lock_guard lock(mutex_);
      ++pending_count_;
    }
    client_.InsertBatch(std::move(records),
                        [this, ids = std::move(ids)](const std::vector<Status>& statuses) {
                          CompleteBatch(ids, statuses);
                        });
  }

  void CompleteBatch(const std::vector<RecordId>& ids, const std::vector<Status>& statuses) {
    const std::lock_guard lock(mutex_);
    const bool has_timed_out = Clock::now() - last_progress_ > timeout_;
    std::vector<RecordId> failed_ids;
    for (std::size_t index = 0; index < ids.size(); ++index) {
      if (statuses[index].ok()) continue;
      failed_ids.push_back(ids[index]);
      if (has_timed_out || !IsRetryable(statuses[index].code())) error_ = statuses[index];
    }
    if (failed_ids.size() < ids.size()) last_progress_ = Clock::now();
    if (!failed_ids.empty()) retries_.push_back(std::move(failed_ids));
    --pending_count_;
    batch_completed_.notify_one();
  }

  const Dataset& dataset_;
  RecordFormatter formatter_;
  StoreClient& client_;
  const std::chrono::nanoseconds timeout_;
  std::vector<RecordId> batch_;
  std::uint64_t record_count_ = 0;

  std::mutex mutex_;
  std::condition_variable batch_completed_;
  std::size_t pending_count_ = 0;
  std::vector<std::vector<RecordId>> retries_;
  Clock::time_point last_progress_ = Clock::now();
  Status error_;
};

// Advances all routes together, as live traffic does. Chunks are divided by hash among the shards,
// and then among the threads of a shard.
void LoadHistory(const Dataset& dataset, Shard shard, Shard thread, BatchLoader& loader) {
  const std::uint64_t round_count =
      std::clamp<std::uint64_t>(dataset.options().history_records / 10'000, 1, 4096);
  std::vector<std::uint64_t> history_counts;
  for (std::uint32_t route = 0; route < dataset.options().route_count; ++route) {
    history_counts.push_back(dataset.CountProduced(route, 0));
  }
  std::vector<std::uint64_t> next_indexes(history_counts.size());
  for (std::uint64_t round = 1; round <= round_count; ++round) {
    for (std::uint32_t route = 0; route < history_counts.size(); ++route) {
      const std::uint64_t due_count = history_counts[route] * round / round_count;
      for (std::uint64_t& begin = next_indexes[route]; begin < due_count; begin += kChunkRecords) {
        const std::uint64_t hash = DeriveSeed(route, begin);
        if (!shard.Owns(hash) || !thread.Owns(hash / shard.count)) continue;
        const std::uint64_t end = std::min(begin + kChunkRecords, history_counts[route]);
        for (RecordId id{route, begin}; id.index < end; ++id.index) {
          if (!loader.AddRecord(id)) return;
        }
      }
    }
  }
}

void LoadLiveRecords(const BenchOptions& options, const Dataset& dataset, const PreloadPlan& plan,
                     BatchLoader& loader) {
  for (const RecordId id : plan.failed_records) {
    if (!loader.AddRecord(id)) return;
  }
  ArrivalSchedule schedule(dataset, options.writer_count, options.shard, plan.from_position);
  for (DatasetTime position = plan.from_position; position < plan.to_position;) {
    position = std::min(position + kDatasetSecond, plan.to_position);
    for (const Arrival& arrival : schedule.TakeArrivals(position)) {
      if (!loader.AddRecord(RecordId::Unpack(arrival.packed_id))) return;
    }
  }
}

}  // namespace

Result<std::uint64_t> PreloadRecords(const BenchOptions& options, const Dataset& dataset,
                                     const PreloadPlan& plan, const StoreConnector& connect) {
  const std::uint64_t thread_count = options.preload_thread_count;
  const Result<StoreClients> clients = connect(thread_count, thread_count);
  if (!clients) return MakeError(clients.error());
  std::vector<std::future<Result<std::uint64_t>>> results;
  for (std::uint64_t index = 0; index < thread_count; ++index) {
    results.push_back(std::async(std::launch::async, [&, index] {
      BatchLoader loader(dataset, *(*clients)[index], options.preload_timeout);
      if (plan.includes_history) LoadHistory(dataset, options.shard, {index, thread_count}, loader);
      if (index == 0) LoadLiveRecords(options, dataset, plan, loader);
      return loader.Finish();
    }));
  }
  std::uint64_t total_count = 0;
  for (auto& result : results) {
    Result<std::uint64_t> count = result.get();
    if (!count) return count;
    total_count += *count;
  }
  return total_count;
}

}  // namespace rpstore::workload
