#include "workload/parcel/arrival_schedule.h"

#include <algorithm>

namespace rpstore::workload {
namespace {

constexpr std::uint64_t kMinSlotsPerDepot = 20;
constexpr std::uint64_t kAssignmentDuration = 300 * kDatasetSecond;

// Returns the first slot of each rank, then the total, if a rank has max(1, share * scale) slots.
std::vector<std::uint32_t> DivideSlots(const Dataset& dataset, double scale) {
  std::vector<std::uint32_t> first_slots(dataset.options().route_count + 1);
  double slot_count = 0;
  for (std::uint32_t rank = 0; rank + 1 < first_slots.size(); ++rank) {
    slot_count += std::max(1.0, dataset.GetRankShare(rank) * scale);
    first_slots[rank + 1] = std::max(first_slots[rank] + 1, static_cast<std::uint32_t>(slot_count));
  }
  return first_slots;
}

}  // namespace

WriterAssignment::WriterAssignment(const Dataset& dataset, std::uint64_t writer_count)
    : dataset_(dataset),
      writer_count_(writer_count),
      depot_count_(writer_count - writer_count / 10),
      slots_per_depot_(
          std::max(kMinSlotsPerDepot, dataset.options().route_count * 5 / 4 / depot_count_ + 1)) {
  const std::uint64_t slot_count = depot_count_ * slots_per_depot_;
  double low_scale = 0;
  for (auto high_scale = static_cast<double>(slot_count + 1); high_scale - low_scale > 0.25;) {
    const double scale = (low_scale + high_scale) / 2;
    (DivideSlots(dataset, scale).back() <= slot_count ? low_scale : high_scale) = scale;
  }
  first_slots_ = DivideSlots(dataset, low_scale);
}

Arrival WriterAssignment::AssignWriter(const ParcelRecord& record) const {
  RandomStream random(DeriveSeed(record.content_seed, 1));
  Arrival arrival{record.arrival_time, record.id.Pack(), random.DrawBelow(writer_count_)};
  if (arrival.writer >= depot_count_ || dataset_.options().profile == Profile::kAnyRoute)
    return arrival;

  const std::uint32_t rank = dataset_.GetRank(record);
  const std::uint64_t slot =
      first_slots_[rank] + random.DrawBelow(first_slots_[rank + 1] - first_slots_[rank]);
  // Each row of depot_count_ consecutive slots is a rotation of the depots. Rows change in turn.
  const std::uint64_t row = slot / depot_count_;
  const std::uint64_t generation =
      (arrival.time + row * kAssignmentDuration / slots_per_depot_) / kAssignmentDuration;
  arrival.writer = (slot + DeriveSeed(row, generation) / 2) % depot_count_;
  return arrival;
}

ArrivalSchedule::ArrivalSchedule(const Dataset& dataset, std::uint64_t writer_count, Shard shard,
                                 DatasetTime start_time)
    : dataset_(dataset),
      assignment_(dataset, writer_count),
      shard_(shard),
      start_time_(start_time) {
  const DatasetTime earliest_production = std::max<DatasetTime>(0, start_time - kMaxUploadDelay);
  for (std::uint32_t route = 0; route < dataset.options().route_count; ++route) {
    next_ids_.push_back({route, dataset.CountProduced(route, earliest_production)});
  }
}

std::vector<Arrival> ArrivalSchedule::TakeArrivals(DatasetTime end_time) {
  for (RecordId& id : next_ids_) {
    for (const std::uint64_t end = dataset_.CountProduced(id.route, end_time); id.index < end;
         ++id.index) {
      const Arrival arrival = assignment_.AssignWriter(dataset_.GetRecord(id));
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
