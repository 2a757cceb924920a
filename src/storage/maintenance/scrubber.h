#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "storage/partition/partition_map.h"
#include "storage/store_context.h"

namespace rpstore::storage {

// Verifies the checksums of one store's tables in the background, and reports damage to the
// context, so that a replica is repaired before a second one fails.
class Scrubber {
 public:
  Scrubber(StoreContext& context, PartitionMap& partitions);

  // Continues the periodic pass by `budget_bytes` on average.
  void ContinuePass(std::uint64_t budget_bytes);
  // Verifies the tables that overlap `range`, without a rate limit.
  void ScrubRange(const KeyRange& range);
  // Returns for how long the current job has been running, or zero.
  Duration GetJobAge() const {
    return running_ ? context_.runtime().Now() - job_start_time_ : Duration{};
  }

 private:
  // By file id and offset, which orders the reads and lists each table once.
  using TableQueue = std::map<std::pair<std::uint64_t, std::uint64_t>, std::weak_ptr<Table>>;

  void EnqueueTables(const KeyRange& range, TableQueue& queue);
  // Verifies tables from the front of `queue` up to the first that reaches `max_bytes`. Returns
  // their size.
  std::uint64_t StartJob(TableQueue& queue, std::uint64_t max_bytes);

  StoreContext& context_;
  PartitionMap& partitions_;
  TableQueue periodic_queue_;
  TableQueue urgent_queue_;
  std::string next_key_;  // Where the pass continues after `periodic_queue_`; empty between passes.
  TimePoint next_pass_time_;
  std::uint64_t excess_bytes_ = 0;  // Verified beyond the budgets so far.
  bool running_ = false;
  TimePoint job_start_time_;
};

}  // namespace rpstore::storage
