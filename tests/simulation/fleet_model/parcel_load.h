#pragma once

#include <vector>

#include "simulation/fleet_model/fleet_options.h"
#include "simulation/fleet_model/request_statistics.h"
#include "simulation/harness/sim_client.h"
#include "workload/parcel/arrival_schedule.h"
#include "workload/parcel/record_formatter.h"

namespace rpstore::fleet_model {

// The open-loop inserts and scans of the parcel workload. Dataset time zero is its construction.
class ParcelLoad {
 public:
  ParcelLoad(SimulatedWorld& world, const workload::Dataset& dataset, const Surge& surge,
             RequestStatistics& statistics);

  // The writers start evenly over `ramp_up_seconds`, and skip their earlier records.
  void StartInserts(std::vector<SimClient*> writers, double ramp_up_seconds);
  void StartScans(std::vector<SimClient*> dispatchers, double scans_per_second);

 private:
  workload::DatasetTime GetDatasetTime() const;
  workload::DatasetTime ToDatasetTime(TimePoint time) const;
  void ScheduleInserts();
  void StartInsert(const workload::Arrival& arrival);
  void ScheduleNextScan();
  void StartScan();

  SimulatedWorld& world_;
  const workload::Dataset& dataset_;
  const Surge surge_;
  RequestStatistics& statistics_;
  const TimePoint start_time_;
  workload::RecordFormatter formatter_;
  workload::RandomStream random_;
  std::vector<SimClient*> writers_;
  double ramp_up_seconds_ = 0;
  std::optional<workload::ArrivalSchedule> schedule_;
  std::vector<SimClient*> dispatchers_;
  double scans_per_second_ = 0;
};

}  // namespace rpstore::fleet_model
