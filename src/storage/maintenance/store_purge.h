#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "storage/maintenance/compaction_task.h"
#include "storage/partition/partition_map.h"
#include "storage/purge.h"
#include "storage/segment/segment_set.h"

namespace rpstore::storage {

// Implements RecordStore::StartPurge. It merges all runs of the range, which leaves no reference to
// an erased or overwritten value. The bytes may still be outside the clips of a table, or in a
// table that nothing refers to, so it then relocates the tables of every file that may have such
// bytes. The compactor runs its jobs.
class StorePurge final : public RangePurge {
 public:
  // `partitions` and `segments` are used only while `context` exists. `request_step` is called when
  // HasJobs becomes true.
  StorePurge(std::weak_ptr<StoreContext> context, PartitionMap& partitions,
             const SegmentSet& segments, KeyRange range, Task request_step);

  Result<PurgeState> PollState() override;

  // Call with the result of a flush of all records that the store had at the construction.
  void HandleFlushed(const Status& status);
  // Call for each RecordStore::AddRuns, with its arguments.
  void NotifyReceived(const KeyRange& range, const std::vector<BlockRun>& runs);

  bool HasJobs() const { return phase_ == Phase::kMerging || phase_ == Phase::kRelocating; }
  // Inspects the next partitions, and returns their job, if any. Requires HasJobs(), and that no
  // compaction job is running.
  std::vector<CompactionTask> PlanNextJob();
  void HandleJobResult(const Result<SegmentSet::JobOutput>& output);

 private:
  enum class Phase : std::uint8_t {
    kFlushing,
    kMerging,
    kInspecting,
    kRelocating,
    kAwaitingDeletion,
    kCheckingDeletion,
    kFinished,
    kFailed,
    kOutdated,
  };
  // A file that is not known to be free of the purged values.
  struct SuspectFile {
    std::weak_ptr<const SegmentFile> file;
    std::string path;
    // The bytes that are not in a table which is known to have no key of the range.
    std::uint64_t suspect_bytes = 0;
    absl::flat_hash_set<std::uint64_t> queued_table_offsets;
  };

  // Returns the next partitions below `end_key`, or nothing if there are none.
  std::vector<Partition*> ListNextPartitions(const std::string& end_key);
  void StartInspection();
  void QueueTable(const TableRef& table);
  void ContinueInspection();
  void StartRelocation();
  void CheckDeletion();
  // Does nothing once the purge is outdated.
  void EnterPhase(Phase phase, const Status& status = Status::Ok());

  const std::weak_ptr<StoreContext> context_;
  PartitionMap& partitions_;
  const SegmentSet& segments_;
  const KeyRange range_;
  Task request_step_;
  Phase phase_ = Phase::kFlushing;
  Status error_;
  std::string next_key_;  // The current phase has passed the keys below it.
  FileIdSet merged_file_ids_;
  absl::btree_map<std::uint64_t, SuspectFile> suspect_files_;  // By id.
  std::vector<ReadSource> queued_tables_;
  FileIdSet relocated_file_ids_;
  CallbackGuard guard_;
};

}  // namespace rpstore::storage
