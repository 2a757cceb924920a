#include "storage/maintenance/compactor.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "runtime/disk_reserve.h"

namespace rpstore::storage {
namespace {

// A store without a flush or heavy writes for this long is compacted to kSettledLimits.
constexpr Duration kSettleDelay = std::chrono::seconds(10);
constexpr Duration kRetryDelay = std::chrono::seconds(5);
// The time for a checkpoint to release the files that a job has replaced.
constexpr Duration kDeletionDelay = std::chrono::milliseconds(200);
constexpr std::size_t kMaxSmallFiles = 32;
// In flushes. A busy store merges most younger runs soon, so measuring their garbage is wasted.
constexpr RunSequence kMinMeasuredRunAge = 16;

// On a saturated core, a job that yields gets too little time to keep up with the writes.
bool IsCompactionLagging(const Partition* partition) {
  return partition->runs().size() > 2 * kBusyLimits.max_runs;
}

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
                     Task request_step)
    : context_(context),
      partitions_(partitions),
      segments_(segments),
      request_step_(std::move(request_step)),
      last_busy_time_(context.runtime().Now()) {}

bool Compactor::RunStep() {
  if (context_.runtime().Now() < retry_time_) return false;
  if (context_.runtime().Now() >= pressure_check_time_.value_or(TimePoint::max()))
    CheckDiskPressure();
  if (!sweep_) {
    if (!std::exchange(has_purged_since_sweep_, false) && RunPurgeStep()) return true;
    if (satisfied_limits_ == ChooseLimits()) return false;
    satisfied_limits_ = ChooseLimits();
    sweep_ = Sweep{satisfied_limits_, FileUsage(segments_.files()), segments_.GetStepBytes()};
  }
  const std::vector<Partition*> partitions = partitions_.ListBatchFrom(sweep_->step_range.high);
  sweep_->step_range = {sweep_->step_range.high, partitions.back()->range.high};
  const bool is_lagging = std::any_of(partitions.begin(), partitions.end(), IsCompactionLagging);
  if (is_lagging) sweep_->job_bytes.reset();
  std::vector<CompactionTask> tasks = PlanCompaction(partitions, *sweep_->limits, rewrites_,
                                                     context_.filter().min_time, sweep_->job_bytes);
  const RunSequence min_age = sweep_->limits == &kBusyLimits ? kMinMeasuredRunAge : 0;
  const RunSequence max_measured_sequence =
      std::max(partitions_.last_sequence(), min_age) - min_age;
  if (!tasks.empty()) {
    sweep_->started_job = true;
    StartJob(std::move(tasks), !is_lagging, sweep_->limits != &kDiskFullLimits,
             [this](Result<SegmentSet::JobOutput> output) { FinishJob(std::move(output)); });
  } else if (GarbageMeasurement measurement(partitions, max_measured_sequence);
             !measurement.empty()) {
    StartMeasurement(std::move(measurement));
  } else {
    sweep_->has_dead_records |=
        std::any_of(partitions.begin(), partitions.end(), [](const Partition* partition) {
          return HasDeadRecordsAbove(*partition, kDiskFullLimits.max_dead_percent);
        });
    FinishStep();
  }
  return true;
}

void Compactor::NotifyFlushed() {
  NotifyChanged();
  NotifyBusy();
}

void Compactor::NotifyErased(const Erasure& erasure) {
  NotifyChanged();
  for (RunningTask& task : running_tasks_) {
    if (!task.range.Overlaps(erasure.range)) continue;
    context_.runtime().HitProbe("storage.erased_during_compaction");
    task.erasures.push_back(erasure);
  }
}

void Compactor::RequestRewrite(std::uint64_t file_id) {
  requested_rewrites_.insert(file_id);
  NotifyChanged();
}

void Compactor::NotifyReceived(const KeyRange& range, const std::vector<BlockRun>& runs) {
  for (const std::weak_ptr<StorePurge>& entry : purges_) {
    if (const std::shared_ptr<StorePurge> purge = entry.lock()) purge->NotifyReceived(range, runs);
  }
}

const CompactionLimits* Compactor::ChooseLimits() const {
  if (reclaiming_space_) return &kDiskFullLimits;
  return context_.runtime().Now() - last_busy_time_ < kSettleDelay ? &kBusyLimits : &kSettledLimits;
}

void Compactor::FinishStep() {
  partitions_.VisitTables(sweep_->step_range,
                          [this](const TableRef& table) { sweep_->usage.AddTable(table); });
  ++sweep_->step_count;
  request_step_();
  if (sweep_->step_range.high != GetEndKey()) return;
  const Sweep sweep = *std::exchange(sweep_, std::nullopt);
  if (!sweep.has_dead_records) {
    pressure_check_time_.reset();
  } else if (!pressure_check_time_) {
    pressure_check_time_ = context_.runtime().Now();
  }
  segments_.SetObsoleteFiles(sweep.usage.ListUnusedFiles());
  if (sweep.started_job && sweep.job_bytes && segments_.obsolete_bytes() >= *sweep.job_bytes) {
    retry_time_ = std::max(retry_time_, context_.runtime().Now() + kDeletionDelay);
  }
  // Each step's job writes a file of its own, so a lower limit might never be reached.
  rewrites_ = sweep.usage.SelectRewrites(sweep.limits->max_garbage_percent,
                                         kMaxSmallFiles + 2 * sweep.step_count, sweep.job_bytes);
  absl::erase_if(requested_rewrites_,
                 [&](std::uint64_t id) { return !sweep.usage.IsFileUsed(id); });
  if (!reclaiming_space_ && rewrites_.files.empty()) rewrites_.files = requested_rewrites_;
  if (sweep.started_job || !rewrites_.files.empty()) {
    NotifyChanged();
  } else if (sweep.limits == &kDiskFullLimits) {
    reclaiming_space_ = false;
    retry_time_ = context_.runtime().Now() + kRetryDelay;
  }
}

void Compactor::CheckDiskPressure() {
  pressure_check_time_ = context_.runtime().Now() + kRetryDelay;
  context_.RunJob(
      WorkClass::kBackground,
      [&file_system = context_.runtime().file_system(), directory = context_.directory()] {
        return file_system.GetDiskSpace(directory);
      },
      [this](const Result<DiskSpace>& space) {
        if (!space || space->available_bytes >= ComputeDiskPressureBytes(*space)) return;
        reclaiming_space_ = true;
        request_step_();
      });
}

void Compactor::StartMeasurement(GarbageMeasurement measurement) {
  is_measuring_ = true;
  context_.RunJob(
      WorkClass::kBackground,
      [measurement = std::move(measurement)]() mutable {
        Status status = measurement.Execute();
        return std::pair(std::move(measurement), std::move(status));
      },
      [this](std::pair<GarbageMeasurement, Status> result) {
        is_measuring_ = false;
        result.first.InstallResults();
        if (!result.second.ok()) retry_time_ = context_.runtime().Now() + kRetryDelay;
        context_.runtime().HitProbe("storage.garbage_measured");
        sweep_->started_job = true;
        FinishStep();
      });
}

bool Compactor::RunPurgeStep() {
  std::erase_if(purges_, std::mem_fn(&std::weak_ptr<StorePurge>::expired));
  const auto entry =
      std::ranges::find_if(purges_, [](const auto& purge) { return purge.lock()->HasJobs(); });
  if (entry == purges_.end()) return false;
  std::vector<CompactionTask> tasks = entry->lock()->PlanNextJob();
  if (tasks.empty()) {
    request_step_();
    return true;
  }
  StartJob(std::move(tasks), /*may_yield=*/true, /*checks_disk_space=*/true,
           [this, weak_purge = *entry](Result<SegmentSet::JobOutput> output) {
             if (const auto purge = weak_purge.lock()) purge->HandleJobResult(output);
             InstallJobOutput(output);
             has_purged_since_sweep_ = true;
             NotifyChanged();
             request_step_();
           });
  return true;
}

void Compactor::StartJob(std::vector<CompactionTask> tasks, bool may_yield, bool checks_disk_space,
                         Callback<Result<SegmentSet::JobOutput>> done) {
  std::vector<SegmentSet::WriteTask> write_tasks;
  std::uint64_t raw_bytes = 0;
  for (CompactionTask& task : tasks) {
    raw_bytes += task.raw_bytes;
    running_tasks_.push_back({task.range, task.sequences});
    write_tasks.emplace_back(
        [task = std::move(task), filter = context_.filter()](SegmentWriter& writer) mutable {
          return ExecuteCompactionTask(std::move(task), filter, writer);
        });
  }
  if (checks_disk_space) write_tasks.insert(write_tasks.begin(), MakeDiskSpaceCheck(raw_bytes));
  context_.runtime().HitProbe("storage.compaction_started");
  segments_.WriteTables(std::move(write_tasks), may_yield, context_.engine().compacted_bytes,
                        std::move(done));
}

void Compactor::InstallJobOutput(Result<SegmentSet::JobOutput>& output) {
  const std::vector<RunningTask> tasks = std::exchange(running_tasks_, {});
  if (!output) return;
  const auto task_outputs = std::span(*output).last(tasks.size());
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    InstallOutput(tasks[index], std::move(task_outputs[index]));
  }
  context_.runtime().HitProbe("storage.compaction_finished");
}

