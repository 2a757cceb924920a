#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/corruption_metrics.h"
#include "storage/record_store.h"
#include "storage/table/key_filter.h"
#include "storage/table/table_cache.h"

namespace rpstore::storage {

// What the stores of one node share.
struct EngineResources {
  EngineResources(Runtime& node_runtime, Metrics& metrics, const StorageOptions& node_options);

  Runtime& runtime;
  const StorageOptions options;
  TableCache cache;
  const std::shared_ptr<OpenFileCache> open_files;
  // Set while the memtables are close to their budget. Worker threads read it.
  const std::shared_ptr<std::atomic<bool>> flushes_lag = std::make_shared<std::atomic<bool>>(false);
  // Worker threads count each finished operation on a new segment file.
  const std::shared_ptr<std::atomic<std::uint64_t>> write_operation_count =
      std::make_shared<std::atomic<std::uint64_t>>(0);

  prometheus::Counter& flushed_bytes;
  prometheus::Counter& compacted_bytes;
  prometheus::Counter& blocking_reads;
  prometheus::Counter& lookup_blocks;
  prometheus::Counter& corruptions;
  const CorruptionMetrics restored_damage;  // No replica learns of it.
};

// What the components of one store share. Only the store owns it, so a weak pointer to it expires
// when the store is destroyed.
class StoreContext {
 public:
  StoreContext(EngineResources& engine, std::string directory, Callback<Status> on_corruption)
      : engine_(engine),
        directory_(std::move(directory)),
        on_corruption_(std::make_shared<Callback<Status>>(std::move(on_corruption))) {}

  // Posts the corruption callback if `status` is kCorruption. Returns `status`.
  const Status& ReportIfCorrupt(const Status& status);

  // Like RunOnWorker, but drops `done` if the store is destroyed first.
  template <typename Work, typename Done>
  void RunJob(WorkClass work_class, Work work, Done done) {
    RunOnWorker(engine_.runtime, work_class, std::move(work), guard_.Wrap(std::move(done)));
  }

  // Notes that a read near `key` decoded whole blocks and found only erased records.
  void ReportErasedSpan(const std::string& key) { erased_span_key_ = key; }
  // Returns the last key that was reported since the previous call.
  std::optional<std::string> TakeErasedSpan() { return std::exchange(erased_span_key_, {}); }

  EngineResources& engine() const { return engine_; }
  Runtime& runtime() const { return engine_.runtime; }
  const std::string& directory() const { return directory_; }
  // Applies to every record of the store.
  const KeyFilter& filter() const { return filter_; }
  void set_filter(const KeyFilter& filter) { filter_ = filter; }

 private:
  EngineResources& engine_;
  const std::string directory_;
  // Shared with the posted task, because the callback may destroy the store.
  const std::shared_ptr<Callback<Status>> on_corruption_;
  KeyFilter filter_;
  std::optional<std::string> erased_span_key_;
  bool report_posted_ = false;
  CallbackGuard guard_;
};

}  // namespace rpstore::storage
