#include "storage/compactor.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "storage/compaction_policy.h"

namespace rpstore::storage {
namespace {

// A store without a flush for this long is compacted to kSettledLimits.
constexpr Duration kSettleDelay = std::chrono::seconds(10);
constexpr Duration kRetryDelay = std::chrono::seconds(5);

// Returns a task that fails unless `required_bytes` are available, so that compaction does not take
// the last free space from the WAL and from flushes.
SegmentSet::WriteTask MakeDiskSpaceCheck(std::uint64_t required_bytes) {
  return [required_bytes](SegmentWriter& writer) -> Result<std::vector<WrittenTable>> {
    const SegmentWriter::Options& options = writer.options();
    const auto space = options.open_files->file_system().GetDiskSpace(options.directory);
    if (!space) return MakeError(space.error());
    if (space->available_bytes >= required_bytes) return {};
    return MakeError(StatusCode::kDiskFull, "{} has {} bytes available, and compaction needs {}",
                     options.directory, space->available_bytes, required_bytes);
  };
}

}  // namespace

Compactor::Compactor(StoreContext& context, PartitionMap& partitions, SegmentSet& segments,
                     Task on_finished)
    : context_(context),
      partitions_(partitions),
      segments_(segments),
      on_finished_(std::move(on_finished)),
      last_flush_time_(context.runtime().Now()) {}

void Compactor::StartJobIfDue() {
  const TimePoint now = context_.runtime().Now();
  const bool settled = now - last_flush_time_ >= kSettleDelay;
  const State target = settled ? State::kWithinSettledLimits : State::kWithinBusyLimits;
  if (state_ >= target || now < retry_time_) return;
  if (!reclaiming_space_) {
    if (!StartJob(settled ? kSettledLimits : kBusyLimits)) state_ = target;
  } else if (!StartJob(kDiskFullLimits)) {
    reclaiming_space_ = false;
    retry_time_ = now + kRetryDelay;
  }
}

void Compactor::NotifyFlushed() {
  state_ = State::kChanged;
  last_flush_time_ = context_.runtime().Now();
}

void Compactor::NotifyErased(const KeyRange& range) {
  state_ = State::kChanged;
  for (RunningTask& task : running_tasks_) {
    if (!task.range.Overlaps(range)) continue;
    context_.runtime().HitProbe("storage.erased_during_compaction");
    task.erased_ranges.push_back(range);
  }
}

bool Compactor::StartJob(const CompactionLimits& limits) {
  std::vector<CompactionTask> tasks =
      PlanCompaction(partitions_, limits, context_.expiry().cutoff());
  if (tasks.empty()) return false;
  std::vector<SegmentSet::WriteTask> write_tasks;
  std::uint64_t raw_bytes = 0;
  for (CompactionTask& task : tasks) {
    raw_bytes += task.raw_bytes;
    running_tasks_.push_back({task.range, task.sequences});
    write_tasks.emplace_back(
        [task = std::move(task), expiry = context_.expiry()](SegmentWriter& writer) mutable {
          return ExecuteCompactionTask(std::move(task), expiry, writer);
        });
  }
  if (!reclaiming_space_) write_tasks.insert(write_tasks.begin(), MakeDiskSpaceCheck(raw_bytes));
  context_.runtime().HitProbe("storage.compaction_started");
  segments_.WriteTables(
      std::move(write_tasks), context_.engine().compacted_bytes,
      [this](Result<SegmentSet::JobOutput> output) { FinishJob(std::move(output)); });
  return true;
}

void Compactor::FinishJob(Result<SegmentSet::JobOutput> output) {
  const std::vector<RunningTask> tasks = std::exchange(running_tasks_, {});
  if (output) {
    const auto task_outputs = std::span(*output).last(tasks.size());
    for (std::size_t index = 0; index < tasks.size(); ++index) {
      InstallOutput(tasks[index], std::move(task_outputs[index]));
    }
    context_.runtime().HitProbe("storage.compaction_finished");
  } else {
    spdlog::warn("compaction failed and will be retried: {}", output.error().ToString());
    context_.runtime().HitProbe("storage.compaction_failed");
    reclaiming_space_ = !reclaiming_space_ && output.error().code() == StatusCode::kDiskFull;
    if (!reclaiming_space_) retry_time_ = context_.runtime().Now() + kRetryDelay;
  }
  on_finished_();
}

void Compactor::InstallOutput(const RunningTask& task, std::vector<WrittenTable> tables) {
  Run run{.sequence = task.sequences.newest};
  for (WrittenTable& written : tables) {
    auto table = std::make_shared<Table>();
    context_.engine().cache.InstallWrittenTable(table, std::move(written));
    run.tables.push_back(TableRef::ForWholeTable(std::move(table)));
  }
  for (const KeyRange& range : task.erased_ranges) run.EraseRange(range);
  partitions_.ReplaceRuns(task.range, task.sequences, {&run, 1});
}

}  // namespace rpstore::storage
