#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "storage/maintenance/file_usage.h"
#include "storage/segment/segment_writer.h"
#include "storage/store_context.h"

namespace rpstore::storage {

// The segment files of one store: it creates them, and deletes those that nothing refers to.
class SegmentSet {
 public:
  // The tables that each task of a job wrote.
  using JobOutput = std::vector<std::vector<WrittenTable>>;
  using WriteTask = absl::AnyInvocable<Result<std::vector<WrittenTable>>(SegmentWriter&)>;

  SegmentSet(StoreContext& context, const SegmentFiles& files);
  ~SegmentSet() { *closed_ = true; }

  // Runs `tasks` in order on a worker thread, with one writer. On success the tables are durable,
  // and their size is added to `written_bytes`. A failure leaves no file.
  // With `may_yield`, the job yields the CPU to other threads unless flushes lag.
  void WriteTables(std::vector<WriteTask> tasks, bool may_yield, prometheus::Counter& written_bytes,
                   Callback<Result<JobOutput>> done);
  // Deletes the files that no table, checkpoint or running job refers to.
  void DeleteUnreferencedFiles();
  // Records the files that the store's partitions no longer refer to.
  void SetObsoleteFiles(FileIdSet ids);
  std::uint64_t obsolete_bytes() const { return obsolete_bytes_; }

  const SegmentFiles& files() const { return files_; }
  // Set once the store is destroyed. Its directory may then be deleted.
  std::shared_ptr<const std::atomic<bool>> closed() const { return closed_; }
  std::uint64_t disk_bytes() const { return disk_bytes_; }
  // Compatibility with 0.6.0: it would count a parity section as garbage.
  bool WritesParity() const {
    return context_.engine().options.version_gate->IsEnabled(ClusterVersion::kRelease07);
  }
  std::uint64_t bytes_without_parity() const { return bytes_without_parity_; }
  // One job could rewrite a small store whole, and so double its size until the next checkpoint.
  // Returns the size of each file and compaction job of such a store, or nullopt for a larger one.
  std::optional<std::uint64_t> GetStepBytes() const;

 private:
  void AddFiles(const SegmentFiles& files);
  void UpdateObsoleteBytes();

  StoreContext& context_;
  SegmentFiles files_;
  FileIdSet obsolete_ids_;
  std::uint64_t obsolete_bytes_ = 0;
  std::uint64_t disk_bytes_ = 0;
  std::uint64_t bytes_without_parity_ = 0;
  const std::shared_ptr<std::atomic<bool>> closed_ = std::make_shared<std::atomic<bool>>(false);
};

}  // namespace rpstore::storage
