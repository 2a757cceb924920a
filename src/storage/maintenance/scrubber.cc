#include "storage/maintenance/scrubber.h"

#include "base/error.h"

namespace rpstore::storage {
namespace {

constexpr std::uint64_t kUrgentJobBytes = std::uint64_t{16} << 20;

Status VerifyTable(const TableLocation& location) {
  const auto contents = TableContents::Load(location, IoMode::kBlocking);
  if (!contents) return contents.error();
  const auto blocks = (*contents)->ReadBlocks({0, (*contents)->block_count()}, IoMode::kBlocking);
  if (!blocks) return blocks.error();
  for (std::size_t index = 0; index < blocks->size(); ++index) {
    const BlockInfo expected = (*contents)->GetBlock(index);
    const auto header = VerifyBlock((*blocks)[index].view());
    if (!header || header->first_key != expected.first_key) {
      return MakeStatus(StatusCode::kCorruption, "the block at offset {} of {} is damaged",
                        location.offset + expected.offset, location.file->path());
    }
  }
  return {};
}

}  // namespace

Scrubber::Scrubber(StoreContext& context, PartitionMap& partitions)
    : context_(context),
      partitions_(partitions),
      next_pass_time_(context.runtime().Now() + context.engine().options.scrub_interval) {}

void Scrubber::ContinuePass(std::uint64_t budget_bytes) {
  if (running_) return;
  if (excess_bytes_ >= budget_bytes) {
    excess_bytes_ -= budget_bytes;
    return;
  }
  const TimePoint now = context_.runtime().Now();
  if (periodic_queue_.empty()) {
    if (next_key_.empty() && now < next_pass_time_) return;
    const std::string& high = partitions_.ListBatchFrom(next_key_).back()->range.high;
    EnqueueTables({next_key_, high}, periodic_queue_);
    next_key_ = high == GetEndKey() ? "" : high;
  }
  next_pass_time_ = now + context_.engine().options.scrub_interval;
  const std::uint64_t allowed_bytes = budget_bytes - excess_bytes_;
  excess_bytes_ = std::max(StartJob(periodic_queue_, allowed_bytes), allowed_bytes) - allowed_bytes;
}

void Scrubber::ScrubRange(const KeyRange& range) {
  EnqueueTables(range, urgent_queue_);
  if (!running_) StartJob(urgent_queue_, kUrgentJobBytes);
}

void Scrubber::EnqueueTables(const KeyRange& range, TableQueue& queue) {
  partitions_.VisitTables(range, [&](const TableRef& table) {
    const TableLocation& location = table.table->location;
    if (table.table->is_on_disk()) queue[{location.file->id(), location.offset}] = table.table;
  });
}

std::uint64_t Scrubber::StartJob(TableQueue& queue, std::uint64_t max_bytes) {
  std::vector<TableLocation> locations;
  std::uint64_t bytes = 0;
  while (!queue.empty() && bytes < max_bytes) {
    if (const std::shared_ptr<Table> table = queue.extract(queue.begin()).mapped().lock()) {
      locations.push_back(table->location);
      bytes += table->location.data_bytes + table->location.index_bytes;
    }
  }
  if (locations.empty()) return 0;
  running_ = true;
  job_start_time_ = context_.runtime().Now();
  context_.RunJob(
      WorkClass::kBackground,
      [locations = std::move(locations)] {
        for (const TableLocation& location : locations) RP_RETURN_IF_ERROR(VerifyTable(location));
        return Status::Ok();
      },
      [this](const Status& status) {
        running_ = false;
        context_.ReportIfCorrupt(status);
        context_.runtime().HitProbe(status.ok() ? "storage.scrub_passed" : "storage.scrub_failed");
        StartJob(urgent_queue_, kUrgentJobBytes);
      });
  return bytes;
}

}  // namespace rpstore::storage
