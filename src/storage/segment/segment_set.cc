#include "storage/segment/segment_set.h"

#include <algorithm>
#include <iterator>

#include "base/error.h"

namespace rpstore::storage {
namespace {

struct CommittedJob {
  SegmentSet::JobOutput tables;
  SegmentFiles files;
};

Result<CommittedJob> RunWriteTasks(std::vector<SegmentSet::WriteTask> tasks,
                                   SegmentWriter& writer) {
  SegmentSet::JobOutput output;
  for (SegmentSet::WriteTask& task : tasks) {
    auto tables = task(writer);
    if (!tables) return MakeError(tables.error());
    output.push_back(std::move(*tables));
    if (Status status = writer.EndPartition(); !status.ok()) return MakeError(std::move(status));
  }
  return writer.Commit().map([&](SegmentFiles files) {
    return CommittedJob{std::move(output), std::move(files)};
  });
}

}  // namespace

SegmentSet::SegmentSet(StoreContext& context, const SegmentFiles& files) : context_(context) {
  AddFiles(files);
}

void SegmentSet::WriteTables(std::vector<WriteTask> tasks, bool may_yield,
                             prometheus::Counter& written_bytes, Callback<Result<JobOutput>> done) {
  // Random ids cannot collide with files of an earlier process, store or replica.
  SegmentWriter::Options options{.open_files = context_.engine().open_files,
                                 .directory = context_.directory(),
                                 .first_file_id = context_.runtime().random()(),
                                 .block_bytes = context_.engine().options.block_bytes,
                                 .cancelled = closed_,
                                 .urgent = may_yield ? context_.engine().flushes_lag
                                                     : std::make_shared<std::atomic<bool>>(true),
                                 .max_file_bytes = GetStepBytes(),
                                 .writes_parity = WritesParity(),
                                 .operation_count = context_.engine().write_operation_count};
  context_.RunJob(
      WorkClass::kBackground,
      [tasks = std::move(tasks), options = std::move(options)]() mutable {
        SegmentWriter writer(std::move(options));
        auto job = RunWriteTasks(std::move(tasks), writer);
        if (!job) writer.Abort();
        return job;
      },
      [this, &written_bytes, done = std::move(done)](Result<CommittedJob> job) mutable {
        if (!job) return done(MakeError(context_.ReportIfCorrupt(job.error())));
        const std::uint64_t previous_bytes = disk_bytes_;
        AddFiles(job->files);
        written_bytes.Increment(static_cast<double>(disk_bytes_ - previous_bytes));
        done(std::move(job->tables));
      });
}

std::optional<std::uint64_t> SegmentSet::GetStepBytes() const {
  constexpr std::uint64_t kMaxSmallStoreBytes = std::uint64_t{8} << 20;
  constexpr std::uint64_t kMinStepBytes = std::uint64_t{32} << 10;  // Smaller files are merged.
  constexpr std::uint64_t kStepsPerStore = 16;
  if (disk_bytes_ > kMaxSmallStoreBytes) return std::nullopt;
  return std::max(kMinStepBytes, disk_bytes_ / kStepsPerStore);
}

void SegmentSet::DeleteUnreferencedFiles() {
  // A count of 1 is final: no other holder is left that could copy the pointer.
  const auto first_unreferenced = std::stable_partition(
      files_.begin(), files_.end(), [](const auto& file) { return file.use_count() > 1; });
  if (first_unreferenced == files_.end()) return;
  SegmentFiles unreferenced(first_unreferenced, files_.end());
  files_.erase(first_unreferenced, files_.end());
  for (const auto& file : unreferenced) {
    disk_bytes_ -= file->size_bytes();
    if (file->parity_section_bytes() == 0) bytes_without_parity_ -= file->size_bytes();
  }
  UpdateObsoleteBytes();
  context_.runtime().HitProbe("storage.segments_deleted");
  // The directory is not synced: OpenStore deletes a file that reappears after a power loss.
  context_.runtime().RunBlocking(
      WorkClass::kBackground,
      [unreferenced = std::move(unreferenced), closed = closed_] {
        for (const auto& file : unreferenced) {
          if (!*closed) file->Remove();
        }
      },
      [] {});
}

void SegmentSet::SetObsoleteFiles(FileIdSet ids) {
  obsolete_ids_ = std::move(ids);
  UpdateObsoleteBytes();
}

void SegmentSet::UpdateObsoleteBytes() {
  obsolete_bytes_ = 0;
  for (const auto& file : files_) {
    if (obsolete_ids_.contains(file->id())) obsolete_bytes_ += file->size_bytes();
  }
}

void SegmentSet::AddFiles(const SegmentFiles& files) {
  for (const auto& file : files) {
    disk_bytes_ += file->size_bytes();
    if (file->parity_section_bytes() == 0) bytes_without_parity_ += file->size_bytes();
    files_.push_back(file);
  }
}

}  // namespace rpstore::storage
