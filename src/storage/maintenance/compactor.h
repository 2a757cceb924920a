#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "storage/maintenance/compaction_policy.h"
#include "storage/maintenance/garbage_measurement.h"
#include "storage/maintenance/store_purge.h"
#include "storage/partition/partition_map.h"
#include "storage/segment/segment_set.h"

namespace rpstore::storage {

// Runs the compaction jobs of one store, one at a time, and installs their output. After a change
// it sweeps over the partitions in steps of bounded size, so that a store with tens of thousands of
// them does not stall the event loop. Each sweep also measures the garbage in the segment files,
// and that in new tables.
class Compactor {
 public:
  // `request_step` is called whenever the next step may be due.
  Compactor(StoreContext& context, PartitionMap& partitions, SegmentSet& segments,
            Task request_step);

  // Inspects the next partitions and starts a job for them if one is due. Returns false if there is
  // nothing to inspect. Requires !is_running().
  bool RunStep();

  // The store calls these after each change of its runs.
  void NotifyFlushed();
  void NotifyChanged() { satisfied_limits_ = nullptr; }
  // Keeps the store under kBusyLimits for the next seconds.
  void NotifyBusy() { last_busy_time_ = context_.runtime().Now(); }
  // Also applies `erasure` to the output of the running job.
  void NotifyErased(const Erasure& erasure);
  // Relocates the tables of a file after the merges that are due. A failed job drops the request.
  void RequestRewrite(std::uint64_t file_id);
  // Runs a job of `purge` after each sweep, for as long as it exists and has any.
  void AddPurge(std::weak_ptr<StorePurge> purge) { purges_.push_back(std::move(purge)); }
  // See StorePurge::NotifyReceived.
  void NotifyReceived(const KeyRange& range, const std::vector<BlockRun>& runs);

  bool is_running() const { return !running_tasks_.empty() || is_measuring_; }

 private:
  struct Sweep {
    const CompactionLimits* limits = nullptr;
    FileUsage usage;
    std::optional<std::uint64_t> job_bytes;  // Set for a small store, unless its merges lag.
    KeyRange step_range;                     // Of the latest step.
    std::size_t step_count = 0;
    bool started_job = false;
    bool has_dead_records = false;  // More than kDiskFullLimits allows.
  };
  struct RunningTask {
    KeyRange range;
    SequenceInterval sequences;
    std::vector<Erasure> erasures;
  };

  const CompactionLimits* ChooseLimits() const;
  void FinishStep();
  // Starts reclaiming space if the disk is under pressure.
  void CheckDiskPressure();
  void StartMeasurement(GarbageMeasurement measurement);
  // Returns false if no purge has work.
  bool RunPurgeStep();
  void StartJob(std::vector<CompactionTask> tasks, bool may_yield, bool checks_disk_space,
                Callback<Result<SegmentSet::JobOutput>> done);
  void FinishJob(Result<SegmentSet::JobOutput> output);
  // Ends the running job, and installs its output if it has succeeded.
  void InstallJobOutput(Result<SegmentSet::JobOutput>& output);
  void InstallOutput(const RunningTask& task, std::vector<WrittenTable> tables);

  StoreContext& context_;
  PartitionMap& partitions_;
  SegmentSet& segments_;
  Task request_step_;
  std::vector<RunningTask> running_tasks_;
  std::optional<Sweep> sweep_;
  FileRewrites rewrites_;  // As selected by the last sweep.
  FileIdSet requested_rewrites_;
  std::vector<std::weak_ptr<StorePurge>> purges_;
  bool has_purged_since_sweep_ = false;
  // The limits that the store is within once the current sweep ends, if any.
  const CompactionLimits* satisfied_limits_ = nullptr;
  bool reclaiming_space_ = false;  // From finding the disk full until no job frees space.
  bool is_measuring_ = false;
  // Set while only disk pressure would cause the last sweep's dead records to be removed.
  std::optional<TimePoint> pressure_check_time_;
  TimePoint last_busy_time_;
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace rpstore::storage
