#include "storage/maintenance/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "format/commit_time_column.h"
#include "runtime/disk_reserve.h"
#include "storage/read_failure.h"

namespace rpstore::storage {
namespace {

constexpr std::uint64_t kUrgentJobBytes = std::uint64_t{16} << 20;
// A pass over a large store takes days, and a deleted file's descriptor may be evicted meanwhile.
constexpr Duration kListingInterval = std::chrono::seconds(10);

Status VerifyBlocks(const TableContents& contents, const TableLocation& location,
                    BlockInterval interval) {
  const auto blocks = contents.ReadBlocks(interval, IoMode::kBlocking);
  if (!blocks) return blocks.error();
  const auto columns = contents.ReadCommitTimeColumns(interval, IoMode::kBlocking);
  if (!columns) return columns.error();
  for (std::size_t index = 0; index < blocks->size(); ++index) {
    const BlockInfo expected = contents.GetBlock(interval.begin + index);
    const auto header = VerifyBlock((*blocks)[index].view());
    if (!header || header->first_key != expected.first_key ||
        !VerifyCommitTimes((*blocks)[index], (*columns)[index])) {
      return MakeStatus(StatusCode::kCorruption, "the block at offset {} of {} is damaged",
                        location.offset + expected.offset, location.file->path());
    }
  }
  return {};
}

Status VerifyTable(const TableLocation& location) {
  const auto contents = TableContents::Load(location, IoMode::kBlocking);
  if (!contents) return contents.error();
  return VerifyBlocks(**contents, location, {0, (*contents)->block_count()});
}

void AppendDamagedRanges(const TableLocation& location, const KeyRange& clip,
                         std::vector<KeyRange>& ranges) {
  const auto contents = TableContents::Load(location, IoMode::kBlocking);
  if (!contents) {
    if (contents.error().code() == StatusCode::kCorruption) ranges.push_back(clip);
    return;
  }
  const BlockInterval interval = (*contents)->FindOverlappingBlocks(clip);
  for (std::size_t index = interval.begin; index < interval.end; ++index) {
    if (VerifyBlocks(**contents, location, {index, index + 1}).code() != StatusCode::kCorruption) {
      continue;
    }
    const BlockInfo block = (*contents)->GetBlock(index);
    ranges.push_back(
        clip.Intersect({std::string(block.first_key), KeyRange::ForKey(block.last_key).high}));
  }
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
    const auto uncached = file->OpenUncached();
    if (!uncached) return uncached.error();
    return verifier->VerifyUpTo(end_offset, [&](std::uint64_t offset, std::size_t length) {
      return (*uncached)->Read(offset, length).map_error(ToUnreadableDataStatus);
    });
  }
};

// Returns those of `files` that `directory` may lack.
SegmentFiles ListMissingFiles(FileSystem& file_system, const std::string& directory,
                              SegmentFiles files) {
  if (files.empty()) return files;
  if (const auto names = file_system.ListDirectory(directory)) {
    std::erase_if(files, [&names](const auto& file) {
      return std::ranges::binary_search(*names, file->GetName());
    });
  }
  return files;
}

}  // namespace

Scrubber::Scrubber(StoreContext& context, PartitionMap& partitions, const SegmentSet& segments,
                   Compactor& compactor)
    : context_(context),
      partitions_(partitions),
      segments_(segments),
      compactor_(compactor),
      next_pass_time_(context.runtime().Now() + context.engine().options.scrub_interval),
      next_listing_time_(context.runtime().Now() + kListingInterval) {}

void Scrubber::JobResult::HandleFailure(const SegmentFile& file, const Status& failure,
                                        const std::atomic<bool>& store_closed) {
  if (failure.code() == StatusCode::kCorruption) {
    if (!store_closed && file.Restore().ok()) return restored_damage.push_back(failure);
    rewritten_file_ids.push_back(file.id());
    damaged_file_ids.push_back(file.id());
  }
  if (status.code() != StatusCode::kCorruption) status = failure;
}

