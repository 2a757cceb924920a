#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "storage/maintenance/compaction_task.h"
#include "storage/maintenance/file_usage.h"
#include "storage/partition/partition_map.h"

namespace rpstore::storage {

// Trades write amplification for read cost and disk space.
struct CompactionLimits {
  std::size_t max_runs;      // A partition with more runs is merged down to this many.
  std::size_t ignored_runs;  // A partition with at most this many runs is not merged.
  std::uint64_t size_ratio;  // A merge includes a run up to this many times all newer runs.
  std::uint64_t max_garbage_percent;  // Of the bytes in the files that are still in use.
  // Overwritten and erased records, of the disk bytes of their partition or table.
  std::uint64_t max_dead_percent;
};

// While a store flushes frequently, runs are likely to be merged again soon.
inline constexpr CompactionLimits kBusyLimits{5, 5, 1, 6, 50};
inline constexpr CompactionLimits kSettledLimits{3, 1, 4, 4, 20};
// Selects only the jobs that free space.
inline constexpr CompactionLimits kDiskFullLimits{SIZE_MAX, SIZE_MAX, 0, 4, 4};

// Returns whether a max_dead_percent of `percent` would cause a job for `partition`.
bool HasDeadRecordsAbove(const Partition& partition, std::uint64_t percent);

// Chooses the next job for `partitions`: merges of runs, or else rewrites of the tables that are
// half expired, have erased slots or many erased records, or are in one of the files of `rewrites`.
// A table that a merge would not change joins the output run here, without I/O. Returns no task if
// nothing is due. If `step_bytes` is set, the job writes about that much.
std::vector<CompactionTask> PlanCompaction(std::span<Partition* const> partitions,
                                           const CompactionLimits& limits,
                                           const FileRewrites& rewrites, Timestamp expiry_cutoff,
                                           std::optional<std::uint64_t> step_bytes);

// Returns a job that merges all stored runs inside `range`, for the first of `partitions` that have
// any. The tasks ascend.
std::vector<CompactionTask> PlanFullMerges(std::span<Partition* const> partitions,
                                           const KeyRange& range);
// Returns a job that rewrites some of the tables that `partitions` have in `files`.
std::vector<CompactionTask> PlanRelocations(std::span<Partition* const> partitions,
                                            const FileIdSet& files);

}  // namespace rpstore::storage
