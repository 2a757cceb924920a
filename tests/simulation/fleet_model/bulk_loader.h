#pragma once

#include "client/client_core.h"
#include "simulated_runtime/world.h"
#include "simulation/fleet_model/request_statistics.h"
#include "workload/parcel/history_index.h"
#include "workload/parcel/record_formatter.h"
#include "workload/shard.h"

namespace rpstore::fleet_model {

// Inserts one shard of a dataset's history in key order, in batches of a fixed size, and resends
// every failed record after 1 ms.
class BulkLoader {
 public:
  BulkLoader(SimulatedWorld& world, ClientCore& client, const workload::Dataset& dataset,
             const workload::HistoryIndex& history, workload::Shard shard,
             RequestStatistics& statistics);

  // Keeps `concurrency` batches in flight.
  void StartBatches(std::size_t batch_records, std::size_t concurrency);
  bool IsFinished() const { return pending_batch_count_ == 0; }

 private:
  void SendNextBatch();
  void SendBatch(std::vector<workload::ParcelRecord> records);

  SimulatedWorld& world_;
  ClientCore& client_;
  const workload::HistoryIndex& history_;
  RequestStatistics& statistics_;
  workload::RecordFormatter formatter_;
  std::uint64_t next_offset_;
  const std::uint64_t end_offset_;
  std::size_t batch_records_ = 0;
  std::size_t pending_batch_count_ = 0;
};

}  // namespace rpstore::fleet_model
