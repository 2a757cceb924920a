#include "simulation/fleet_model/fleet_run.h"

#include <absl/algorithm/container.h>

#include "simulation/fleet_model/bulk_loader.h"
#include "simulation/fleet_model/fleet.h"
#include "simulation/fleet_model/fleet_report.h"
#include "simulation/fleet_model/parcel_load.h"

namespace rpstore::fleet_model {
namespace {

using std::chrono::seconds;

constexpr std::uint64_t kBulkDatasetRecords = 500'000'000;
constexpr std::size_t kPreloaderCount = 16;
constexpr std::size_t kPreloadBatchRecords = 50;
constexpr Duration kRebalancingTime = seconds(20);

class FleetRun {
 public:
  explicit FleetRun(const FleetOptions& options) : options_(options) {}

  bool Run() {
    if (options_.preload_records > 0) PreloadHistory();
    fleet_.ApplyHardwareModel();
    StartParcelLoad();
    StartBulkLoaders();
    FleetReport report(fleet_.cluster(), clients_);
    if (options_.prints_messages) report.StartCountingMessages();
    FleetReport::PrintHeader();
    for (int second = 0; second < options_.duration_seconds; ++second) {
      if (second == options_.warmup_seconds) report.ResetSummary();
      if (second == options_.fault_second && options_.fault != FaultKind::kNone) {
        fleet_.InjectFault(FormatBusiestTailKey(second * workload::kDatasetSecond));
      }
      statistics_ = {};
      world_.RunFor(seconds(1));
      report.PrintSecond(second, statistics_);
    }
    report.PrintRequests();
    report.PrintServers(options_.listed_server_count);
    if (options_.prints_messages) report.PrintMessages();
    if (options_.prints_probes) report.PrintProbes();
    return !report.HasFailedRequests();
  }

 private:
  workload::DatasetOptions DescribeDataset(std::string route_prefix, std::uint64_t record_count) {
    const WallTime origin = world_.machine(0).GetWallTime() + (start_time_ - world_.Now());
    return {.seed = options_.seed,
            .route_prefix = std::move(route_prefix),
            .route_count = options_.route_count,
            .history_records = record_count,
            .live_rate = std::max(1.0, options_.insert_rate),
            .origin_unix_us = origin.time_since_epoch() / std::chrono::microseconds(1),
            .profile = options_.profile};
  }

  std::vector<SimClient*> AddMeasuredClients(std::size_t count, const ClientOptions& options = {}) {
    std::vector<SimClient*> added = fleet_.AddClients(count, options);
    clients_.insert(clients_.end(), added.begin(), added.end());
    return added;
  }

  void PreloadHistory() {
    const workload::HistoryIndex history(dataset_);
    std::deque<BulkLoader> loaders;
    for (SimClient* client : fleet_.AddClients(kPreloaderCount)) {
      const workload::Shard shard{loaders.size(), kPreloaderCount};
      loaders.emplace_back(world_, client->core(), dataset_, history, shard, statistics_)
          .StartBatches(kPreloadBatchRecords, /*concurrency=*/1);
    }
    world_.RunFor(start_time_ - world_.Now());
    RP_CHECK(absl::c_all_of(loaders, std::mem_fn(&BulkLoader::IsFinished)));
  }

  void StartParcelLoad() {
    parcel_load_.emplace(world_, dataset_, options_.surge, statistics_);
    if (options_.insert_rate > 0 && options_.writer_count > 0) {
      parcel_load_->StartInserts(AddMeasuredClients(options_.writer_count),
                                 options_.ramp_up_seconds);
    }
    if (options_.scan_rate > 0) {
      parcel_load_->StartScans(AddMeasuredClients(options_.dispatcher_count), options_.scan_rate);
    }
  }

  void StartBulkLoaders() {
    const ClientOptions client_options{.timeout =
                                           std::chrono::milliseconds(options_.loader_timeout_ms)};
    for (SimClient* client : AddMeasuredClients(options_.loader_count, client_options)) {
      const workload::Shard shard{bulk_loaders_.size(), options_.loader_count};
      bulk_loaders_
          .emplace_back(world_, client->core(), bulk_dataset_, bulk_history_, shard, statistics_)
          .StartBatches(options_.loader_batch_records, options_.loader_concurrency);
    }
  }

  std::string FormatBusiestTailKey(workload::DatasetTime time) const {
    return workload::RecordFormatter(dataset_)
        .MakeScan({dataset_.FindRoute(0, time), time, time})
        .from;
  }

  // Allows 20 µs per record, which is several times what the preload takes.
  Duration ComputePreloadTime() const {
    if (options_.preload_records == 0) return {};
    return kRebalancingTime + std::chrono::microseconds(20 * options_.preload_records);
  }

  const FleetOptions& options_;
  Fleet fleet_{options_};
  SimulatedWorld& world_ = fleet_.cluster().world();
  const TimePoint start_time_ = world_.Now() + ComputePreloadTime();
  const workload::Dataset dataset_{DescribeDataset("R", options_.preload_records)};
  const workload::Dataset bulk_dataset_{DescribeDataset("B", kBulkDatasetRecords)};
  const workload::HistoryIndex bulk_history_{bulk_dataset_};
  RequestStatistics statistics_;  // Of the current second.
  std::vector<SimClient*> clients_;
  std::optional<ParcelLoad> parcel_load_;
  std::deque<BulkLoader> bulk_loaders_;
};

}  // namespace

bool RunFleetModel(const FleetOptions& options) { return FleetRun(options).Run(); }

}  // namespace rpstore::fleet_model
