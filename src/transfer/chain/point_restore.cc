#include "transfer/chain/point_restore.h"

#include <algorithm>
#include <mutex>
#include <numeric>
#include <thread>

#include "base/error.h"
#include "base/shard_filter.h"
#include "transfer/backup.h"
#include "transfer/bulk_writer.h"
#include "transfer/chain/run_reader.h"
#include "transfer/current_records.h"

namespace rpstore::chain {
namespace {

constexpr std::size_t kMaxThreads = 4;
// Each task reads at least one chunk of every run, so tasks are few and large.
constexpr int kMinTaskChunks = 8;
constexpr std::uint64_t kProgressIntervalRecords = 4096;

void AddSummary(const PointRestoreSummary& part, PointRestoreSummary& total) {
  total.writes.stored_count += part.writes.stored_count;
  total.writes.conflict_count += part.writes.conflict_count;
  total.writes.expired_count += part.writes.expired_count;
  total.writes.latest_expired_time =
      std::max(total.writes.latest_expired_time, part.writes.latest_expired_time);
  total.writes.may_have_stored = total.writes.may_have_stored || part.writes.may_have_stored;
  total.replaced_count += part.replaced_count;
  total.unchanged_count += part.unchanged_count;
  total.extra_count += part.extra_count;
  total.withheld.Merge(part.withheld);
}

// A full run has no older records that its losses could concern.
bool HasLoss(const Lineage& lineage) {
  return std::any_of(lineage.begin() + 1, lineage.end(), [](const Run& run) {
    return run.manifest.lost_count() > 0 || run.manifest.has_expiry();
  });
}

}  // namespace

void LostRecords::AddKey(std::string_view key) {
  if (count++ == 0 || key < first_key) first_key = key;
  if (key > last_key) last_key = key;
}

void LostRecords::Merge(const LostRecords& other) {
  if (other.count == 0) return;
  if (count == 0 || other.first_key < first_key) first_key = other.first_key;
  last_key = std::max(last_key, other.last_key);
  count += other.count;
}

// Joins the records of one task with the cluster's. It writes only keys that the cluster's stream
// has passed.
class PointRestore::TaskRun {
 public:
  TaskRun(const PointRestore& restore, const Task& task, Client& client,
          const PointRestoreOptions& options, std::function<void()> report_interval)
      : restore_(restore),
        task_(task),
        client_(client),
        options_(options),
        report_interval_(std::move(report_interval)),
        lineage_(restore.lineages_[task.lineage_index]),
        reader_(*restore.store_, lineage_, task.range),
        inserts_(client, Mutation::Kind::kInsert, MakeFailureHandler()),
        puts_(client, Mutation::Kind::kPut, MakeFailureHandler()) {}

  Status Restore() {
    RP_RETURN_IF_ERROR(ReadNextRecord());
    RP_RETURN_IF_ERROR(CompareWithCluster());
    RP_RETURN_IF_ERROR(InsertRecordsBefore(GetEndKey()));
    RP_RETURN_IF_ERROR(inserts_.Flush());
    return puts_.Flush();
  }

  // Returns the counts. After an error, it first waits for the batches that were sent.
  PointRestoreSummary Finish() {
    inserts_.Abandon();
    puts_.Abandon();
    summary_.replaced_count = puts_.stored_count();
    summary_.writes.stored_count = inserts_.stored_count() + puts_.stored_count();
    summary_.writes.may_have_stored = inserts_.may_have_stored() || puts_.may_have_stored();
    return summary_;
  }

 private:
  BulkWriter::FailureHandler MakeFailureHandler() {
    return [this](std::string_view key, std::uint64_t /*tag*/, const Status& error) {
      return summary_.writes.CountRefusal(key, error);
    };
  }

  Status CompareWithCluster() {
    const ChangeOptions selection{.from = task_.range.low,
                                  .to = task_.range.high,
                                  .routes = restore_.selection_.routes,
                                  .shard = lineage_.front().name.shard,
                                  .timeout = options_.timeout};
    Status status;
    const CurrentRecordsEnd end =
        StreamCurrentRecords(client_, selection, [&](const ScanResult& batch) {
          for (const Record& current : batch.records) {
            if (status.ok() && restore_.IsSelected(current.key)) status = CompareRecord(current);
          }
          return status.ok();
        });
    return status.ok() ? end.status : status;
  }

