#include "storage/maintenance/compaction_policy.h"

#include <algorithm>

#include <absl/functional/function_ref.h>

#include "base/planted_bug.h"
#include "storage/maintenance/garbage_measurement.h"

namespace rpstore::storage {
namespace {

// These keep a job short, so that flushes and deletions do not queue behind it for long.
constexpr std::uint64_t kMaxJobRawBytes = std::uint64_t{32} << 20;
constexpr std::size_t kMaxJobTasks = 1024;
// A smaller table is rewritten with its neighbors, which bounds the size of the manifest.
constexpr std::uint64_t kMinReusedTableBytes = kTableRawBytes / 8;
constexpr std::uint64_t kMaxTombstonePercent = 20;

struct JobBuilder {
  bool IsFull() const { return raw_bytes >= max_raw_bytes || tasks.size() >= kMaxJobTasks; }
  void AddTask(const Partition& partition, const KeyRange& range, SequenceInterval sequences);

  std::uint64_t max_raw_bytes = 0;
  std::vector<CompactionTask> tasks;
  std::uint64_t raw_bytes = 0;
};

void JobBuilder::AddTask(const Partition& partition, const KeyRange& range,
                         SequenceInterval sequences) {
  CompactionTask task{.range = range, .sequences = sequences, .drops_tombstones = true};
  for (const Run& run : partition.runs()) {
    for (const TableRef& table : run.FindOverlappingTables(range)) {
      if (sequences.Contains(run.sequence)) {
        task.sources.push_back(table.ToSource());
        task.raw_bytes += table.raw_bytes;
      } else if (run.sequence < sequences.oldest && !IsBugPlanted("drop_tombstones_early")) {
        task.drops_tombstones = false;
      }
    }
  }
  raw_bytes += task.raw_bytes;
  tasks.push_back(std::move(task));
}

bool HasTooManyTombstones(std::span<const Run> runs) {
  std::uint64_t entry_count = 0;
  std::uint64_t tombstone_count = 0;
  for (const Run& run : runs) {
    for (const TableRef& table : run.tables) {
      entry_count += table.ScaleToClip(table.table->stats.entry_count);
      tombstone_count += table.ScaleToClip(table.table->stats.tombstone_count);
    }
  }
  return tombstone_count * 100 > entry_count * kMaxTombstonePercent;
}

// Size-tiered selection: returns the newest runs that are to be merged, if any.
std::span<const Run> SelectRunsToMerge(const Partition& partition, const CompactionLimits& limits) {
  const std::span<const Run> runs = partition.run_list().GetStoredRuns();
  if (partition.needs_full_merge || HasTooManyTombstones(runs) ||
      HasHiddenBytesAbove(runs, limits.max_dead_percent)) {
    return runs;
  }
  if (runs.size() <= limits.ignored_runs) return {};
  std::size_t count = runs.size() > limits.max_runs ? runs.size() - limits.max_runs + 1 : 0;
  std::uint64_t newer_bytes = runs.front().CountRawBytes();
  for (std::size_t index = 1; index < runs.size(); ++index) {
    const std::uint64_t run_bytes = runs[index].CountRawBytes();
    if (run_bytes <= newer_bytes * limits.size_ratio) count = std::max(count, index + 1);
    newer_bytes += run_bytes;
  }
  return runs.first(count);
}

// Adds the tasks that merge `runs` of `partition`. Invalidates `runs`.
void PlanMerge(Partition& partition, std::span<const Run> runs, JobBuilder& job) {
  const SequenceInterval sequences{runs.back().sequence, runs.front().sequence};
  std::vector<const TableRef*> tables;
  for (const Run& run : runs) {
    for (const TableRef& table : run.tables) tables.push_back(&table);
  }
  std::stable_sort(tables.begin(), tables.end(), [](const TableRef* left, const TableRef* right) {
    return left->clip.low < right->clip.low;
  });
  Run reused{.sequence = sequences.newest};
  KeyRange rewritten;  // The bounds of the tables since the last reused one.
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const TableRef& table = *tables[index];
    const bool overlaps =
        rewritten.high > table.clip.low ||
        (index + 1 < tables.size() && tables[index + 1]->clip.low < table.clip.high);
    if (overlaps || table.raw_bytes < kMinReusedTableBytes ||
        table.table->stats.tombstone_count > 0) {
      if (rewritten.empty()) rewritten.low = table.clip.low;
      rewritten.high = std::max(rewritten.high, table.clip.high);
    } else {
      if (!rewritten.empty()) job.AddTask(partition, std::exchange(rewritten, {}), sequences);
      reused.tables.push_back(table);
    }
  }
  if (!rewritten.empty()) job.AddTask(partition, rewritten, sequences);
  if (reused.tables.empty()) return;
  RunList& run_list = partition.GetMutableRuns();
  for (const TableRef& table : reused.tables) run_list.EraseRange(table.clip, sequences);
  run_list.AddRun(std::move(reused));
}

// Merges the partitions with the most runs first.
void PlanMerges(std::span<Partition* const> partitions, const CompactionLimits& limits,
                JobBuilder& job) {
  std::vector<std::pair<Partition*, std::span<const Run>>> candidates;
  for (Partition* partition : partitions) {
    const std::span<const Run> runs = SelectRunsToMerge(*partition, limits);
    if (!runs.empty()) candidates.emplace_back(partition, runs);
  }
  std::stable_sort(candidates.begin(), candidates.end(), [](const auto& left, const auto& right) {
    return left.first->runs().size() > right.first->runs().size();
  });
  for (const auto& [partition, runs] : candidates) {
    if (job.IsFull()) return;
    partition->needs_full_merge = false;
    PlanMerge(*partition, runs, job);
  }
}

// Rewrites the selected tables, each within its run.
void PlanRewrites(std::span<Partition* const> partitions,
                  absl::FunctionRef<bool(const TableRef&)> is_selected, JobBuilder& job) {
  for (const Partition* partition : partitions) {
    for (const Run& run : partition->runs()) {
      auto begin = run.tables.begin();
      while ((begin = std::find_if(begin, run.tables.end(), is_selected)) != run.tables.end()) {
        if (job.IsFull()) return;
        const auto end = std::find_if_not(begin, run.tables.end(), is_selected);
        job.AddTask(*partition, {begin->clip.low, std::prev(end)->clip.high},
                    {run.sequence, run.sequence});
        begin = end;
      }
    }
  }
}

}  // namespace