void Scrubber::Tick(std::uint64_t budget_bytes) {
  if (running_ || budget_bytes == 0) return;
  const TimePoint now = context_.runtime().Now();
  const bool lists_directory = now >= next_listing_time_;
  if (lists_directory) next_listing_time_ = now + kListingInterval;
  if (pending_file_ids_.empty() && now >= next_pass_time_) StartPass();
  if (lists_directory || !pending_file_ids_.empty()) ContinuePass(budget_bytes, lists_directory);
}

void Scrubber::VerifyFiles(Callback<Status> done) {
  next_pass_callbacks_.push_back(std::move(done));
  if (!running_) StartUrgentJob();
}

void Scrubber::FindDamagedRanges(Callback<std::vector<KeyRange>> done) {
  VerifyFiles([this, done = std::move(done)](const Status& /*status*/) mutable {
    std::vector<std::pair<TableLocation, KeyRange>> tables;
    partitions_.VisitTables(KeyRange::All(), [&](const TableRef& reference) {
      const Table& table = *reference.table;
      if (table.is_on_disk() && damaged_file_ids_.contains(table.location.file->id())) {
        tables.emplace_back(table.location, reference.clip);
      }
    });
    context_.RunJob(
        WorkClass::kBackground,
        [tables = std::move(tables)] {
          std::vector<KeyRange> ranges;
          for (const auto& [location, clip] : tables) AppendDamagedRanges(location, clip, ranges);
          return ranges;
        },
        std::move(done));
  });
}

void Scrubber::StartPass() {
  damaged_file_ids_.clear();
  for (const auto& file : segments_.files()) pending_file_ids_.insert(file->id());
  progress_ = {};
  pass_status_ = {};
}

void Scrubber::ContinuePass(std::uint64_t budget_bytes, bool lists_directory) {
  if (!pending_file_ids_.empty()) {
    next_pass_time_ = context_.runtime().Now() + context_.engine().options.scrub_interval;
  }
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
  // After an error, the file's next step continues from the offset that its verifier has reached.
  StartJob([steps = std::move(steps), &file_system = context_.runtime().file_system(),
            listed_files = lists_directory ? segments_.files() : SegmentFiles(),
            directory = context_.directory(), closed = segments_.closed()] {
    JobResult result;
    for (const auto& file : ListMissingFiles(file_system, directory, listed_files)) {
      const auto opened = file->OpenUncached();
      if (!opened) result.HandleFailure(*file, opened.error(), *closed);
    }
    for (const FileStep& step : steps) {
      if (const Status status = step.Execute(); !status.ok()) {
        result.HandleFailure(*step.file, status, *closed);
      } else if (step.adds_parity && HasSpaceToAddParity(file_system, *step.file)) {
        result.rewritten_file_ids.push_back(step.file->id());
      }
    }
    return result;
  });
}

void Scrubber::ContinueRequestedPass() {
  if (pass_callbacks_.empty()) {
    if (next_pass_callbacks_.empty()) return;
    pass_callbacks_ = std::exchange(next_pass_callbacks_, {});
    StartPass();
  }
  ContinuePass(kUrgentJobBytes, /*lists_directory=*/false);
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
  if (locations.empty()) return ContinueRequestedPass();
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
    damaged_file_ids_.insert(result.damaged_file_ids.begin(), result.damaged_file_ids.end());
    context_.ReportIfCorrupt(result.status);
    context_.runtime().HitProbe(result.status.ok() ? "storage.scrub_passed"
                                                   : "storage.scrub_failed");
    for (const Status& damage : result.restored_damage) {
      spdlog::error(
          "stored data in {} is damaged, and was restored from memory or an open file: {}",
          context_.directory(), damage.message());
      context_.engine().corruptions.Increment();
      context_.engine().restored_damage.CountCorruption(context_.runtime().GetWallTime());
      context_.runtime().HitProbe("storage.segment_restored");
      progress_ = {};  // The verifier may have read damaged bytes.
      if (pass_status_.ok()) pass_status_ = damage.AddContext("a damaged file was restored");
    }
    if (pass_status_.ok()) pass_status_ = result.status;
    if (pending_file_ids_.empty()) {
      for (Callback<Status>& done : std::exchange(pass_callbacks_, {})) done(pass_status_);
    }
    if (!running_) StartUrgentJob();
  });
}

}  // namespace rpstore::storage
