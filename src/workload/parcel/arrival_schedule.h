#pragma once

#include <compare>
#include <vector>

#include "workload/parcel/dataset.h"
#include "workload/shard.h"

namespace rpstore::workload {

struct Arrival {
  DatasetTime time = 0;
  std::uint64_t packed_id = 0;
  std::uint64_t writer = 0;

  auto operator<=>(const Arrival&) const = default;  // NOLINT(modernize-use-nullptr)
};

// Assigns the live records to `writer_count` writers, which get about equal rates. A tenth of the
// writers take records of any route. The others are depots with 20 slots, each of which holds one
// route and is reassigned every 5 minutes. A route has slots in proportion to its popularity, but
// at least one. Depots therefore get more slots if there are over 16 routes per depot.
// Profile::kAnyRoute has no depots.
class WriterAssignment {
 public:
  WriterAssignment(const Dataset& dataset, std::uint64_t writer_count);

  Arrival AssignWriter(const ParcelRecord& record) const;

 private:
  const Dataset& dataset_;
  std::uint64_t writer_count_;
  std::uint64_t depot_count_;
  std::uint64_t slots_per_depot_;
  std::vector<std::uint32_t> first_slots_;  // By rank, followed by the number of slots.
};

// Enumerates the live records of the writers that `shard` owns, from `start_time` on.
class ArrivalSchedule {
 public:
  ArrivalSchedule(const Dataset& dataset, std::uint64_t writer_count, Shard shard,
                  DatasetTime start_time);

  // Returns the remaining arrivals before `end_time`, sorted.
  std::vector<Arrival> TakeArrivals(DatasetTime end_time);

 private:
  const Dataset& dataset_;
  WriterAssignment assignment_;
  Shard shard_;
  DatasetTime start_time_;
  std::vector<RecordId> next_ids_;  // One per route.
  std::vector<Arrival> delayed_;    // Produced, but not yet arrived.
};

}  // namespace rpstore::workload
