#include "workload/bench/preload.h"

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <span>

#include "base/error.h"
#include "workload/parcel/arrival_schedule.h"
#include "workload/parcel/history_index.h"
#include "workload/parcel/record_formatter.h"

namespace rpstore::workload {
namespace {

using Clock = std::chrono::steady_clock;

// About the size of the largest write request.
constexpr std::size_t kMaxBatchRecords = 2304;
// Live arrivals are sorted by route in sets of this size, so that a batch spans few groups.
constexpr std::size_t kSortedArrivalCount = 128 * kMaxBatchRecords;
constexpr std::chrono::milliseconds kTargetLatency(150);
constexpr std::chrono::milliseconds kRetryDelay(20);

// Returns the next records to load, or none at the end.
using RecordSource = std::function<std::vector<ParcelRecord>()>;

struct LoaderOptions {
  std::uint64_t stream_count = 16;
  std::size_t min_batch_records = 16;
  std::size_t max_batch_records = kMaxBatchRecords;
  std::chrono::nanoseconds timeout;  // Without any progress.
};

LoaderOptions MakeLoaderOptions(const BenchOptions& options) {
  if (options.loader_count == 0) return {.timeout = options.preload_timeout};
  return {options.loader_pipeline_depth, options.loader_batch_size, options.loader_batch_size,
          options.preload_timeout};
}

bool IsRetryable(StatusCode code) {
  return code == StatusCode::kUnavailable || code == StatusCode::kOverloaded ||
         code == StatusCode::kOutcomeUnknown;
}

// Loads several streams of records through one client. Each stream has one batch pending and sizes
// its batches by their latency. A slow group therefore delays only its own streams, and thousands
// of streams can start on a file of one bucket. See journal/preload.md.
class StreamLoader {
 public:
  StreamLoader(const Dataset& dataset, StoreClient& client, const LoaderOptions& options)
      : dataset_(dataset), client_(client), options_(options) {}

  // Returns once all records are acknowledged.
  Result<Measurements> LoadSources(const std::vector<RecordSource>& sources) {
    std::deque<Stream> streams;
    for (const RecordSource& source : sources)
      SendBatch(streams.emplace_back(Stream{source, options_.min_batch_records}));
    while (pending_count_ > 0) {
      bool has_failures = false;
      const std::vector<Stream*> answered_streams = WaitForAnswers();
      for (Stream* stream : answered_streams) has_failures |= !ApplyStatuses(*stream);
      if (!error_.ok()) continue;
      if (has_failures) std::this_thread::sleep_for(kRetryDelay);
      for (Stream* stream : answered_streams) SendBatch(*stream);
    }
    if (!error_.ok()) return MakeError(error_.AddContext("preload"));
    return measurements_;
  }

 private:
  struct Stream {
    const RecordSource& source;
    std::size_t batch_records = 0;
    std::vector<ParcelRecord> records;  // Not yet acknowledged. The pending batch comes first.
    // The answer to the last batch.
    std::vector<Status> statuses;
    Clock::duration latency{};
  };

  void SendBatch(Stream& stream) {
    while (stream.records.size() < stream.batch_records) {
      const std::vector<ParcelRecord> records = stream.source();
      if (records.empty()) break;
      stream.records.insert(stream.records.end(), records.begin(), records.end());
    }
    if (stream.records.empty()) return;
    const auto make_batch = [this, &stream] {
      RecordFormatter formatter(dataset_);
      const std::size_t record_count = std::min(stream.records.size(), stream.batch_records);
      std::vector<Mutation> batch;
      batch.reserve(record_count);
      for (const ParcelRecord& record : std::span(stream.records).first(record_count)) {
        batch.push_back(formatter.MakeInsert(record));
      }
      return batch;
    };
    ++pending_count_;
    client_.InsertGeneratedBatch(
        make_batch, [this, &stream, send_time = Clock::now()](std::vector<Status> statuses) {
          stream.statuses = std::move(statuses);
          stream.latency = Clock::now() - send_time;
          const std::lock_guard lock(mutex_);
          answered_streams_.push_back(&stream);
          answer_available_.notify_one();
        });
  }

  std::vector<Stream*> WaitForAnswers() {
    std::unique_lock lock(mutex_);
    answer_available_.wait(lock, [this] { return !answered_streams_.empty(); });
    pending_count_ -= answered_streams_.size();
    return std::exchange(answered_streams_, {});
  }

  // Removes the acknowledged records from `stream`. Returns whether the whole batch succeeded.
  bool ApplyStatuses(Stream& stream) {
    const bool has_timed_out = Clock::now() - last_progress_time_ > options_.timeout;
    std::vector<ParcelRecord> failed_records;
    auto record = stream.records.begin();
    for (const Status& status : stream.statuses) {
      if (!status.ok()) {
        failed_records.push_back(*record);
        measurements_.AddError("preload", failed_records.back().id.route, status);
        if (has_timed_out || !IsRetryable(status.code())) error_ = status;
      }
      ++record;
    }
    stream.records.erase(stream.records.begin(), record);
    stream.records.insert(stream.records.begin(), failed_records.begin(), failed_records.end());
    measurements_.counters["preloaded_records"] += stream.statuses.size() - failed_records.size();
    if (failed_records.size() < stream.statuses.size()) last_progress_time_ = Clock::now();

    if (!failed_records.empty() || stream.latency > 2 * kTargetLatency) {
      stream.batch_records = std::max(options_.min_batch_records, stream.batch_records / 2);
    } else if (stream.latency < kTargetLatency) {
      stream.batch_records = std::min(options_.max_batch_records, stream.batch_records * 3 / 2);
    }
    return failed_records.empty();
  }

