#include "storage/maintenance/scrubber.h"

#include "base/error.h"
#include "format/commit_time_column.h"
#include "runtime/disk_reserve.h"

namespace rpstore::storage {
namespace {

constexpr std::uint64_t kUrgentJobBytes = std::uint64_t{16} << 20;

Status VerifyTable(const TableLocation& location) {
  const auto contents = TableContents::Load(location, IoMode::kBlocking);
  if (!contents) return contents.error();
  const auto blocks = (*contents)->ReadBlocks({0, (*contents)->block_count()}, IoMode::kBlocking);
  if (!blocks) return blocks.error();
  const auto columns = (*contents)->ReadCommitTimeColumns({0, blocks->size()}, IoMode::kBlocking);
  if (!columns) return columns.error();
  for (std::size_t index = 0; index < blocks->size(); ++index) {
    const BlockInfo expected = (*contents)->GetBlock(index);
    const auto header = VerifyBlock((*blocks)[index].view());
    if (!header || header->first_key != expected.first_key ||
        !VerifyCommitTimes((*blocks)[index], (*columns)[index])) {
      return MakeStatus(StatusCode::kCorruption, "the block at offset {} of {} is damaged",
                        location.offset + expected.offset, location.file->path());
    }
  }
  return {};
}

// Adding parity frees no space, and none at all of a file that a hard link or a snapshot of the
// file system keeps, so it must not use the reserve.
bool HasSpaceToAddParity(FileSystem& file_system, const SegmentFile& file) {
  const Result<DiskSpace> space = file_system.GetDiskSpace(GetParentDirectory(file.path()));
  return space && space->available_bytes >= ComputeDiskPressureBytes(*space) + file.size_bytes();
}

struct FileStep {
  std::shared_ptr<const SegmentFile> file;
  std::shared_ptr<SegmentVerifier> verifier;
  std::uint64_t end_offset = 0;
  bool adds_parity = false;

  Status Execute() const {
    return verifier->VerifyUpTo(end_offset, [this](std::uint64_t offset, std::size_t length) {
      return file->Read(offset, length, IoMode::kBlocking);
    });
  }
};

}  // namespace

Scrubber::Scrubber(StoreContext& context, PartitionMap& partitions, const SegmentSet& segments,
                   Compactor& compactor)
    : context_(context),
      partitions_(partitions),
      segments_(segments),
      compactor_(compactor),
      next_pass_time_(context.runtime().Now() + context.engine().options.scrub_interval) {}

void Scrubber::ContinuePass(std::uint64_t budget_bytes) {
  if (running_ || budget_bytes == 0) return;
  const TimePoint now = context_.runtime().Now();
  if (pending_file_ids_.empty()) {
    if (now < next_pass_time_) return;
    for (const auto& file : segments_.files()) pending_file_ids_.insert(file->id());
  }
  next_pass_time_ = now + context_.engine().options.scrub_interval;
  std::vector<FileStep> steps;
  for (const auto& file : segments_.files()) {
    if (budget_bytes == 0) break;
    if (!pending_file_ids_.contains(file->id())) continue;
    if (!progress_.verifier || progress_.file_id != file->id()) {
      progress_ = {file->id(), 0,
                   std::make_shared<SegmentVerifier>(file->path(), file->size_bytes())};
    }
    const std::uint64_t step_bytes = std::min(budget_bytes, file->size_bytes() - progress_.offset);
    budget_bytes -= step_bytes;
    progress_.offset += step_bytes;
    steps.push_back({file, progress_.verifier, progress_.offset});
    if (progress_.offset < file->size_bytes()) break;
    pending_file_ids_.erase(file->id());
    progress_ = {};
    steps.back().adds_parity = file->parity_section_bytes() == 0 && segments_.WritesParity();
  }
  if (budget_bytes > 0) pending_file_ids_.clear();  // The remaining files were deleted.
  if (steps.empty()) return;
  // After an error, the file's next step continues from the offset that its verifier has reached.
  StartJob([steps = std::move(steps), &file_system = context_.runtime().file_system()] {
    JobResult result;
    for (const FileStep& step : steps) {
      const Status status = step.Execute();
      if (status.ok() ? step.adds_parity && HasSpaceToAddParity(file_system, *step.file)
                      : status.code() == StatusCode::kCorruption) {
        result.rewritten_file_ids.push_back(step.file->id());
      }
      if (result.status.ok()) result.status = status;
    }
    return result;
  });
}

void Scrubber::ScrubRange(const KeyRange& range) {
  partitions_.VisitTables(range, [this](const TableRef& table) {
    const TableLocation& location = table.table->location;
    if (table.table->is_on_disk())
      urgent_queue_[{location.file->id(), location.offset}] = table.table;
  });
  if (!running_) StartUrgentJob();
}

void Scrubber::StartUrgentJob() {
  std::vector<TableLocation> locations;
  std::uint64_t bytes = 0;
  while (!urgent_queue_.empty() && bytes < kUrgentJobBytes) {
    if (const std::shared_ptr<Table> table =
            urgent_queue_.extract(urgent_queue_.begin()).mapped().lock()) {
      locations.push_back(table->location);
      bytes += table->location.data_bytes + table->location.index_bytes;
    }
  }
  if (locations.empty()) return;
  StartJob([locations = std::move(locations)] {
    for (const TableLocation& location : locations) {
      if (Status status = VerifyTable(location); !status.ok()) return JobResult{std::move(status)};
    }
    return JobResult{};
  });
}

void Scrubber::StartJob(absl::AnyInvocable<JobResult()> verify) {
  running_ = true;
  job_start_time_ = context_.runtime().Now();
  context_.RunJob(WorkClass::kBackground, std::move(verify), [this](const JobResult& result) {
    running_ = false;
    for (const std::uint64_t id : result.rewritten_file_ids) compactor_.RequestRewrite(id);
    context_.ReportIfCorrupt(result.status);
    context_.runtime().HitProbe(result.status.ok() ? "storage.scrub_passed"
                                                   : "storage.scrub_failed");
    StartUrgentJob();
  });
}

}  // namespace rpstore::storage