  Status ReadNextRecord() {
    do {
      const Result<const Entry*> record = reader_.ReadRecord();
      if (!record) return record.error();
      record_ = *record;
      if (record_ == nullptr) break;
      if (reader_.is_record_lost() && options_.lost_record_policy == LostRecordPolicy::kSkip) {
        record_ = reader_.surviving_record();
      } else if (reader_.is_record_revived() &&
                 options_.lost_record_policy == LostRecordPolicy::kRestore) {
        record_ = nullptr;
      }
    } while (record_ == nullptr || !restore_.IsSelected(record_->key));
    if (++read_count_ % kProgressIntervalRecords == 0) report_interval_();
    return Status::Ok();
  }

  bool IsRecordWithheld() const {
    return reader_.is_record_lost() && options_.lost_record_policy == LostRecordPolicy::kWithhold;
  }

  Status WriteRecord(BulkWriter& writer) {
    if (!IsRecordWithheld())
      return writer.Add(std::string(record_->key), std::string(record_->value));
    if (const auto decoded = DecodeKey(record_->key); decoded && decoded->time < options_.cutoff) {
      summary_.writes.CountExpiredRecord(decoded->time);
    } else {
      summary_.withheld.AddKey(record_->key);
    }
    return Status::Ok();
  }

  Status InsertRecordsBefore(std::string_view key) {
    while (record_ != nullptr && record_->key < key) {
      RP_RETURN_IF_ERROR(WriteRecord(inserts_));
      RP_RETURN_IF_ERROR(ReadNextRecord());
    }
    return Status::Ok();
  }

  Status CompareRecord(const Record& current) {
    RP_RETURN_IF_ERROR(InsertRecordsBefore(current.key));
    if (record_ == nullptr || record_->key != current.key) {
      ++summary_.extra_count;
      return Status::Ok();
    }
    if (record_->value == current.value) {
      ++summary_.unchanged_count;
    } else if (options_.overwrite || IsRecordWithheld()) {
      RP_RETURN_IF_ERROR(WriteRecord(puts_));
    } else {
      ++summary_.writes.conflict_count;
    }
    return ReadNextRecord();
  }

