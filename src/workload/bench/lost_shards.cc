#include "workload/bench/lost_shards.h"

namespace rpstore::workload {

LostShards::IncompleteRun::IncompleteRun(const Report& report, DatasetTime start,
                                         std::set<std::uint64_t> shards)
    : dataset(report.run.dataset),
      assignment(dataset, std::max<std::uint64_t>(report.run.writers, 1)),
      writer_shard_count(
          std::max<std::uint64_t>(report.run.shard_count - report.run.scan_shard_count, 1)),
      start_position(start),
      end_position(report.end_position),
      reporting_shards(std::move(shards)) {}

LostShards::LostShards(const std::vector<const Report*>& reports) {
  for (std::size_t index = 0; index < reports.size(); ++index) {
    const Report& report = *reports[index];
    // A shard repeats its failed inserts in the next run, so it must finish that one too.
    const Report& next = *reports[std::min(index + 1, reports.size() - 1)];
    std::set<std::uint64_t> shards = report.shards;
    std::erase_if(shards, [&](std::uint64_t shard) { return !next.shards.contains(shard); });
    if (shards.size() == report.run.shard_count) continue;
    DatasetTime start_position = 0;
    if (index > 0) {
      const Report& previous = *reports[index - 1];
      const bool changes_profile = previous.run.dataset.profile != report.run.dataset.profile;
      start_position = previous.attempted_position - (changes_profile ? kMaxUploadDelay : 0);
    }
    runs_.emplace_back(report, start_position, std::move(shards));
  }
}

bool LostShards::OwnsRecord(RecordId id) const {
  return std::ranges::any_of(runs_, [&](const IncompleteRun& run) {
    const ParcelRecord record = run.dataset.GetRecord(id);
    return record.arrival_time >= run.start_position && record.arrival_time < run.end_position &&
           !run.reporting_shards.contains(run.assignment.AssignWriter(record).writer %
                                          run.writer_shard_count);
  });
}

}  // namespace rpstore::workload
