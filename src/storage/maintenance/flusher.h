#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "storage/segment/segment_set.h"

namespace rpstore::storage {

// Moves the in-memory tables of one store to disk, one job at a time. After a failure the tables
// stay in memory, readable, until a later flush succeeds.
class Flusher {
 public:
  // `on_flushed` receives the memory bytes that each successful job released.
  Flusher(StoreContext& context, SegmentSet& segments, Callback<std::uint64_t> on_flushed)
      : context_(context), segments_(segments), on_flushed_(std::move(on_flushed)) {}

  // Queues `tables` for the next flush, which skips those that nothing refers to by then.
  void AddTables(std::span<const TableRef> tables);
  // Writes all queued tables, which occupy `memory_bytes`. Calls `done`, if it is not null, once
  // every table added so far is on disk or an attempt has failed.
  void Flush(std::uint64_t memory_bytes, Callback<Status> done);
  // Repeats a flush that failed. Does nothing otherwise.
  void RetryFailedFlush();

  // The result of the latest job.
  const Status& status() const { return status_; }
  // Returns for how long the current job has been running, or zero.
  Duration GetJobAge() const {
    return running_ ? context_.runtime().Now() - job_start_time_ : Duration{};
  }

 private:
  struct Batch {
    std::vector<std::weak_ptr<Table>> tables;
    std::uint64_t memory_bytes = 0;
    std::vector<Callback<Status>> waiters;
    bool requested = false;
  };

  void StartJob();
  void InstallTables(const Batch& batch, SegmentSet::JobOutput output);
  void FinishJob(Batch batch, Result<SegmentSet::JobOutput> output);

  StoreContext& context_;
  SegmentSet& segments_;
  Callback<std::uint64_t> on_flushed_;
  Batch queued_;
  bool running_ = false;
  TimePoint job_start_time_;
  Status status_;
  CallbackGuard guard_;
};

}  // namespace rpstore::storage