void Compactor::FinishJob(Result<SegmentSet::JobOutput> output) {
  InstallJobOutput(output);
  if (!output) {
    spdlog::warn("compaction failed and will be retried: {}", output.error().ToString());
    context_.runtime().HitProbe("storage.compaction_failed");
    for (const std::uint64_t id : std::exchange(requested_rewrites_, {})) rewrites_.files.erase(id);
    reclaiming_space_ = output.error().code() == StatusCode::kDiskFull;
    if (reclaiming_space_ && sweep_->limits != &kDiskFullLimits) {
      sweep_->limits = &kDiskFullLimits;
    } else {
      retry_time_ = context_.runtime().Now() + kRetryDelay;
    }
  }
  FinishStep();
}

void Compactor::InstallOutput(const RunningTask& task, std::vector<WrittenTable> tables) {
  Run run{.sequence = task.sequences.newest};
  for (WrittenTable& written : tables) {
    auto table = std::make_shared<Table>();
    context_.engine().cache.InstallWrittenTable(table, std::move(written));
    run.tables.push_back(TableRef::ForWholeTable(std::move(table)));
  }
  for (const Erasure& erasure : task.erasures) run.ApplyErasure(erasure);
  partitions_.ReplaceRuns(task.range, task.sequences, {&run, 1});
}

}  // namespace rpstore::storage