  const Dataset& dataset_;
  StoreClient& client_;
  const LoaderOptions options_;
  std::size_t pending_count_ = 0;
  Measurements measurements_;
  Clock::time_point last_progress_time_ = Clock::now();
  Status error_;

  std::mutex mutex_;
  std::condition_variable answer_available_;
  std::vector<Stream*> answered_streams_;
};

// The history is cut into equal key ranges, which are dealt to all loaders of all shards in turn.
// A batch thus has adjacent keys, and is one request however many groups there are.
std::vector<RecordSource> MakeHistorySources(const HistoryIndex& history, Shard loader,
                                             std::uint64_t stream_count) {
  const std::uint64_t range_count = loader.count * stream_count;
  const auto get_offset = [&](std::uint64_t range) {
    return static_cast<std::uint64_t>(__uint128_t{history.GetEndOffset()} * range / range_count);
  };
  std::vector<RecordSource> sources;
  for (std::uint64_t range = loader.index; range < range_count; range += loader.count) {
    sources.emplace_back(
        [&history, offset = get_offset(range), end = get_offset(range + 1)]() mutable {
          std::vector<ParcelRecord> records;
          for (; records.empty() && offset < end; offset += kMaxBatchRecords) {
            records = history.ListRecords(offset, std::min(end, offset + kMaxBatchRecords));
          }
          return records;
        });
  }
  return sources;
}

// Yields the failed records of a plan and then its live arrivals, one batch at a time. Thread-safe.
class LiveSource {
 public:
  LiveSource(const BenchOptions& options, const Dataset& dataset, const PreloadPlan& plan)
      : dataset_(dataset),
        schedule_(dataset, options.writer_count, options.shard, plan.from_position),
        position_(plan.from_position),
        end_position_(plan.to_position) {
    for (const RecordId id : plan.failed_records) packed_ids_.push_back(id.Pack());
  }

  std::vector<ParcelRecord> TakeRecords() {
    std::vector<ParcelRecord> records;
    for (const std::uint64_t packed_id : TakePackedIds()) {
      records.push_back(dataset_.GetRecord(RecordId::Unpack(packed_id)));
    }
    return records;
  }

 private:
  std::vector<std::uint64_t> TakePackedIds() {
    const std::lock_guard lock(mutex_);
    if (packed_ids_.empty()) {
      while (packed_ids_.size() < kSortedArrivalCount && position_ < end_position_) {
        position_ = std::min(position_ + kDatasetSecond, end_position_);
        for (const Arrival& arrival : schedule_.TakeArrivals(position_)) {
          packed_ids_.push_back(arrival.packed_id);
        }
      }
      std::sort(packed_ids_.begin(), packed_ids_.end());
    }
    std::vector<std::uint64_t> batch;
    for (; !packed_ids_.empty() && batch.size() < kMaxBatchRecords; packed_ids_.pop_front()) {
      batch.push_back(packed_ids_.front());
    }
    return batch;
  }

  std::mutex mutex_;
  const Dataset& dataset_;
  ArrivalSchedule schedule_;
  DatasetTime position_;
  const DatasetTime end_position_;
  std::deque<std::uint64_t> packed_ids_;
};

}  // namespace

Result<Measurements> PreloadRecords(const BenchOptions& options, const Dataset& dataset,
                                    const PreloadPlan& plan, const StoreConnector& connect) {
  const Shard shard = options.shard;
  const LoaderOptions loader_options = MakeLoaderOptions(options);
  const std::uint64_t loader_count =
      options.loader_count > 0 ? options.loader_count : options.preload_thread_count * shard.count;
  const Result<StoreClients> clients =
      connect(shard.CountOwned(loader_count), options.preload_thread_count);
  if (!clients) return MakeError(clients.error());
  Measurements measurements{.counters = {{"preloaded_records", 0}}};
  // Runs one loader per client, on the sources that `make_sources` returns for the client's index.
  const auto run_loaders = [&](const auto& make_sources) -> Status {
    std::vector<std::future<Result<Measurements>>> results;
    for (std::uint64_t index = 0; index < clients->size(); ++index) {
      results.push_back(std::async(std::launch::async, [&, index] {
        return StreamLoader(dataset, *(*clients)[index], loader_options)
            .LoadSources(make_sources(index));
      }));
    }
    for (auto& result : results) {
      const Result<Measurements> loaded = result.get();
      if (!loaded) return loaded.error();
      measurements.Merge(*loaded);
    }
    return Status::Ok();
  };

  if (plan.includes_history) {
    const HistoryIndex history(dataset);
    Status status = run_loaders([&](std::uint64_t index) {
      return MakeHistorySources(history, {index * shard.count + shard.index, loader_count},
                                loader_options.stream_count);
    });
    if (!status.ok()) return MakeError(std::move(status));
  }
  LiveSource live_source(options, dataset, plan);
  Status status = run_loaders([&](std::uint64_t /*index*/) {
    return std::vector<RecordSource>(loader_options.stream_count,
                                     [&] { return live_source.TakeRecords(); });
  });
  if (!status.ok()) return MakeError(std::move(status));
  return measurements;
}

}  // namespace rpstore::workload
