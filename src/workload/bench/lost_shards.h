#pragma once

#include <deque>

#include "workload/bench/report.h"
#include "workload/parcel/arrival_schedule.h"

namespace rpstore::workload {

// Identifies the records whose outcome is unknown because their writer's shard left no report.
class LostShards {
 public:
  // `reports` are the merged reports of consecutive runs on one dataset, the oldest first.
  explicit LostShards(const std::vector<const Report*>& reports);

  bool OwnsRecord(RecordId id) const;

 private:
  struct IncompleteRun {
    IncompleteRun(const Report& report, DatasetTime start, std::set<std::uint64_t> shards);

    Dataset dataset;
    WriterAssignment assignment;  // Refers to `dataset`.
    std::uint64_t writer_shard_count;
    DatasetTime start_position;
    DatasetTime end_position;
    std::set<std::uint64_t> reporting_shards;
  };

  std::deque<IncompleteRun> runs_;
};

}  // namespace rpstore::workload
