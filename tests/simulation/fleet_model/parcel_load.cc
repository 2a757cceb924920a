#include "simulation/fleet_model/parcel_load.h"

#include "workload/parcel/scan_planner.h"

namespace rpstore::fleet_model {

using std::chrono::microseconds;

ParcelLoad::ParcelLoad(SimulatedWorld& world, const workload::Dataset& dataset, const Surge& surge,
                       RequestStatistics& statistics)
    : world_(world),
      dataset_(dataset),
      surge_(surge),
      statistics_(statistics),
      start_time_(world.Now()),
      formatter_(dataset),
      random_(dataset.options().seed) {}

workload::DatasetTime ParcelLoad::GetDatasetTime() const { return ToDatasetTime(world_.Now()); }

workload::DatasetTime ParcelLoad::ToDatasetTime(TimePoint time) const {
  const Duration elapsed = time - start_time_;
  const auto surge_time = std::clamp<Duration>(elapsed - std::chrono::seconds(surge_.start_second),
                                               {}, std::chrono::seconds(surge_.duration_seconds));
  return (elapsed + (surge_.factor - 1) * surge_time) / microseconds(1);
}

void ParcelLoad::StartInserts(std::vector<SimClient*> writers, double ramp_up_seconds) {
  writers_ = std::move(writers);
  ramp_up_seconds_ = ramp_up_seconds;
  schedule_.emplace(dataset_, writers_.size(), workload::Shard{}, GetDatasetTime());
  ScheduleInserts();
}

void ParcelLoad::ScheduleInserts() {
  constexpr microseconds kPlanningInterval{20'000};
  const double start_interval_us =
      ramp_up_seconds_ * workload::kDatasetSecond / static_cast<double>(writers_.size());
  const workload::DatasetTime now = GetDatasetTime();
  const workload::DatasetTime end_time = ToDatasetTime(world_.Now() + kPlanningInterval);
  for (const auto& arrival : schedule_->TakeArrivals(end_time)) {
    if (arrival.time < std::llround(start_interval_us * static_cast<double>(arrival.writer))) {
      continue;
    }
    world_.ScheduleAction(kPlanningInterval * (arrival.time - now) / (end_time - now),
                          [this, arrival] { StartInsert(arrival); });
  }
  world_.ScheduleAction(kPlanningInterval, [this] { ScheduleInserts(); });
}

void ParcelLoad::StartInsert(const workload::Arrival& arrival) {
  const auto record = dataset_.GetRecord(workload::RecordId::Unpack(arrival.packed_id));
  writers_[arrival.writer]->core().Write(
      {formatter_.MakeInsert(record)},
      [this, start_time = world_.Now()](const std::vector<Status>& statuses) {
        statistics_.RecordInsert(world_.Now() - start_time, statuses.front());
      });
}

void ParcelLoad::StartScans(std::vector<SimClient*> dispatchers, double scans_per_second) {
  dispatchers_ = std::move(dispatchers);
  scans_per_second_ = scans_per_second;
  ScheduleNextScan();
}

void ParcelLoad::ScheduleNextScan() {
  world_.ScheduleAction(Duration(random_.DrawIntervalNs(scans_per_second_)), [this] {
    StartScan();
    ScheduleNextScan();
  });
}

void ParcelLoad::StartScan() {
  const workload::ScanPlan plan =
      workload::PlanScan(dataset_, GetDatasetTime(), workload::DrawScanSize(random_), random_);
  dispatchers_[random_.DrawBelow(dispatchers_.size())]->core().Scan(
      formatter_.MakeScan(plan.interval),
      [this, plan, start_time = world_.Now()](const Result<ScanResult>& result) {
        statistics_.RecordScan(plan.record_count, world_.Now() - start_time, result);
      });
}

}  // namespace rpstore::fleet_model
