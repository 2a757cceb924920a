#include "simulation/fleet_model/bulk_loader.h"

namespace rpstore::fleet_model {
namespace {

// A client with too many pending bytes refuses a batch in zero simulated time, so an immediate
// resend would stop the clock.
constexpr Duration kResendDelay = std::chrono::milliseconds(1);

}  // namespace

BulkLoader::BulkLoader(SimulatedWorld& world, ClientCore& client, const workload::Dataset& dataset,
                       const workload::HistoryIndex& history, workload::Shard shard,
                       RequestStatistics& statistics)
    : world_(world),
      client_(client),
      history_(history),
      statistics_(statistics),
      formatter_(dataset),
      next_offset_(history.GetEndOffset() * shard.index / shard.count),
      end_offset_(history.GetEndOffset() * (shard.index + 1) / shard.count) {}

void BulkLoader::StartBatches(std::size_t batch_records, std::size_t concurrency) {
  batch_records_ = batch_records;
  for (std::size_t index = 0; index < concurrency; ++index) SendNextBatch();
}

void BulkLoader::SendNextBatch() {
  if (next_offset_ == end_offset_) return;
  const std::uint64_t first_offset = next_offset_;
  next_offset_ = std::min(end_offset_, first_offset + batch_records_);
  ++pending_batch_count_;
  SendBatch(history_.ListRecords(first_offset, next_offset_));
}

void BulkLoader::SendBatch(std::vector<workload::ParcelRecord> records) {
  std::vector<Mutation> mutations;
  mutations.reserve(records.size());
  for (const auto& record : records) mutations.push_back(formatter_.MakeInsert(record));
  client_.Write(std::move(mutations),
                [this, records = std::move(records)](const std::vector<Status>& statuses) {
                  std::vector<workload::ParcelRecord> failed_records;
                  for (std::size_t index = 0; index < statuses.size(); ++index) {
                    statistics_.RecordBulkMutation(statuses[index]);
                    if (!statuses[index].ok()) failed_records.push_back(records[index]);
                  }
                  if (failed_records.empty()) {
                    --pending_batch_count_;
                    return SendNextBatch();
                  }
                  world_.ScheduleAction(
                      kResendDelay, [this, failed_records = std::move(failed_records)]() mutable {
                        SendBatch(std::move(failed_records));
                      });
                });
}

}  // namespace rpstore::fleet_model