bool HasDeadRecordsAbove(const Partition& partition, std::uint64_t percent) {
  const std::span<const Run> runs = partition.run_list().GetStoredRuns();
  for (const Run& run : runs) {
    for (const TableRef& table : run.tables) {
      if (HasFilteredBytesAbove(table, percent)) return true;
    }
  }
  return HasHiddenBytesAbove(runs, percent);
}

std::vector<CompactionTask> PlanCompaction(std::span<Partition* const> partitions,
                                           const CompactionLimits& limits,
                                           const FileRewrites& rewrites, Timestamp expiry_cutoff,
                                           std::optional<std::uint64_t> step_bytes) {
  const auto is_rewritten = [&](const TableRef& reference) {
    const Table& table = *reference.table;
    const Timestamp min_time = std::max(expiry_cutoff, reference.filter.min_time);
    return table.is_on_disk() &&
           (table.stats.median_key_time < min_time || !reference.filter.slots.IsAll() ||
            HasFilteredBytesAbove(reference, limits.max_dead_percent) ||
            rewrites.files.contains(table.location.file->id()));
  };
  // A job has only one kind of task, so that no two of its tasks share an input.
  JobBuilder job{step_bytes ? kTypicalCompressionRatio * *step_bytes : kMaxJobRawBytes};
  if (rewrites.urgent) PlanRewrites(partitions, is_rewritten, job);
  if (job.tasks.empty()) PlanMerges(partitions, limits, job);
  // A step of highly compressible tables would only replace one small file with another.
  job.max_raw_bytes = kMaxJobRawBytes;
  if (job.tasks.empty()) PlanRewrites(partitions, is_rewritten, job);
  return std::move(job.tasks);
}

std::vector<CompactionTask> PlanFullMerges(std::span<Partition* const> partitions,
                                           const KeyRange& range) {
  JobBuilder job{kMaxJobRawBytes};
  for (const Partition* partition : partitions) {
    const std::span<const Run> runs = partition->run_list().GetStoredRuns();
    if (job.IsFull() || !partition->range.Overlaps(range)) break;
    if (runs.empty()) continue;
    job.AddTask(*partition, partition->range.Intersect(range), {.newest = runs.front().sequence});
  }
  return std::move(job.tasks);
}

std::vector<CompactionTask> PlanRelocations(std::span<Partition* const> partitions,
                                            const FileIdSet& files) {
  JobBuilder job{kMaxJobRawBytes};
  const auto is_relocated = [&files](const TableRef& reference) {
    return reference.table->is_on_disk() && files.contains(reference.table->location.file->id());
  };
  PlanRewrites(partitions, is_relocated, job);
  return std::move(job.tasks);
}

}  // namespace rpstore::storage
