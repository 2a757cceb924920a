#pragma once

#include <cstdint>
#include <vector>

#include "storage/compaction_policy.h"
#include "storage/partition_map.h"
#include "storage/segment_set.h"

namespace rpstore::storage {

// Runs the compaction jobs of one store, one at a time, and installs their output.
class Compactor {
 public:
  // `on_finished` runs after every job, successful or not.
  Compactor(StoreContext& context, PartitionMap& partitions, SegmentSet& segments,
            Task on_finished);

  // Starts a job if one is due. Requires !is_running().
  void StartJobIfDue();

  // The store calls these after each change of its runs.
  void NotifyFlushed();
  void NotifyChanged() { state_ = State::kChanged; }
  // Also removes `range` from the output of the running job.
  void NotifyErased(const KeyRange& range);

  bool is_running() const { return !running_tasks_.empty(); }

 private:
  enum class State : std::uint8_t { kChanged, kWithinBusyLimits, kWithinSettledLimits };
  struct RunningTask {
    KeyRange range;
    SequenceInterval sequences;
    std::vector<KeyRange> erased_ranges;
  };

  // Returns false if the store is within `limits`.
  bool StartJob(const CompactionLimits& limits);
  void FinishJob(Result<SegmentSet::JobOutput> output);
  void InstallOutput(const RunningTask& task, std::vector<WrittenTable> tables);

  StoreContext& context_;
  PartitionMap& partitions_;
  SegmentSet& segments_;
  Task on_finished_;
  std::vector<RunningTask> running_tasks_;
  State state_ = State::kChanged;
  bool reclaiming_space_ = false;  // From a job that found the disk full until none frees space.
  TimePoint last_flush_time_;
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace rpstore::storage