  const PointRestore& restore_;
  const Task& task_;
  Client& client_;
  const PointRestoreOptions options_;
  const std::function<void()> report_interval_;
  const Lineage& lineage_;
  LineageReader reader_;
  const Entry* record_ = nullptr;  // The point's first record that has not been compared.
  std::uint64_t read_count_ = 0;
  PointRestoreSummary summary_;
  BulkWriter inserts_;
  BulkWriter puts_;
};

Result<PointRestore> PointRestore::Verify(ObjectStore& store, const Catalog& catalog,
                                          const Point& point, Selection selection) {
  PointRestore restore(store, std::move(selection));
  std::vector<KeyRange> ranges = {KeyRange::All()};
  if (restore.selection_.routes) {
    Result<client::RouteFilter> filter = client::RouteFilter::Create(*restore.selection_.routes);
    if (!filter) return MakeError(filter.error());
    ranges = restore.route_filter_.emplace(std::move(*filter)).ranges();
  }
  for (const auto& [index, name] : point.runs) {
    if (!restore.NeedsShard(name.shard)) continue;
    Result<Lineage> lineage = catalog.ReadLineage(name);
    if (!lineage) return MakeError(lineage.error());
    restore.lineages_.push_back(std::move(*lineage));
  }
  for (std::size_t index = 0; index < restore.lineages_.size(); ++index) {
    for (const KeyRange& range : ranges) {
      restore.AddTasks(index, range.Intersect(restore.selection_.range));
    }
  }
  const Status status = restore.RunTasks([&](const Task& task) {
    for (const Run& run : restore.lineages_[task.lineage_index]) {
      RP_RETURN_IF_ERROR(VerifyRun(store, run, task.range));
    }
    return Status::Ok();
  });
  if (!status.ok()) return MakeError(status);
  return restore;
}

PointRestoreSummary PointRestore::Restore(
    Client& client, const PointRestoreOptions& options,
    const std::function<void(std::uint64_t)>& report_progress) const {
  std::mutex mutex;
  PointRestoreSummary total;
  std::uint64_t record_count = 0;
  const auto report_interval = [&] {
    const std::lock_guard lock(mutex);
    report_progress(record_count += kProgressIntervalRecords);
  };
  // Unlike the tasks, this fails at once if the seeds are wrong.
  if (const auto contact = ContactCluster(client); !contact) return {{.error = contact.error()}};
  Status error = RunTasks([&](const Task& task) {
    TaskRun run(*this, task, client, options, report_interval);
    Status status = run.Restore();
    const PointRestoreSummary summary = run.Finish();
    const std::lock_guard lock(mutex);
    AddSummary(summary, total);
    return status;
  });
  total.writes.error = std::move(error);
  return total;
}

bool PointRestore::MayHaveLostRecords() const { return std::ranges::any_of(lineages_, HasLoss); }

Result<LostRecords> PointRestore::FindLostRecords() const {
  std::mutex mutex;
  LostRecords lost;
  const Status status = RunTasks([&](const Task& task) {
    const Lineage& lineage = lineages_[task.lineage_index];
    if (!HasLoss(lineage)) return Status::Ok();
    LineageReader reader(*store_, lineage, task.range);
    Result<const Entry*> record = reader.ReadRecord();
    for (; record && *record != nullptr; record = reader.ReadRecord()) {
      const std::string_view key = (*record)->key;
      if (!reader.is_record_lost() || !IsSelected(key)) continue;
      const std::lock_guard lock(mutex);
      lost.AddKey(key);
    }
    return record ? Status::Ok() : record.error();
  });
  if (!status.ok()) return MakeError(status);
  return lost;
}

bool PointRestore::IsSelected(std::string_view key) const {
  return IsKeyInShard(key, selection_.shard) && selection_.slots.Contains(key) &&
         (!route_filter_ || route_filter_->MatchesKeyInRanges(key));
}

// Both shards are remainders of one hash.
bool PointRestore::NeedsShard(Shard shard) const {
  const std::uint32_t divisor = std::gcd(shard.count, selection_.shard.count);
  return shard.index % divisor == selection_.shard.index % divisor;
}

void PointRestore::AddTasks(std::size_t lineage_index, const KeyRange& range) {
  const Lineage& lineage = lineages_[lineage_index];
  if (range.empty() || FindForeignRouteEnd(range.low, lineage.front().name.shard) >= range.high) {
    return;
  }
  const Run& largest = *std::ranges::max_element(
      lineage, {}, [](const Run& run) { return run.manifest.chunks_size(); });
  const int first_chunk = largest.FindChunk(range.low);
  const int last_chunk = largest.FindChunk(range.high);
  const int step =
      std::max(kMinTaskChunks, (last_chunk - first_chunk) / static_cast<int>(kMaxThreads) + 1);
  std::string low = range.low;
  for (int index = first_chunk + step; index < last_chunk; index += step) {
    const std::string high = largest.GetChunkRange(index).low;
    tasks_.push_back({lineage_index, {std::exchange(low, high), high}});
  }
  tasks_.push_back({lineage_index, {std::move(low), range.high}});
}

Status PointRestore::RunTasks(const std::function<Status(const Task&)>& run_task) const {
  std::size_t thread_count = kMaxThreads;
  for (const Lineage& lineage : lineages_) {
    thread_count = std::min(thread_count, kMaxLineageRuns / lineage.size());
  }
  std::mutex mutex;
  std::size_t next_index = 0;
  Status error;
  const auto run_tasks = [&] {
    std::unique_lock lock(mutex);
    while (error.ok() && next_index < tasks_.size()) {
      const Task& task = tasks_[next_index++];
      lock.unlock();
      Status status = run_task(task);
      lock.lock();
      if (error.ok()) error = std::move(status);
    }
  };
  std::vector<std::thread> threads(thread_count);
  for (std::thread& thread : threads) thread = std::thread(run_tasks);
  for (std::thread& thread : threads) thread.join();
  return error;
}

}  // namespace rpstore::chain
