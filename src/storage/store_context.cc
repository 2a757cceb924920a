#include "storage/store_context.h"

#include <spdlog/spdlog.h>

namespace rpstore::storage {

EngineResources::EngineResources(Runtime& node_runtime, Metrics& metrics,
                                 const StorageOptions& node_options)
    : runtime(node_runtime),
      options(node_options),
      cache(runtime, options.cache_bytes),
      open_files(std::make_shared<OpenFileCache>(runtime.file_system(), options.max_open_files)),
      flushed_bytes(metrics.GetCounter("storage_flushed_bytes_total",
                                       "Bytes of segment files written by flushes.")),
      compacted_bytes(metrics.GetCounter("storage_compacted_bytes_total",
                                         "Bytes of segment files written by compaction.")),
      blocking_reads(metrics.GetCounter("storage_blocking_reads_total",
                                        "Reads and lookups passed to a worker thread.")),
      lookup_blocks(metrics.GetCounter("storage_lookup_blocks_total",
                                       "Blocks decoded by point lookups and existence checks.")),
      corruptions(metrics.GetCounter("storage_corruptions_total",
                                     "Times that stored data was found damaged.")),
      restored_damage(metrics) {}

const Status& StoreContext::ReportIfCorrupt(const Status& status) {
  if (status.code() != StatusCode::kCorruption || std::exchange(report_posted_, true)) {
    return status;
  }
  engine_.corruptions.Increment();
  spdlog::error("stored data in {} is damaged: {}", directory_, status.message());
  engine_.runtime.Post(guard_.Wrap([this, status, callback = on_corruption_] {
    report_posted_ = false;
    if (*callback) (*callback)(status);
  }));
  return status;
}

}  // namespace rpstore::storage
