#include "workload/parcel/arrival_schedule.h"

#include <algorithm>

namespace rpstore::workload {

Arrival AssignWriter(const Dataset& dataset, const ParcelRecord& record,
                     std::uint64_t writer_count) {
  constexpr std::uint64_t kPartsPerDepot = 20;
  constexpr std::uint64_t kAssignmentDuration = 300 * kDatasetSecond;
  RandomStream random(DeriveSeed(record.content_seed, 1));
  Arrival arrival{record.arrival_time, record.id.Pack(), random.DrawBelow(writer_count)};
  const std::uint64_t depot_count = writer_count - writer_count / 10;
  if (arrival.writer >= depot_count) return arrival;

  const double quantile = dataset.GetQuantile(record.id.route, random.DrawFraction(),
                                              dataset.GetProductionTime(record.id));
  const auto part =
      static_cast<std::uint64_t>(quantile * static_cast<double>(depot_count * kPartsPerDepot));
  const std::uint64_t generation =
      (arrival.time + RandomStream(part).DrawBelow(kAssignmentDuration)) / kAssignmentDuration;
  // Each run of depot_count consecutive parts is a rotation of the depots.
  const std::uint64_t rotation = DeriveSeed(part / depot_count, generation) % depot_count;
  arrival.writer = (part + rotation) % depot_count;
  return arrival;
}

ArrivalSchedule::ArrivalSchedule(const Dataset& dataset, std::uint64_t writer_count, Shard shard,
                                 DatasetTime start_time)
    : dataset_(dataset), writer_count_(writer_count), shard_(shard), start_time_(start_time) {
  const DatasetTime earliest_production = std::max<DatasetTime>(0, start_time - kMaxUploadDelay);
  for (std::uint32_t route = 0; route < dataset.options().route_count; ++route) {
    next_ids_.push_back({route, dataset.CountProduced(route, earliest_production)});
  }
}

std::vector<Arrival> ArrivalSchedule::TakeArrivals(DatasetTime end_time) {
  for (RecordId& id : next_ids_) {
    for (const std::uint64_t end = dataset_.CountProduced(id.route, end_time); id.index < end;
         ++id.index) {
      const Arrival arrival = AssignWriter(dataset_, dataset_.GetRecord(id), writer_count_);
      if (arrival.time >= start_time_ && shard_.Owns(arrival.writer)) delayed_.push_back(arrival);
    }
  }
  const auto first_due =
      std::partition(delayed_.begin(), delayed_.end(),
                     [&](const Arrival& arrival) { return arrival.time >= end_time; });
  std::vector<Arrival> arrivals(first_due, delayed_.end());
  delayed_.erase(first_due, delayed_.end());
  std::sort(arrivals.begin(), arrivals.end());
  return arrivals;
}

}  // namespace rpstore::workload
