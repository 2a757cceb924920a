#include "storage/maintenance/store_purge.h"

#include <algorithm>

#include "base/error.h"
#include "runtime/file_inventory.h"
#include "storage/maintenance/compaction_policy.h"
#include "storage/segment/segment_checksum.h"

namespace rpstore::storage {
namespace {

// Keeps a job that loads indexes short.
constexpr std::size_t kMaxInspectedTablesPerJob = 64;

bool HasBlockInRange(const BlockRun& run, const KeyRange& range) {
  return std::ranges::any_of(run.blocks, [&](const Slice& block) {
    const auto header = ParseBlockHeader(block.view());
    return header && header->first_key < range.high && header->last_key >= range.low;
  });
}

// Returns the locations of those of `tables` that have no block in `range`. It blocks.
Result<std::vector<TableLocation>> ListUnaffectedTables(std::vector<ReadSource> tables,
                                                        const KeyRange& range) {
  if (Status status = LoadSources(tables, IoMode::kBlocking); !status.ok()) {
    return MakeError(std::move(status));
  }
  std::vector<TableLocation> locations;
  for (const ReadSource& table : tables) {
    if (table.contents->FindOverlappingBlocks(range).empty()) locations.push_back(table.location);
  }
  return locations;
}

// The deletion of `paths` may still be running, and earlier ones may have failed. It blocks.
Status EnsureFilesAreDeleted(OpenFileCache& open_files, const std::string& directory,
                             const std::vector<std::string>& paths) {
  FileSystem& file_system = open_files.file_system();
  RP_RETURN_IF_ERROR(open_files.unremoved_files().RetryRemovals());
  for (const std::string& path : paths) {
    if (CheckFileExists(file_system, path).code() == StatusCode::kNotFound) continue;
    RP_RETURN_IF_ERROR(file_system.Remove(path));
  }
  return file_system.SyncDirectory(directory);
}

}  // namespace

StorePurge::StorePurge(std::weak_ptr<StoreContext> context, PartitionMap& partitions,
                       const SegmentSet& segments, KeyRange range, Task request_step)
    : context_(std::move(context)),
      partitions_(partitions),
      segments_(segments),
      range_(std::move(range)),
      request_step_(std::move(request_step)),
      next_key_(range_.low) {}

Result<PurgeState> StorePurge::PollState() {
  if (context_.expired()) return PurgeState::kOutdated;
  if (phase_ == Phase::kAwaitingDeletion) CheckDeletion();
  switch (phase_) {
    case Phase::kAwaitingDeletion:
    case Phase::kCheckingDeletion:
      return PurgeState::kAwaitsDeletion;
    case Phase::kFinished:
      return PurgeState::kFinished;
    case Phase::kFailed:
      return MakeError(error_);
    case Phase::kOutdated:
      return PurgeState::kOutdated;
    default:
      return PurgeState::kRunning;
  }
}

void StorePurge::HandleFlushed(const Status& status) { EnterPhase(Phase::kMerging, status); }

// A received block may have entries outside the clip of its run.
void StorePurge::NotifyReceived(const KeyRange& range, const std::vector<BlockRun>& runs) {
  const auto is_affected = [this](const BlockRun& run) { return HasBlockInRange(run, range_); };
  if (range.Overlaps(range_) || std::ranges::any_of(runs, is_affected)) {
    EnterPhase(Phase::kOutdated);
  }
}

std::vector<CompactionTask> StorePurge::PlanNextJob() {
  const bool is_merging = phase_ == Phase::kMerging;
  const std::vector<Partition*> partitions =
      ListNextPartitions(is_merging ? range_.high : GetEndKey());
  if (partitions.empty()) {
    is_merging ? StartInspection() : EnterPhase(Phase::kAwaitingDeletion);
    return {};
  }
  std::vector<CompactionTask> tasks = is_merging
                                          ? PlanFullMerges(partitions, {next_key_, range_.high})
                                          : PlanRelocations(partitions, relocated_file_ids_);
  if (tasks.empty()) {
    next_key_ = partitions.back()->range.high;
  } else if (is_merging) {
    next_key_ = tasks.back().range.high;
  }
  return tasks;
}

void StorePurge::HandleJobResult(const Result<SegmentSet::JobOutput>& output) {
  if (!output) return EnterPhase(Phase::kFailed, output.error());
  for (const std::vector<WrittenTable>& tables : *output) {
    for (const WrittenTable& table : tables) merged_file_ids_.insert(table.location.file->id());
  }
}

std::vector<Partition*> StorePurge::ListNextPartitions(const std::string& end_key) {
  return next_key_ < end_key ? partitions_.ListBatchFrom(next_key_) : std::vector<Partition*>();
}

// Later files get only entries that a run refers to, or that were written after the start.
void StorePurge::StartInspection() {
  EnterPhase(Phase::kInspecting);
  for (const auto& file : segments_.files()) {
    if (merged_file_ids_.contains(file->id())) continue;
    suspect_files_[file->id()] = {
        file, file->path(),
        file->size_bytes() - file->parity_section_bytes() - kSegmentTrailerBytes};
  }
  next_key_.clear();
  ContinueInspection();
}

void StorePurge::QueueTable(const TableRef& table) {
  if (!table.table->is_on_disk()) return;
  const TableLocation& location = table.table->location;
  const auto file = suspect_files_.find(location.file->id());
  if (file == suspect_files_.end()) return;
  if (file->second.queued_table_offsets.insert(location.offset).second) {
    queued_tables_.push_back(table.ToSource());
  }
}

void StorePurge::ContinueInspection() {
  if (phase_ != Phase::kInspecting) return;
  if (queued_tables_.empty()) {
    const std::vector<Partition*> partitions = ListNextPartitions(GetEndKey());
    if (partitions.empty()) return StartRelocation();
    const KeyRange range{next_key_, partitions.back()->range.high};
    partitions_.VisitTables(range, [this](const TableRef& table) { QueueTable(table); });
    next_key_ = range.high;
  }
  const std::size_t count = std::min(queued_tables_.size(), kMaxInspectedTablesPerJob);
  std::vector<ReadSource> tables(queued_tables_.end() - count, queued_tables_.end());
  queued_tables_.resize(queued_tables_.size() - count);
  context_.lock()->RunJob(
      WorkClass::kBackground,
      [tables = std::move(tables), range = range_]() mutable {
        return ListUnaffectedTables(std::move(tables), range);
      },
      guard_.Wrap([this](const Result<std::vector<TableLocation>>& locations) {
        if (!locations) {
          return EnterPhase(Phase::kFailed, context_.lock()->ReportIfCorrupt(locations.error()));
        }
        for (const TableLocation& location : *locations) {
          suspect_files_.at(location.file->id()).suspect_bytes -=
              location.data_bytes + location.index_bytes;
        }
        ContinueInspection();
      }));
}

void StorePurge::StartRelocation() {
  absl::erase_if(suspect_files_, [](const auto& entry) { return entry.second.suspect_bytes == 0; });
  for (const auto& [id, file] : suspect_files_) relocated_file_ids_.insert(id);
  next_key_.clear();
  EnterPhase(Phase::kRelocating);
}

void StorePurge::CheckDeletion() {
  std::vector<std::string> paths;
  for (const auto& [id, suspect] : suspect_files_) {
    if (!suspect.file.expired()) return;
    paths.push_back(suspect.path);
  }
  EnterPhase(Phase::kCheckingDeletion);
  const std::shared_ptr<StoreContext> context = context_.lock();
  context->RunJob(
      WorkClass::kBackground,
      [open_files = context->engine().open_files, directory = context->directory(),
       paths = std::move(paths)] { return EnsureFilesAreDeleted(*open_files, directory, paths); },
      guard_.Wrap([this](const Status& status) { EnterPhase(Phase::kFinished, status); }));
}

void StorePurge::EnterPhase(Phase phase, const Status& status) {
  if (phase_ == Phase::kOutdated) return;
  phase_ = status.ok() ? phase : Phase::kFailed;
  error_ = status;
  queued_tables_.clear();  // They pin their files.
  if (HasJobs()) request_step_();
}

}  // namespace rpstore::storage
